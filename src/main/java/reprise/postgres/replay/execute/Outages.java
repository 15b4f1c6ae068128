package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Waits for the test server and the recorders for as long as the gateway holds a run. To give up
 * would lose the sessions for good, whereas the coordinator can stop the run and resume it.
 */
public final class Outages implements AutoCloseable {
  static final String SERVER = "the test server";
  public static final String RECORDERS = "the recorders";

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  private final Env env;

  /** For each piece of work that is being tried again, what it cannot reach and why. */
  private final Map<Object, String> waiting = new LinkedHashMap<>();

  private boolean closed;

  Outages(Env env) {
    this.env = env;
  }

  /** Tries again while the work fails as unreachable. */
  public <T> CompletableFuture<T> outlast(String target, Supplier<CompletableFuture<T>> work) {
    var key = new Object();
    var result = new CompletableFuture<T>();
    Futures.repeat(
            () ->
                work.get()
                    .thenApply(value -> !result.complete(value))
                    .exceptionallyCompose(
                        error -> {
                          if (closed || !isOutage(error)) {
                            return failedFuture(error);
                          }
                          waiting.put(key, target + " (" + Failure.describe(error) + ")");
                          return Futures.sleep(env, RETRY_PAUSE).thenApply(_ -> true);
                        }))
        .whenComplete(
            (_, error) -> {
              waiting.remove(key);
              if (error != null) {
                result.completeExceptionally(error);
              }
            });
    return result;
  }

  /** A control connection reports one as the server's fault. */
  private static boolean isOutage(Throwable error) {
    return Failure.is(Failure.Kind.UNREACHABLE, error)
        || Failure.codeOf(error) == Failure.Code.SERVER_FAULT;
  }

  List<String> outOfReach() {
    return waiting.values().stream().distinct().toList();
  }

  @Override
  public void close() {
    closed = true;
  }
}
