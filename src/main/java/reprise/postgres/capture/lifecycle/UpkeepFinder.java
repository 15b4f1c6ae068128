package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.changes.logical.Upkeep;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.order.merge.UpkeepSchedule;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;

/**
 * Finds which transactions attached, detached or dropped partitions, or refreshed views. The
 * catalog at a capture's end shows the last for each relation that is left. The WAL shows the
 * others, when each committed, and the transaction that a subtransaction was of.
 */
final class UpkeepFinder {
  private final Snapshot first;
  private final Catalog start;
  private final Map<Long, Catalog.Relation> before;
  private final Map<Long, Catalog.Relation> after;
  private final Map<Long, Set<Upkeep>> byXid = new HashMap<>();
  private final Map<Long, Long> attachments = new HashMap<>();
  private final Set<Long> topLevel = new HashSet<>();
  private final Map<Long, Long> times = new HashMap<>();

  UpkeepFinder(CaptureBoundary start, CaptureBoundary end) {
    first = start.snapshot();
    this.start = start.catalog();
    before = byOid(start.catalog());
    after = byOid(end.catalog());
  }

  UpkeepSchedule find(List<AlteredRelation> altered, WalCommits trail) {
    altered.forEach(this::take);
    if (!byXid.isEmpty() || before.keySet().stream().anyMatch(this::isDroppedPartition)) {
      follow(trail);
    }
    return new UpkeepSchedule(byXid, topLevel, times);
  }

  private void take(AlteredRelation altered) {
    Catalog.Relation now = after.get(altered.oid());
    if (now == null) {
      return;
    }
    long xid = first.widen((int) altered.xmin());
    if (isLastingView(now.oid())) {
      of(xid).add(Upkeep.refresh(now.qualified(), false));
    } else if (altered.parent().isEmpty()) {
      parentAtStart(now.oid()).ifPresent(it -> of(xid).add(Upkeep.detach(now.qualified(), it)));
    } else {
      takePartition(now.qualified(), altered, xid);
    }
  }

  /**
   * Each part comes where it was made. The attachment has the earlier ones too, since the place of
   * a subtransaction's may not be known.
   */
  private void takePartition(String table, AlteredRelation altered, long attached) {
    attachments.put(altered.oid(), attached);
    var parts = new TreeMap<Long, List<String>>();
    if (!before.containsKey(altered.oid())) {
      parts.put(first.widen(altered.made().intValue()), new ArrayList<>());
    }
    for (AlteredRelation.Definition it : altered.definitions()) {
      long xid = first.widen((int) it.xmin());
      if (!first.sees(xid)) {
        parts.computeIfAbsent(xid, _ -> new ArrayList<>()).add(it.command());
      }
    }
    List<String> earlier =
        parts.headMap(attached, true).values().stream().flatMap(List::stream).toList();
    of(attached).add(Upkeep.attach(table, altered, earlier));
    parts.remove(attached);
    parts.forEach((xid, commands) -> of(xid).add(Upkeep.define(table, altered, commands)));
  }

  private void follow(WalCommits trail) {
    var drops = new TreeMap<String, Long>();
    var detaches = new HashMap<Long, Long>();
    var ownDetaches = new HashMap<Long, List<Long>>();
    trail.forEach(
        commit -> {
          long xid = first.widen(commit.xid());
          long oid = Integer.toUnsignedLong(commit.file());
          Catalog.Relation relation =
              commit.has(WalTransaction.Mark.OF_RELATION) ? before.get(oid) : null;
          Set<Upkeep> ofChild =
              commit.has(WalTransaction.Mark.OF_SUBTRANSACTION)
                  ? byXid.remove(first.widen(commit.file()))
                  : null;
          if (relation != null && commit.has(WalTransaction.Mark.DETACHES) && hasLeftBy(oid, xid)) {
            detaches.put(oid, xid);
            if (commit.has(WalTransaction.Mark.OF_COLUMNS)) {
              ownDetaches.computeIfAbsent(oid, _ -> new ArrayList<>()).add(xid);
            }
          }
          if (ofChild != null) {
            of(xid).addAll(ofChild);
          } else if (relation != null && isLastingView(oid)) {
            of(xid).add(Upkeep.refresh(relation.qualified(), false));
          } else if (relation != null && isDroppedPartition(oid)) {
            drops.put(relation.qualified(), xid);
          }
          if (byXid.containsKey(xid)) {
            topLevel.add(xid);
          }
        });
    detaches.forEach(
        (oid, last) -> {
          String table = Objects.requireNonNull(before.get(oid)).qualified();
          // Its drop looks like a detach too, if that took any table from its parent.
          List<Long> earlier =
              ownDetaches.getOrDefault(oid, List.of()).stream()
                  .filter(it -> !it.equals(last))
                  .toList();
          Long xid = last.equals(drops.get(table)) && !earlier.isEmpty() ? earlier.getLast() : last;
          if (!xid.equals(drops.get(table))
              && of(xid).stream().noneMatch(it -> it.table().equals(table))) {
            parentAtStart(oid).ifPresent(it -> of(xid).add(Upkeep.detach(table, it)));
            topLevel.add(xid);
          }
        });
    drops.forEach((table, xid) -> of(xid).add(Upkeep.drop(table)));
    topLevel.addAll(drops.values());
    trail
        .times()
        .filter(it -> byXid.containsKey(first.widen(it.xid())))
        .forEach(it -> times.put(first.widen(it.xid()), it.micros()));
  }

  /** Whether a commit may have detached it, which the catalog at the end no longer shows. */
  private boolean hasLeftBy(long oid, long xid) {
    return isDroppedPartition(oid) || xid <= attachments.getOrDefault(oid, 0L);
  }

  private boolean isLastingView(long oid) {
    Catalog.Relation view = before.get(oid);
    return view != null && view.kind().equals("m") && view.equals(after.get(oid));
  }

  private boolean isDroppedPartition(long oid) {
    return !after.containsKey(oid) && parentAtStart(oid).isPresent();
  }

  private Optional<String> parentAtStart(long oid) {
    Catalog.Relation table = before.get(oid);
    List<String> parents =
        table == null || table.ancestors().isEmpty()
            ? List.of()
            : start.relations().stream()
                .filter(
                    it -> it.kind().equals("p") && it.name().equals(table.ancestors().getLast()))
                .map(Catalog.Relation::qualified)
                .toList();
    return parents.size() == 1 ? Optional.of(parents.getFirst()) : Optional.empty();
  }

  private Set<Upkeep> of(long xid) {
    return byXid.computeIfAbsent(xid, _ -> new LinkedHashSet<>());
  }

  private static Map<Long, Catalog.Relation> byOid(Catalog catalog) {
    return catalog.relations().stream().collect(Collectors.toMap(Catalog.Relation::oid, it -> it));
  }
}
