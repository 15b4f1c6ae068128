package reprise.store.consensus;

import java.time.Duration;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Reads a voter's log from its disk every hour or so, slowly. Damage then has the voter fetch the
 * entries again while the other two copies are still good.
 */
final class LogScrubber {
  private static final Duration BETWEEN_PASSES = Duration.ofMinutes(40);

  /** A read takes about a megabyte. */
  private static final Duration BETWEEN_READS = Duration.ofMillis(125);

  private final Env env;
  private final Log log;
  private long passes;

  LogScrubber(Env env, Log log) {
    this.env = env;
    this.log = log;
    env.metrics().counter("store_scrubs", "Passes that checked the whole log.", () -> passes);
  }

  /** Voters that started together take turns, so that they do not cut their logs at once. */
  void start() {
    Duration rest = BETWEEN_PASSES.plusMillis(env.random().nextLong(BETWEEN_PASSES.toMillis()));
    env.schedule(rest, () -> step(0, log.syncedIndex()));
  }

  private void step(long next, long end) {
    long from = Math.max(next, log.firstIndex());
    long upTo = Math.min(end, log.syncedIndex());
    if (from > upTo) {
      passes++;
      start();
      return;
    }
    Futures.detach(
        env,
        log.check(from, upTo)
            .thenAccept(good -> env.schedule(BETWEEN_READS, () -> step(from + good, end))));
  }
}
