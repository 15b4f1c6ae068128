package reprise.postgres.source;

import java.time.Duration;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.proxy.Control;
import reprise.postgres.server.OffLoop;
import reprise.runtime.Futures;

/**
 * Watches production, and pauses nobody, until a hold is likely to succeed: when every open
 * transaction is young. What counts as young grows as patience runs out, since some workloads have
 * no better moment.
 */
final class Lull {
  private static final Logger LOG = LoggerFactory.getLogger(Lull.class);
  private static final Duration YOUNG = Duration.ofMillis(100);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration FIRST_WORD = Duration.ofSeconds(1);
  private static final Duration BETWEEN_WORDS = Duration.ofSeconds(10);

  private final OffLoop loop;
  private final Gateways gateways;
  private final Duration patience;
  private final long began = System.nanoTime();
  private Duration nextWord = FIRST_WORD;

  /** {@code patience} is for all waits together. */
  Lull(OffLoop loop, Gateways gateways, Duration patience) {
    this.loop = loop;
    this.gateways = gateways;
    this.patience = patience;
  }

  /** Fails, and names the oldest transaction's session, if patience runs out. */
  void await() {
    while (true) {
      Duration waited = Duration.ofNanos(System.nanoTime() - began);
      Optional<Control.Open> oldest = gateways.oldest();
      if (oldest.isEmpty() || oldest.get().millis() <= youngMillis(waited)) {
        return;
      }
      String obstacle =
          "%s has had a transaction open for %d ms"
              .formatted(oldest.get().session(), oldest.get().millis());
      if (waited.compareTo(patience) >= 0) {
        throw Failure.failed(
            obstacle + ": end it, or --wait longer than " + patience.toSeconds() + " s");
      }
      if (waited.compareTo(nextWord) >= 0) {
        nextWord = waited.plus(BETWEEN_WORDS);
        LOG.warn("waiting for a moment with no long transaction: {}", obstacle);
      }
      loop.call(() -> Futures.sleep(loop.env(), POLL));
    }
  }

  private double youngMillis(Duration waited) {
    double spent = Math.min(1, (waited.toMillis() + 1.0) / (patience.toMillis() + 1));
    return YOUNG.toMillis() + spent * Control.DRAIN_LIMIT.minus(YOUNG).toMillis();
  }
}
