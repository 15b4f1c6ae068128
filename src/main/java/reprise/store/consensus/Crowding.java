package reprise.store.consensus;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import reprise.runtime.Env;

/**
 * Finds the one voter whose machine lacks much more of its processor time than both others do.
 * Safety does not rest on it. See journal/slow-voters.md.
 */
final class Crowding {
  private static final int TICKS_PER_SAMPLE = Timeouts.ticks(Duration.ofSeconds(1));
  private static final int SAMPLES_IN_A_ROW = 3;

  private static final int LONGEST_REST = Timeouts.ticks(Duration.ofMinutes(16));

  /** By how many percent of a machine it must stand out. */
  private static final int MARGIN = 30;

  private final Env env;
  private long ticks;
  private long sampledNanos;
  private Duration stolen;
  private int percent;
  private String suspect = "";
  private int samples;

  /** The time between hand-overs doubles, in case the load goes wherever the leader does. */
  private long restTicks = Timeouts.ticks(Duration.ofSeconds(15));

  private long restsUntil;

  Crowding(Env env) {
    this.env = env;
    sampledNanos = env.nanoTime();
    stolen = env.stolenTime();
  }

  /** This machine's share in the last sample. */
  int percent() {
    return percent;
  }

  /** Returns whether it took a sample. */
  boolean tick() {
    if (++ticks % TICKS_PER_SAMPLE != 0) {
      return false;
    }
    long now = env.nanoTime();
    Duration total = env.stolenTime();
    percent =
        Math.clamp(
            Math.round(100.0 * total.minus(stolen).toNanos() / (now - sampledNanos)), 0, 100);
    sampledNanos = now;
    stolen = total;
    return true;
  }

  /** Takes a sample of the voters that are fit to lead. It takes all three, on their own hosts. */
  Optional<Theft> standsOut(List<Theft> voters) {
    Optional<Theft> worst =
        voters.stream()
            .filter(
                one ->
                    voters.stream().filter(other -> exceeds(one, other)).count() == Voter.COUNT - 1)
            .findFirst();
    String host = worst.map(Theft::host).orElse("");
    samples = host.equals(suspect) ? samples + 1 : 1;
    suspect = host;
    return worst.filter(_ -> samples >= SAMPLES_IN_A_ROW);
  }

  private static boolean exceeds(Theft one, Theft other) {
    return one.percent() >= other.percent() + MARGIN && !one.host().equals(other.host());
  }

  /** Returns whether this voter may hand over now, and counts that it does. */
  boolean takeTurn() {
    if (ticks < restsUntil) {
      return false;
    }
    restsUntil = ticks + restTicks;
    restTicks = Math.min(2 * restTicks, LONGEST_REST);
    return true;
  }
}
