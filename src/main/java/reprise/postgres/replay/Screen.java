package reprise.postgres.replay;

import java.util.Set;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Effects;
import reprise.postgres.objects.Schema;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Verb;

/** Leaves out what reaches outside the database in a capture of format 1, which did not mark it. */
final class Screen {
  private final Schema schema;
  private final Set<String> outgoing;

  Screen(Catalog catalog) {
    schema = new Schema(catalog);
    outgoing = schema.hints().outgoing();
  }

  /**
   * Ends the run if that loses a write whose consequences the capture does not doubt.
   *
   * @param text as {@link Shape#meaning} gives it
   */
  void apply(long position, Step.Work work, String text, Directions directions) {
    Effects effects = schema.effects(text);
    boolean defines = effects.verb() == Verb.SCHEMA;
    if (effects.command().is(0, "prepare")
        || !(effects.reachesOutside(work.call().arguments())
            || (defines && Outside.mayHoldPassword(effects.command(), outgoing)))) {
      return;
    }
    boolean doubted = work.check() == Request.Check.UNDECIDABLE;
    if (directions.action == Directions.Action.RUN
        && !work.expected().failed()
        && (defines || (!doubted && effects.mayWrite()))) {
      throw Failure.failed(
          "request %d reaches outside the database, so it is not replayed, and later requests need its writes: capture again"
              .formatted(position));
    }
    directions.skip();
  }
}
