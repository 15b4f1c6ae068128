package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Futures;

/**
 * Watches production, and pauses nobody, until a hold is likely to succeed: when every open
 * transaction is young or recorded. What counts as young grows as patience runs out, since some
 * workloads have no better moment.
 */
final class LullFinder {
  private static final Logger LOG = LoggerFactory.getLogger(LullFinder.class);
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration FIRST_WORD = Duration.ofSeconds(1);
  private static final Duration BETWEEN_WORDS = Duration.ofSeconds(10);

  /** A recorded writer may leave doubts, so it is waited for with this share of the patience. */
  private static final int SHARE_FOR_WRITERS = 4;

  private final OffLoop loop;
  private final Gateways gateways;
  private final Duration patience;
  private final long began = System.nanoTime();
  private Duration nextWord = FIRST_WORD;

  /** {@code patience} is for all waits together. */
  LullFinder(OffLoop loop, Gateways gateways, Duration patience) {
    this.loop = loop;
    this.gateways = gateways;
    this.patience = patience;
  }

  /**
   * Fails, and names the oldest transaction's session, if patience runs out.
   *
   * @param recordEarly is run once, if no such moment comes at first
   */
  void await(Runnable recordEarly) {
    for (boolean early = false; ; ) {
      Duration waited = Duration.ofNanos(System.nanoTime() - began);
      Optional<GatewayControl.Open> oldest =
          gateways.oldest().stream()
              .filter(open -> isInTheWay(open, waited))
              .max(Comparator.comparingLong(GatewayControl.Open::millis));
      if (oldest.isEmpty()) {
        return;
      }
      String obstacle =
          "%s has had a transaction open for %d ms"
              .formatted(oldest.get().session(), oldest.get().millis());
      if (waited.compareTo(patience) >= 0) {
        throw Failure.failed(
            obstacle + ": end it, or --wait longer than " + patience.toSeconds() + " s");
      }
      if (!early && waited.compareTo(FIRST_WORD) >= 0) {
        recordEarly.run();
        early = true;
      }
      if (waited.compareTo(nextWord) >= 0) {
        nextWord = waited.plus(BETWEEN_WORDS);
        LOG.warn("waiting for a long transaction to end: {}", obstacle);
      }
      loop.call(() -> Futures.sleep(loop.env(), POLL));
    }
  }

  private boolean isInTheWay(GatewayControl.Open open, Duration waited) {
    Duration forWriters = patience.dividedBy(SHARE_FOR_WRITERS);
    return switch (open.kind()) {
      case UNRECORDED -> open.millis() > youngMillis(waited, patience);
      case WRITING ->
          waited.compareTo(forWriters) < 0 && open.millis() > youngMillis(waited, forWriters);
      case READING -> false;
    };
  }

  private static double youngMillis(Duration waited, Duration limit) {
    double spent = Math.min(1, (waited.toMillis() + 1.0) / (limit.toMillis() + 1));
    return GatewayControl.YOUNG.toMillis()
        + spent * GatewayControl.DRAIN_LIMIT.minus(GatewayControl.YOUNG).toMillis();
  }
}
