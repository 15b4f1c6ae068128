package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.compare.Answer;
import reprise.postgres.sql.text.AccessMode;

/**
 * Runs a replica's transaction whose one snapshot is one of several. Its first steps export those.
 * Each query then runs under the one that fitted last, and if that gives another result than
 * production's, under the others. The transaction has only such queries, so it can begin again.
 */
final class SharedSnapshots {
  private final ReplayConnection link;
  private final SnapshotKeeper.Exporter exporter;

  /** The likeliest is first. */
  private final List<String> snapshots = new ArrayList<>();

  private @Nullable String open;
  private boolean complete = true;

  SharedSnapshots(ReplayConnection link, SnapshotKeeper keeper) {
    this.link = link;
    exporter = keeper.lease();
  }

  CompletableFuture<Outcome> keepSnapshot() {
    return exporter
        .export()
        .thenApply(
            name -> {
              complete &= !name.isEmpty();
              snapshots.addFirst(name);
              return Exchange.NOTHING;
            });
  }

  CompletableFuture<Outcome> run(Directions directions, BoundQuery.Runner runner) {
    return tryNext(List.copyOf(snapshots).iterator(), directions, runner);
  }

  void release() {
    exporter.release();
  }

  /** If none fits, it answers under the likeliest. */
  private CompletableFuture<Outcome> tryNext(
      Iterator<String> untried, Directions directions, BoundQuery.Runner runner) {
    var answer = new Answer(directions);
    answer.provisional = untried.hasNext();
    String snapshot = answer.provisional ? untried.next() : snapshots.getFirst();
    return begin(snapshot)
        .thenCompose(
            _ -> {
              if (!complete) {
                directions.mayFitNowhere(Directions.Race.SHOWN);
              }
              return runner.run(answer);
            })
        .thenCompose(
            outcome -> {
              directions.noteSent();
              if (answer.provisional) {
                return tryNext(untried, directions, runner);
              }
              snapshots.remove(snapshot);
              snapshots.addFirst(snapshot);
              return completedFuture(outcome);
            });
  }

  /** For one that is lost, it takes a new one. */
  private CompletableFuture<?> begin(String snapshot) {
    if (snapshot.equals(open)) {
      return completedFuture(true);
    }
    open = snapshot;
    return SnapshotSearch.begin(link, AccessMode.READ_ONLY, snapshot.isEmpty() ? null : snapshot)
        .thenCompose(
            begun -> {
              complete &= begun;
              return begun
                  ? completedFuture(true)
                  : SnapshotSearch.begin(link, AccessMode.READ_ONLY, null);
            });
  }
}
