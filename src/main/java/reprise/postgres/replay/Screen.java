package reprise.postgres.replay;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Effects;
import reprise.postgres.objects.Schema;
import reprise.postgres.text.Outside;
import reprise.postgres.text.PreparedTexts;
import reprise.postgres.text.Verb;

/** Finds what reaches outside the database in a capture of release 0.1.0, which did not mark it. */
final class Screen {
  private final Schema schema;
  private final Set<String> outgoing;

  Screen(Catalog catalog) {
    schema = new Schema(catalog);
    outgoing = schema.hints().outgoing();
  }

  /** Takes each of a session's statements in turn. A PREPARE passes, and its EXECUTE may not. */
  boolean stops(String text, List<byte @Nullable []> arguments, PreparedTexts session) {
    Effects effects = schema.effects(text);
    if (effects.command().is(0, "prepare")) {
      session.note(text);
      return false;
    }
    if (effects.command().is(0, "execute")) {
      effects = schema.effects(session.expand(text));
    }
    return effects.reachesOutside(arguments)
        || (effects.verb() == Verb.SCHEMA && Outside.mayHoldPassword(effects.command(), outgoing));
  }
}
