package reprise.cli;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;

/** Lets a command wind down after Ctrl-C or SIGTERM, and end with its own output and exit code. */
final class Interrupts {
  private static final int PATIENCE_SECONDS = 30;
  private static final CompletableFuture<Integer> EXIT_CODE = new CompletableFuture<>();

  private Interrupts() {}

  /** If the interrupt has come already, the task runs at once. */
  static void onInterrupt(Runnable windDown) {
    try {
      addHook(windDown);
    } catch (IllegalStateException shuttingDown) {
      windDown.run();
    }
  }

  private static void addHook(Runnable windDown) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!EXIT_CODE.isDone()) {
                    windDown.run();
                    int ifStuck = Failure.Kind.FAILED.exitCode;
                    Runtime.getRuntime()
                        .halt(
                            EXIT_CODE.completeOnTimeout(ifStuck, PATIENCE_SECONDS, SECONDS).join());
                  }
                }));
  }

  static void exit(int exitCode) {
    EXIT_CODE.complete(exitCode);
    System.exit(exitCode);
  }
}
