package reprise.replay.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.run.RunLog;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** What a command does once another has taken its run over: it waits for that one's result. */
public record Succession(
    Env env,
    Runs runs,
    TestGateways gateways,
    String run,
    Supplier<CompletableFuture<RunResult>> takeBack) {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);

  /** The work's outcome, or the successor's if the work failed and has lost its claim. */
  public CompletableFuture<RunResult> after(RunLog log, CompletableFuture<RunResult> work) {
    return work.exceptionallyCompose(
        error ->
            log.isCurrent()
                .thenCompose(
                    current -> {
                      if (current) {
                        return failedFuture(error);
                      }
                      LOG.warn(
                          "another command has taken over run {}: waiting for its result", run);
                      return follow(env.nanoTime());
                    }));
  }

  /** Takes the run back if the successor is not seen. */
  private CompletableFuture<RunResult> follow(long seenNanos) {
    return Futures.sleep(env, Duration.ofSeconds(1))
        .thenCompose(_ -> runs.result(run))
        .thenCompose(
            result ->
                result.isPresent()
                    ? completedFuture(result.get())
                    : gateways
                        .running()
                        .thenCompose(
                            running -> {
                              long now = env.nanoTime();
                              if (running.isPresent()) {
                                return follow(now);
                              }
                              return now - seenNanos < Job.PATIENCE.toNanos()
                                  ? follow(seenNanos)
                                  : takeBack.get();
                            }));
  }
}
