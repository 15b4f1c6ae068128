package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.describe.End;
import reprise.vault.Vault;

/**
 * Keeps sealers from agreeing a seam that is later than a stop's snapshot. The stop repeats its
 * notice until that snapshot is agreed, so sealing goes on after one that was killed earlier. A
 * stop that only stood still finds the chain beyond its snapshot, and withdraws the segments.
 */
public final class StopNotice {
  private static final String KEYS = ManifestChain.KEYS + "stopping/";
  private static final Duration REPEAT = Duration.ofSeconds(4);
  private static final Duration LIFE = REPEAT.multipliedBy(5);

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String raw;
  private int notices;
  private long noticedAt;

  public StopNotice(OffLoop loop, Vault vault, String folder) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    raw = GatewayControl.rawFolder(folder);
  }

  /** Gives notice ahead of the work, and while it lasts. */
  public <T> T during(Supplier<T> work) {
    var ended = new CompletableFuture<Done>();
    loop.put(vault, raw, KEYS + UUID.randomUUID(), new byte[0]);
    loop.env().execute(() -> repeatUntil(ended));
    try {
      return work.get();
    } finally {
      ended.complete(Done.DONE);
    }
  }

  private void repeatUntil(CompletableFuture<Done> ended) {
    loop.env()
        .schedule(
            REPEAT,
            () -> {
              if (!ended.isDone()) {
                vault
                    .put(raw, KEYS + UUID.randomUUID(), new byte[0])
                    .whenComplete((_, _) -> repeatUntil(ended));
              }
            });
  }

  /** If not, every stop's snapshot is later than this call, unless that stop stands still. */
  public boolean isGiven() {
    int now = loop.call(() -> vault.keys(raw, KEYS)).size();
    if (now > notices) {
      notices = now;
      noticedAt = System.nanoTime();
    }
    return notices > 0
        && (System.nanoTime() - noticedAt < LIFE.toNanos()
            || !loop.call(() -> vault.keys(folder, End.KEY)).isEmpty());
  }
}
