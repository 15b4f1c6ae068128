package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Samples;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.Exchange;

/**
 * A worker's records on their way to its stream, in batches. A batch with passive reads waits for a
 * later reading of the server's clock. That bounds their ends even if the clock has jumped.
 */
final class Outbox {
  /** After this long an earlier reading has to do, since the clients have fallen silent. */
  private static final long PATIENCE_NANOS = 200_000_000;

  /** The horizons are as for {@link RawWriter.Feed#append}. */
  static final class Batch {
    final List<Exchange> records;
    long horizon;
    long pastReaders;
    private final List<Exchange> passive = new ArrayList<>(0);
    private final LongArrayList answeredNanos = new LongArrayList(0);
    private long closedNanos;

    /** The most that the server's clock can have read as it was closed. */
    private long latest = Long.MAX_VALUE;

    private Batch(int size) {
      records = new ArrayList<>(size);
    }

    private void bound(Samples.Sample sample) {
      long apart = (closedNanos - sample.sentNanos()) / 1000;
      latest =
          Math.min(latest, sample.snapshot().clock() + apart + Drift.within(Math.abs(apart)) + 1);
    }

    private void dateReads() {
      for (int i = 0; i < passive.size(); i++) {
        long ago = (closedNanos - answeredNanos.getLong(i)) / 1000;
        Exchange read = passive.get(i);
        read.overrun = Math.max(0, latest - ago + Drift.within(ago) + 1 - read.end);
      }
    }
  }

  private final ArrayDeque<Batch> closed = new ArrayDeque<>();
  private Batch open = new Batch(0);
  private Samples.@Nullable Sample sample;

  void add(Exchange record, long nanos) {
    open.records.add(record);
    if (record.is(Exchange.Flag.PASSIVE)) {
      open.passive.add(record);
      open.answeredNanos.add(nanos);
    }
  }

  void note(Samples.@Nullable Sample next) {
    if (next != null && !next.equals(sample)) {
      sample = next;
      for (Batch batch : closed) {
        if (next.sentNanos() - batch.closedNanos > 0) {
          batch.bound(next);
        }
      }
    }
  }

  /** Ends the present batch. */
  void close(long horizon, long pastReaders, long nanos) {
    open.horizon = horizon;
    open.pastReaders = pastReaders;
    open.closedNanos = nanos;
    closed.add(open);
    open = new Batch(open.records.size());
  }

  /** Gives out the closed batches that need wait no longer, or else {@code all}. */
  void drain(long nanos, boolean all, Consumer<Batch> taker) {
    while (!closed.isEmpty()) {
      Batch next = closed.getFirst();
      if (!next.passive.isEmpty() && next.latest == Long.MAX_VALUE) {
        if (!all && nanos - next.closedNanos < PATIENCE_NANOS) {
          return;
        }
        next.bound(Objects.requireNonNull(sample));
      }
      next.dateReads();
      taker.accept(closed.removeFirst());
    }
  }
}
