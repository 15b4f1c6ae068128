package reprise.postgres.order.merge;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import reprise.postgres.changes.logical.Upkeep;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.raw.Snapshot;

/**
 * Tells which of the IDs that no gateway recorded did what {@link Upkeep}.
 *
 * <p>Without the WAL, such an ID may be a subtransaction's, which seems to end before its
 * transaction does. It counts as a client's if a client that may have changed the schema was open.
 * Otherwise its upkeep is tried there, and again as each older unrecorded transaction ends.
 */
public final class UpkeepSchedule {
  private final Map<Long, Set<Upkeep>> byXid;
  private final Set<Long> topLevel;
  private final Map<Long, Long> times;
  private final Set<String> attached = new HashSet<>();
  private final Set<String> made = new HashSet<>();

  /** The recorded commits that may have changed the schema in subtransactions. */
  private final TreeSet<Long> nesting = new TreeSet<>();

  /** By table, the attachments that have ended since the snapshot {@link #latestAfter}. */
  private final Map<String, Upkeep> latest = new HashMap<>();

  private long latestAfter;

  /**
   * @param topLevel the IDs that are known to be no subtransaction's
   * @param times when they committed, as far as the WAL shows
   */
  public UpkeepSchedule(Map<Long, Set<Upkeep>> byXid, Set<Long> topLevel, Map<Long, Long> times) {
    this.byXid = new HashMap<>(byXid);
    this.topLevel = new HashSet<>(topLevel);
    this.times = new HashMap<>(times);
    byXid.values().forEach(this::noteTables);
  }

  /**
   * Takes what a later catalog shows. {@code ordered} is the latest snapshot that has fired. It
   * throws a {@link Withdrawal} if a table should have been made before that.
   */
  void addAll(UpkeepSchedule later, Snapshot ordered) {
    for (var found : new TreeMap<>(later.byXid).entrySet()) {
      if (!ordered.sees(found.getKey())) {
        byXid.putIfAbsent(found.getKey(), found.getValue());
        continue;
      }
      for (Upkeep it : found.getValue()) {
        if (it.makesTable() && !made.contains(it.table())) {
          throw new Withdrawal(it.table() + " became a partition some time after it was made");
        }
      }
    }
    later.byXid.values().forEach(this::noteTables);
    topLevel.addAll(later.topLevel);
    later.times.forEach(times::putIfAbsent);
  }

  private void noteTables(Set<Upkeep> upkeep) {
    upkeep.stream().filter(Upkeep::makesTable).forEach(it -> made.add(it.table()));
    upkeep.stream()
        .filter(it -> it.kind() == Upkeep.Kind.ATTACH)
        .forEach(it -> attached.add(it.table()));
  }

  /** The partitions that anyone has attached. */
  public Set<String> attached() {
    return attached;
  }

  void noteRecorded(CapturedTransaction transaction) {
    if (!byXid.isEmpty() && transaction.committed && transaction.mayDrop && transaction.nests) {
      nesting.add(transaction.xid);
    }
  }

  /** Takes an ID that the timeline has just found to have ended. */
  List<Upkeep> take(long xid, Timeline timeline) {
    if (byXid.isEmpty()) {
      return List.of();
    }
    nesting.headSet(timeline.current().lowestUnseen()).clear();
    if (latestAfter != timeline.current().finished()) {
      latestAfter = timeline.current().finished();
      latest.clear();
    }
    Set<Upkeep> due = byXid.remove(xid);
    if (due == null) {
      return List.of();
    }
    if (!topLevel.contains(xid)) {
      if (nesting.headSet(xid).stream().anyMatch(it -> !timeline.current().sees(it))) {
        return List.of();
      }
      timeline
          .stillUnrecorded()
          .filter(it -> it < xid)
          .max()
          .ifPresent(
              older ->
                  due.stream()
                      .filter(it -> it.kind() == Upkeep.Kind.ATTACH)
                      .forEach(
                          it -> byXid.computeIfAbsent(older, _ -> new LinkedHashSet<>()).add(it)));
    }
    due.stream()
        .filter(it -> it.kind() == Upkeep.Kind.ATTACH)
        .forEach(it -> latest.put(it.table(), it));
    return List.copyOf(due);
  }

  /** For a commit with no rows. Without the WAL, only the next snapshot bounds it. */
  long timeOf(long xid, Timeline timeline) {
    return Math.min(times.getOrDefault(xid, Long.MAX_VALUE), timeline.nextClock());
  }

  /**
   * {@link #timeOf} may be too late. So a write before the next snapshot has to attach its
   * partition itself, which does no harm if it is there.
   */
  Optional<Upkeep> justAttached(String table) {
    return Optional.ofNullable(latest.get(table));
  }
}
