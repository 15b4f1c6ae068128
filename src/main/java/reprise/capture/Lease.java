package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Env;
import reprise.vault.Vault;

/**
 * Tells a gateway whether to go on with its work for a capture. Until the start has succeeded, that
 * depends on the command's heartbeats, so that a killed one leaves no load on production.
 */
public final class Lease {
  private static final Duration TERM = Duration.ofSeconds(10);

  private final Env env;
  private final CaptureFolder folder;
  private boolean started;
  private int beats = -1;
  private long renewed;

  public Lease(Env env, Vault vault, String folder) {
    this.env = env;
    this.folder = new CaptureFolder(env, vault, folder);
  }

  /** False once the capture has been stopped, deleted or given up. */
  public CompletableFuture<Boolean> holds() {
    return folder
        .isRecording()
        .thenCompose(recording -> recording && !started ? renew() : completedFuture(recording))
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                // The command cannot beat while the recorders are away.
                beats = -1;
              }
            });
  }

  private CompletableFuture<Boolean> renew() {
    return folder
        .beats()
        .thenCompose(
            count -> {
              if (count > beats) {
                beats = count;
                renewed = env.nanoTime();
              }
              return env.nanoTime() - renewed < TERM.toNanos()
                  ? completedFuture(true)
                  : folder.abandon().thenApply(start -> started = start.opening() != null);
            });
  }
}
