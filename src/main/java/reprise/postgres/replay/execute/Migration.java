package reprise.postgres.replay.execute;

import java.util.Set;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.Directions;
import reprise.postgres.sql.text.Outside;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.describe.CaptureFormat;

/**
 * Gives the steps of a capture in an earlier format those of today's marks that follow from their
 * statements, so that the rest of a replay knows one format only. {@link CaptureFormat} says what
 * cannot be made up for.
 */
final class Migration {
  private final Schema production;
  private final Schema test;
  private final Set<String> outgoing;

  Migration(Catalog production, Catalog test) {
    this.production = new Schema(production);
    this.test = new Schema(test);
    outgoing = this.test.hints().outgoing();
  }

  /**
   * @param text as {@link ReplayShape#meaning} gives it
   */
  void apply(long position, Step.Work work, String text, Directions directions) {
    if (work.check() == Request.Check.UNDECIDABLE && directions.excuses.isEmpty()) {
      // The cause of its doubt is not known, so it may be the one that reaches furthest.
      directions.excuses.addAll(Doubt.LOST_OBJECT.causes());
    }
    markBadRows(work, production.effects(text), directions);
    leaveOutsideAlone(position, work, test.effects(text), directions);
  }

  private static void markBadRows(Step.Work work, Effects effects, Directions directions) {
    if (!effects.badRows.mayDecide(work.call().statement(), work.expected())) {
      return;
    }
    directions.flags.add(Directions.Flag.MAY_MEET_BAD_ROW);
    if (work.opens()
        && work.closes()
        && !effects.mayWrite()
        && !directions.is(Directions.Flag.BEGIN_READ_COMMITTED)
        && !directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)) {
      directions.flags.add(Directions.Flag.LONE_READ);
    }
  }

  /** Ends the run if that loses a write whose consequences the capture does not doubt. */
  private void leaveOutsideAlone(
      long position, Step.Work work, Effects effects, Directions directions) {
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
