package reprise.postgres.gateway.probe;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import reprise.postgres.raw.Snapshot;

/**
 * The latest snapshot that any session's probe has read under READ COMMITTED. A read that is sent
 * afterwards sees all that it saw. A gateway's workers share it.
 */
public final class Samples {
  /**
   * A snapshot that was taken after a moment.
   *
   * @param sentNanos that moment by the gateway's clock
   * @param start no later than that by the server's
   */
  public record Sample(Snapshot snapshot, long sentNanos, long start) {
    /** The one that saw more was taken later, and so after both moments. */
    private Sample and(Sample other) {
      return other.sentNanos - sentNanos > 0 ? of(this, other) : of(other, this);
    }

    private static Sample of(Sample earlier, Sample later) {
      return later.snapshot.finished() >= earlier.snapshot.finished()
          ? later
          : new Sample(earlier.snapshot, later.sentNanos, later.start);
    }
  }

  private final AtomicReference<@Nullable Sample> latest = new AtomicReference<>();
  private volatile long askedNanos;

  public @Nullable Sample latest() {
    return latest.get();
  }

  /** When the last probe went that may bring one. */
  public long askedNanos() {
    return askedNanos;
  }

  public void asking(long nanos) {
    askedNanos = nanos;
  }

  public void add(Sample next) {
    latest.updateAndGet(known -> known == null ? next : known.and(next));
  }
}
