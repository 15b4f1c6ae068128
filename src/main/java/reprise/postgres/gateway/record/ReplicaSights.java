package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Sight;
import reprise.postgres.raw.Snapshot;

/** Makes a {@link Sight} of the probes around each statement of one transaction on a replica. */
final class ReplicaSights {
  private final ReplicaProgress progress;

  /** Those since its last statement ended, and the one before. */
  private final List<Probes.Reading> readings = new ArrayList<>(3);

  /** How far the replica had come before the transaction took a snapshot, or -1. */
  private long floor = -1;

  private boolean promoted;

  ReplicaSights(ReplicaProgress progress) {
    this.progress = progress;
  }

  /** Call it ahead of each message that may take the transaction's first snapshot. */
  void aheadOfASnapshot() {
    floor = floor < 0 ? progress.replayed() : floor;
  }

  void note(Probes.Reading reading) {
    ReplicaProgress.Point point = reading.point();
    if (point != null) {
      readings.add(reading);
      progress.note(point.replayed(), point.lastCommit());
      promoted |= point.replayed() == 0;
    }
  }

  boolean metAPromotion() {
    return promoted;
  }

  /** Takes a finished statement that has its snapshots. */
  void describe(Exchange record) {
    if (readings.isEmpty()) {
      return;
    }
    record.sight = sightOf(record);
    readings.subList(0, readings.size() - 1).clear();
  }

  private Sight sightOf(Exchange record) {
    Probes.Reading before = readingOf(record.before);
    if (before == null) {
      return Sight.at(pointOf(readings.getLast()).replayed());
    }
    ReplicaProgress.Point first = pointOf(before);
    if (record.is(Exchange.Flag.ONE_SNAPSHOT)) {
      // This probe ran under that snapshot, and read the position afterwards.
      return sight(Math.clamp(floor, 0, first.replayed()), first.xmin(), 0, before);
    }
    Probes.Reading bound = readingOf(record.bound);
    Probes.Reading after = readingOf(record.after);
    return after == null
        ? new Sight(true, first.replayed(), 0, 0, false, first.xmin(), 0, 0, 0, 0)
        : sight(
            first.replayed(), first.xmin(), bound == null ? 0 : pointOf(bound).replayed(), after);
  }

  private static Sight sight(long from, long seenBelow, long bound, Probes.Reading last) {
    ReplicaProgress.Point point = pointOf(last);
    long xmax = last.snapshot().xmax();
    return new Sight(
        true, from, bound, point.replayed(), point.drained(), seenBelow, point.xmin(), xmax, 0, 0);
  }

  @SuppressWarnings("ReferenceEquality")
  private Probes.@Nullable Reading readingOf(@Nullable Snapshot snapshot) {
    for (Probes.Reading reading : readings) {
      if (reading.snapshot() == snapshot) {
        return reading;
      }
    }
    return null;
  }

  private static ReplicaProgress.Point pointOf(Probes.Reading reading) {
    return Objects.requireNonNull(reading.point());
  }
}
