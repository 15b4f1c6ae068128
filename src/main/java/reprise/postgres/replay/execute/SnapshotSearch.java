package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.sql.text.AccessMode;

/**
 * Runs the steps of a query that {@link Directions.Flag#KEEPS_SNAPSHOTS}. Its last step runs it
 * under each of those in turn, until it gives production's result. No commit waits for that. The
 * transaction of its last run stays open, as its session's.
 */
final class SnapshotSearch {
  /** A statement that has fitted nowhere this often in a row gets only its first snapshots. */
  private static final int MOST_MISFITS = 2;

  private static final int FEW = 4;

  private final ReplayConnection link;
  private final SnapshotKeeper.Exporter exporter;
  private final AccessMode accessMode;
  private final ArrayDeque<String> snapshots = new ArrayDeque<>();
  private boolean complete = true;

  /** Takes the statement's first step, which begins its transaction. */
  SnapshotSearch(ReplayConnection link, SnapshotKeeper keeper, Directions first) {
    this.link = link;
    exporter = keeper.lease();
    accessMode = first.accessMode;
  }

  CompletableFuture<Outcome> keepSnapshot() {
    return !complete
        ? completedFuture(Exchange.NOTHING)
        : exporter
            .export()
            .thenApply(
                name -> {
                  complete = !name.isEmpty() && snapshots.add(name);
                  return Exchange.NOTHING;
                });
  }

  CompletableFuture<Outcome> run(
      Directions directions, ReplayShape shape, BoundQuery.Runner runner) {
    while (shape.misfits >= MOST_MISFITS && snapshots.size() > FEW) {
      snapshots.removeLast();
    }
    return tryNext(directions, runner)
        .whenComplete(
            (outcome, _) -> {
              exporter.release();
              boolean fits = outcome != null && outcome.sameResultAs(link.owner.work().expected());
              shape.misfits = fits ? 0 : Math.min(shape.misfits + 1, MOST_MISFITS);
            });
  }

  /** If its snapshots are lost, it runs under a new one. It is in doubt in any case. */
  private CompletableFuture<Outcome> tryNext(Directions directions, BoundQuery.Runner runner) {
    return begin(snapshots.poll())
        .thenCompose(
            begun -> {
              if (!begun) {
                return tryNext(directions, runner);
              }
              var answer = new Answer(directions);
              answer.provisional = !snapshots.isEmpty();
              return runner
                  .run(answer)
                  .thenCompose(
                      outcome -> {
                        directions.noteSent();
                        return answer.provisional
                            ? tryNext(directions, runner)
                            : completedFuture(outcome);
                      });
            });
  }

  private CompletableFuture<Boolean> begin(@Nullable String snapshot) {
    var answer = new Answer(Pipe.UNHEARD);
    if (!link.isIdle()) {
      link.send("ROLLBACK", List.of(), Pipe.UNHEARD);
    }
    link.send("BEGIN ISOLATION LEVEL REPEATABLE READ " + accessMode.sql, List.of(), Pipe.UNHEARD);
    if (snapshot != null) {
      link.send(
          "SET TRANSACTION SNAPSHOT " + Database.literal(snapshot), List.of(), answer::noteError);
    }
    return link.finishOwn(Pipe.UNHEARD, false)
        .answered
        .thenApply(_ -> answer.errorFields().isEmpty());
  }
}
