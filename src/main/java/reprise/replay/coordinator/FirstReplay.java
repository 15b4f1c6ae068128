package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.ReplayedChanges;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.replay.RowChanges;
import reprise.run.RunInfo;
import reprise.run.RunResult;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Gives a capture that has no row changes those of a whole replay that was consistent. */
final class FirstReplay {
  private static final Logger LOG = LoggerFactory.getLogger(FirstReplay.class);

  private final Job job;
  private final ReplayedChanges replayed;

  /** Whether this run is to keep its commits' rows. */
  private final CompletableFuture<Boolean> keeps;

  FirstReplay(Job job, Vault vault) {
    this.job = job;
    replayed = new ReplayedChanges(job.env(), vault);
    RunInfo info = job.info();
    boolean unchanged = info.restore() && info.fault().isEmpty() && !info.unordered();
    // A replay needs only its plan, so it goes on if the capture's seals cannot be read.
    keeps =
        unchanged && info.slice() == null && !job.cluster().usesPostgres()
            ? new RowChanges(job.env(), vault)
                .exist(job.capture())
                .handle((exist, error) -> error == null && !exist)
            : completedFuture(false);
  }

  /** Completes once {@link #folder} may be called. */
  CompletableFuture<?> decided() {
    return keeps;
  }

  /** Where the gates are to keep the rows, if at all. */
  @Nullable String folder() {
    return keeps.resultNow() ? ReplayedChanges.folder(job.capture(), job.info().run()) : null;
  }

  /** It never fails, so that it cannot cost the run its verdict. */
  CompletableFuture<Done> ended(RunResult result) {
    return keeps
        .thenCompose(kept -> kept && result.finished() ? settle(result) : Futures.done())
        .exceptionally(
            error -> {
              LOG.warn(
                  "{} cannot be cut until another whole replay: {}",
                  job.capture().name(),
                  Failure.describe(error));
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> settle(RunResult result) {
    return (result.verdict() == RunResult.Verdict.CONSISTENT
            ? replayed.adopt(job.capture(), job.info().run())
            : Futures.done())
        .thenCompose(_ -> replayed.deleteUnadopted(job.capture()));
  }
}
