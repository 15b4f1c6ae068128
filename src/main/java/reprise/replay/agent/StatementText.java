package reprise.replay.agent;

import org.jspecify.annotations.Nullable;
import reprise.run.StatementName;

/** A statement's text, as an agent knows it. */
final class StatementText {
  final String text;

  /** The round of {@link ShapeNames} in which the text was last sent. */
  long sentIn = -1;

  /** Those of that round. */
  long executions;

  private @Nullable StatementName name;

  StatementText(String text) {
    this.text = text;
  }

  StatementName name() {
    if (name == null) {
      name = StatementName.of(text);
    }
    return name;
  }
}
