package reprise.postgres.replay.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.replay.execute.Outages;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.run.Runs;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Once production's rows could not be applied, no later difference proves a regression. Gateways
 * tell each other through notes on the run. The failed step ends only once its note is saved, so
 * all that follows it in the graph finds the note.
 */
public final class Divergence {
  /** The step's position follows. */
  private static final String UNAPPLIED = "rows-unapplied-";

  private final ReplayAttempt attempt;
  private final Outages outages;
  private final Runs runs;
  private final Vault vault;
  private @Nullable CompletableFuture<Optional<RowUse>> use;
  private CompletableFuture<Done> noted = Futures.done();
  private long first = Long.MAX_VALUE;

  public Divergence(ReplayAttempt attempt, Outages outages, Runs runs, Vault vault) {
    this.attempt = attempt;
    this.outages = outages;
    this.runs = runs;
    this.vault = vault;
  }

  void noteUnapplied(long position) {
    if (position < first) {
      first = position;
      noted =
          outages.outlast(
              Outages.RECORDERS, () -> runs.note(attempt.ticket.run(), UNAPPLIED + position));
    }
  }

  public CompletableFuture<Outcome> judge(long position, Outcome expected, Outcome outcome) {
    return noted.thenCompose(
        _ ->
            outcome.isUndecided() || outcome.sameResultAs(expected)
                ? completedFuture(outcome)
                : judgeMismatch(position, outcome));
  }

  private CompletableFuture<Outcome> judgeMismatch(long position, Outcome outcome) {
    return cause(position)
        .thenCompose(
            cause ->
                cause.isEmpty()
                    ? completedFuture(outcome)
                    : attempt
                        .remark("results differ, and " + cause)
                        .thenApply(_ -> outcome.undecided()));
  }

  /** Why the test database may have left production's course, or empty. */
  private CompletableFuture<String> cause(long position) {
    if (use == null) {
      use =
          outages.outlast(
              Outages.RECORDERS, () -> RowUse.read(vault, attempt.ticket.captureFolder()));
    }
    return use.thenCompose(
        rows -> {
          // A follower cannot know yet whether any rows are applied.
          return rows.filter(RowUse::isApplied).isEmpty()
                  && attempt.ticket.slice() == null
                  && attempt.ticket.premises() == null
              ? completedFuture("")
              : failedBefore(position)
                  .thenApply(is -> is ? "some of production's rows are missing" : "");
        });
  }

  private CompletableFuture<Boolean> failedBefore(long position) {
    return outages
        .outlast(Outages.RECORDERS, () -> runs.notesAfter(attempt.ticket.run(), UNAPPLIED))
        .thenApply(all -> all.stream().anyMatch(it -> Long.parseLong(it) < position));
  }
}
