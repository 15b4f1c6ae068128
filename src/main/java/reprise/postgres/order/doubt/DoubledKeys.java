package reprise.postgres.order.doubt;

import static reprise.postgres.order.model.Watchlist.allColumns;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.UniqueKeys;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.order.model.Watchlist;

/**
 * A transaction under one snapshot may take a key that a later commit has freed, and then sees two
 * rows with it. The planner still takes the key for unique, so results there follow the plan.
 */
public final class DoubledKeys implements Tracker {
  /** A key that an open transaction takes at some time. */
  private record Wanted(CapturedTransaction transaction, Touch key) {}

  private record Keys(List<Wanted> wanted, Set<Touch> freedSinceSnapshot, TouchSet doubled) {}

  private final Watchlist<Wanted> notFreed = new Watchlist<>();

  /** Only the open transactions that take a key at some time. */
  private final Map<CapturedTransaction, Keys> watched = new HashMap<>();

  /** By the first part of each long reader, the keys that have been freed since its snapshot. */
  private final Map<CapturedTransaction, TouchSet> freedUnder = new HashMap<>();

  @Override
  public void opened(CapturedTransaction transaction) {
    if (transaction.continues && transaction.head == null && transaction.oneSnapshot) {
      freedUnder.put(transaction, new TouchSet());
    }
    if (transaction.takesKeys) {
      List<Wanted> wanted =
          transaction.actions.stream()
              .flatMap(action -> UniqueKeys.taken(action.footprint).stream())
              .map(key -> new Wanted(transaction, key))
              .toList();
      wanted.forEach(it -> notFreed.watch(it, allColumns(List.of(it.key))));
      var freed = new HashSet<Touch>();
      TouchSet earlier = freedUnder.get(transaction.firstPart());
      if (earlier != null) {
        wanted.stream().map(Wanted::key).filter(earlier::conflictsWith).forEach(freed::add);
      }
      watched.put(transaction, new Keys(wanted, freed, new TouchSet()));
    }
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!freedUnder.isEmpty()) {
      freedUnder.remove(transaction);
      for (Action action : transaction.committed ? transaction.actions : List.<Action>of()) {
        freedUnder.values().forEach(it -> it.addAll(UniqueKeys.freed(action.footprint)));
      }
    }
    Keys own = watched.remove(transaction);
    if (own != null) {
      own.wanted.forEach(notFreed::remove);
    }
    if (transaction.committed && !watched.isEmpty()) {
      for (Action action : transaction.actions) {
        for (Wanted freed : notFreed.find(allColumns(UniqueKeys.freed(action.footprint)))) {
          notFreed.remove(freed);
          Objects.requireNonNull(watched.get(freed.transaction)).freedSinceSnapshot.add(freed.key);
        }
      }
    }
  }

  /** Takes a statement as it ends, and notes if it may have met a key twice. */
  public void follow(Action action) {
    Keys keys = action.transaction.takesKeys ? watched.get(action.transaction) : null;
    if (keys == null || action.tooLate) {
      return;
    }
    Footprint footprint = action.footprint;
    List<Touch> doubles =
        UniqueKeys.taken(footprint).stream()
            .filter(keys.freedSinceSnapshot::contains)
            .map(Footprint::written)
            .toList();
    if (footprint.effects.seesOwnWrites()) {
      keys.doubled.addAll(doubles);
    }
    action.stamping.queriedDoubledKey =
        UniqueKeys.trustedByQueries(footprint).stream().anyMatch(keys.doubled::conflictsWith);
    action.stamping.metDoubledKey =
        action.stamping.queriedDoubledKey
            || UniqueKeys.trustedByLocks(footprint).stream().anyMatch(keys.doubled::conflictsWith);
    keys.doubled.addAll(doubles);
  }
}
