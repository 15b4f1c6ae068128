package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.Directions.Flag;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.replay.compare.Recombination;
import reprise.postgres.replay.compare.WrittenTotals;

/**
 * Runs the steps of one statement that {@link Flag#SEEKS_PLACE}, until a run does what production's
 * did. Its last step answers with that run, or else with the last.
 */
final class PlaceSearch {
  private final ReplayConnection link;
  private final ArrayDeque<BoundQuery> portals = new ArrayDeque<>();
  private final Recombination recombination = new Recombination();
  private final WrittenTotals totals = new WrittenTotals();
  private @Nullable Outcome found;

  /** Whether a run has failed to fit for a reason that does not rule its place out. */
  private boolean unsure;

  PlaceSearch(ReplayConnection link) {
    this.link = link;
  }

  /** It may change the directions. */
  CompletableFuture<Outcome> run(Directions directions, BoundQuery.Runner runner) {
    if (!directions.is(Flag.PROVISIONAL)) {
      return runLast(directions, runner)
          .thenApply(
              outcome -> {
                portals.forEach(it -> link.closePortal(it.name()));
                return outcome;
              });
    }
    unsure |= directions.race == Directions.Race.SHOWN;
    CompletableFuture<?> tried =
        found == null && directions.action == Directions.Action.LAST_TRY
            ? attempt(directions, runner, null, true)
            : completedFuture(Exchange.NOTHING);
    return tried.thenCompose(
        _ ->
            found == null && directions.is(Flag.BINDS)
                ? bind(directions, runner)
                : completedFuture(Exchange.NOTHING));
  }

  private CompletableFuture<Outcome> runLast(Directions directions, BoundQuery.Runner runner) {
    if (found != null) {
      return completedFuture(found);
    }
    BoundQuery portal = portals.poll();
    boolean last = portal == null || (portals.isEmpty() && directions.is(Flag.RUNS_AS_BOUND));
    if (last && unsure) {
      directions.mayFitNowhere(Directions.Race.SHOWN);
    }
    return attempt(directions, runner, portal, !last).thenCompose(_ -> runLast(directions, runner));
  }

  private CompletableFuture<?> attempt(
      Directions directions,
      BoundQuery.Runner runner,
      @Nullable BoundQuery portal,
      boolean provisional) {
    var answer = new Answer(directions);
    answer.provisional = provisional;
    // A sum of digests shows nothing of an order that they leave out.
    if (directions.is(Flag.PLACES_A_READ)
        && directions.order.rows.length == 0
        && directions.order.hash == 0) {
      answer.recombination = recombination;
    }
    answer.totals = directions.is(Flag.SKIPS_LOCKED) ? null : totals;
    if (portal != null) {
      portal.give(answer);
    }
    return runner
        .run(answer)
        .thenAccept(
            outcome -> {
              directions.noteSent();
              if (portal != null) {
                link.closePortal(portal.name());
              }
              // A lock was in its way, and production's may have waited for that.
              unsure |= outcome.isUndecided() || answer.misordered;
              found = answer.provisional ? null : outcome;
              totals.pass(directions.is(Flag.AMID_UNORDERED));
              if (directions.is(Flag.AMID_UNORDERED)) {
                recombination.add(outcome);
              } else {
                recombination.restart(outcome);
              }
            });
  }

  private CompletableFuture<Outcome> bind(Directions directions, BoundQuery.Runner runner) {
    return BoundQuery.bind("reprise_place_" + portals.size(), directions, runner)
        .thenApply(
            portal -> {
              unsure |= portal.outcome().isUndecided();
              if (!portal.outcome().failed()) {
                portals.add(portal);
              }
              return Exchange.NOTHING;
            });
  }
}
