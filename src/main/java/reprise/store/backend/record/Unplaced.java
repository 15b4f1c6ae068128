package reprise.store.backend.record;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Call;

/**
 * Requests that failed before their transaction had a snapshot. A capture may have started that the
 * gateway has not heard of, and the next snapshot tells.
 */
public final class Unplaced {
  private static final long MAX_BYTES = 16 << 20;
  private static final int ENTRY_BYTES = 512;

  private record Entry(long micros, long bytes, Consumer<StoreRecording> record) {}

  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long bytes;
  private @Nullable Instant overflowSince;
  private long lastMicros;

  /** {@code call} is what {@code record} keeps in memory, if anything. */
  public void add(Clock clock, @Nullable Call call, Consumer<StoreRecording> record) {
    long weight = ENTRY_BYTES;
    if (call != null) {
      weight += call.statement().text().length();
      for (byte[] argument : call.arguments()) {
        weight += argument == null ? 0 : argument.length;
      }
    }
    lastMicros = clock.micros();
    if (bytes <= MAX_BYTES) {
      entries.add(new Entry(lastMicros, weight, record));
      bytes += weight;
    } else if (overflowSince == null) {
      overflowSince = clock.instant();
    }
  }

  public boolean isEmpty() {
    return entries.isEmpty() && overflowSince == null;
  }

  /** Call it before anything else is recorded there, so that each session's keys grow. */
  void moveTo(StoreRecording recording) {
    entries.forEach(entry -> entry.record.accept(recording));
    if (overflowSince != null) {
      recording.sink.markGap(
          overflowSince, Cause.OVERFLOW, "too many requests failed while the store did not answer");
    }
    dropUpTo(lastMicros);
  }

  /** A snapshot that was asked for at that time has shown no new capture. */
  void dropUpTo(long micros) {
    while (!entries.isEmpty() && entries.getFirst().micros - micros <= 0) {
      bytes -= entries.remove().bytes;
    }
    if (lastMicros - micros <= 0) {
      overflowSince = null;
    }
  }
}
