package reprise.postgres.replay.change;

import java.util.List;
import java.util.stream.Stream;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.state.describe.DatabaseProperties;

/**
 * Tells whether a test database infers parameters' types as production would at the same point of
 * the capture. If so, a type can differ only because production parsed its statement earlier.
 */
final class TypeInference {
  /** The kinds of definitions that the server does not consult for that. */
  private static final String IRRELEVANT =
      "index|check|constraint|not null|trigger|policy|row"
          + " security|default|sequence|identity|right|role";

  private TypeInference() {}

  /** A request can carry a changed type to another table, so a change anywhere counts. */
  static boolean isProductions(
      DefaultSettings defaults, AsRestored restored, List<Deviation> changes) {
    return DatabaseProperties.extensionsOf(restored.database)
            .equals(defaults.beginning.shell().extensions())
        && changes.stream().allMatch(Deviation::onlyTunes)
        && Stream.concat(restored.changed().all().stream(), restored.replaced().all().stream())
            .allMatch(it -> it.kind().matches(IRRELEVANT));
  }

  static ChangedTypes changedTypes(AsRestored restored) {
    String relevant = "(?!(" + IRRELEVANT + ")$).*";
    return ChangedTypes.between(
            restored.original.only(relevant), restored.definitions.only(relevant))
        .withPositionsIn(restored.database);
  }
}
