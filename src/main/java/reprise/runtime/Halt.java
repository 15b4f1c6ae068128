package reprise.runtime;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * Stops a node on purpose when it escapes a task, as after a disk error that leaves the node's
 * state in doubt. Unlike any other exception there, it is not a bug: the simulator takes it as a
 * crash.
 */
public final class Halt extends RuntimeException {
  public Halt(String why) {
    super(why, null, false, false);
  }

  /**
   * Stops the node from anywhere, a future's callback included, once the current task has ended.
   */
  public static void node(Env env, String why) {
    env.execute(
        () -> {
          throw new Halt(why);
        });
  }

  /** The work's result. If the work fails the node stops, and the result never completes. */
  public static <T> CompletableFuture<T> onError(Env env, String what, CompletableFuture<T> work) {
    return work.exceptionallyCompose(
        error -> {
          node(env, what + ": " + Failure.describe(error));
          return new CompletableFuture<>();
        });
  }

  /** The halt among an error's causes, if any. */
  public static @Nullable Halt in(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof Halt halt) {
        return halt;
      }
    }
    return null;
  }
}
