package reprise.postgres.gateway.probe;

import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import reprise.runtime.Metrics;

/**
 * Measures what recording adds to a statement, and tells when that has passed its limit. A
 * gateway's workers share it.
 *
 * <p>Some probes are sent twice in a row. The time between their clocks is a probe's cost on the
 * server, with no client's work or lock wait in it. A further round trip counts as the quickest
 * that was seen, since a queue in front of the server would be there without the recording.
 */
public final class AddedLatency {
  /** One probe in so many is timed. */
  public static final int PROBES_A_SAMPLE = 32;

  private static final Duration WINDOW = Duration.ofMillis(400);
  private static final int SAMPLES_A_WINDOW = 16;

  /** A server process that stands still for a moment spoils only one. */
  private static final int WINDOWS_IN_A_ROW = 3;

  /** One worker's counts, since it last handed them in. */
  public static final class Tally {
    private long statements;
    private long samples;
    private long sampledMicros;
    private long trips;
    private long quickestTrip = Long.MAX_VALUE;

    public void statement() {
      statements++;
    }

    public void probeTook(long micros) {
      samples++;
      sampledMicros += Math.max(0, micros);
    }

    public void furtherTripTook(long micros) {
      trips++;
      quickestTrip = Math.min(quickestTrip, Math.max(0, micros));
    }
  }

  private final long limitMicros;
  private Tally window = new Tally();
  private long quickestTrip = Long.MAX_VALUE;
  private long beganNanos;
  private int windowsOver;

  public AddedLatency(long limitMicros) {
    this.limitMicros = limitMicros;
  }

  /** The counters that a gateway shows. */
  public record Totals(LongAdder statements, LongAdder micros) {
    public static Totals of(Metrics metrics) {
      return new Totals(
          metrics.events(
              "gateway_recorded_statements", "Statements whose added latency is counted"),
          metrics.events("gateway_added_microseconds", "Latency that recording has added to them"));
    }
  }

  /** Returns what each statement has lately lost, in µs, if that calls for the brake, or else 0. */
  public synchronized long take(Tally more, long nanos, Totals totals) {
    beganNanos = window.statements == 0 ? nanos : beganNanos;
    window.statements += more.statements;
    window.samples += more.samples;
    window.sampledMicros += more.sampledMicros;
    window.trips += more.trips;
    quickestTrip = Math.min(quickestTrip, more.quickestTrip);
    if (window.samples < SAMPLES_A_WINDOW || nanos - beganNanos < WINDOW.toNanos()) {
      return 0;
    }
    long added = window.sampledMicros * PROBES_A_SAMPLE + window.trips * quickestTrip;
    long each = added / window.statements;
    totals.statements.add(window.statements);
    totals.micros.add(added);
    window = new Tally();
    windowsOver = each > limitMicros ? windowsOver + 1 : 0;
    if (windowsOver < WINDOWS_IN_A_ROW) {
      return 0;
    }
    windowsOver = 0;
    return each;
  }

  public Loss lossFor(long micros) {
    return Loss.sparing(
        "recording added %d µs to each statement, where --max-added-latency allows %d µs"
            .formatted(micros, limitMicros));
  }
}
