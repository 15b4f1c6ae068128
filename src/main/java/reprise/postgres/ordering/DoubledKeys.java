package reprise.postgres.ordering;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.model.Touch;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.UniqueKeys;

/**
 * A transaction under one snapshot may take a key that a later commit has freed, and then sees two
 * rows with it. The planner still takes the key for unique, so results there follow the plan.
 */
final class DoubledKeys {
  private record Keys(Touches freedSinceSnapshot, Touches doubled) {}

  /** Only the open transactions that take a key at some time. */
  private final Map<Transaction, Keys> watched = new HashMap<>();

  void opened(Transaction transaction) {
    if (transaction.takesKeys) {
      watched.put(transaction, new Keys(new Touches(), new Touches()));
    }
  }

  void closed(Transaction transaction) {
    watched.remove(transaction);
    if (transaction.committed && !watched.isEmpty()) {
      for (Action action : transaction.actions) {
        List<Touch> freed = UniqueKeys.freed(action.footprint);
        watched.values().forEach(keys -> keys.freedSinceSnapshot.addAll(freed));
      }
    }
  }

  /** Takes a statement as it ends, and notes if it may have met a key twice. */
  void follow(Action action) {
    Keys keys = action.transaction.takesKeys ? watched.get(action.transaction) : null;
    if (keys == null || action.tooLate) {
      return;
    }
    Footprint footprint = action.footprint;
    List<Touch> doubles =
        UniqueKeys.taken(footprint).stream()
            .filter(keys.freedSinceSnapshot::conflictsWith)
            .map(Footprint::written)
            .toList();
    if (footprint.effects.seesOwnWrites()) {
      keys.doubled.addAll(doubles);
    }
    action.queriedDoubledKey =
        UniqueKeys.trustedByQueries(footprint).stream().anyMatch(keys.doubled::conflictsWith);
    action.metDoubledKey =
        action.queriedDoubledKey
            || UniqueKeys.trustedByLocks(footprint).stream().anyMatch(keys.doubled::conflictsWith);
    keys.doubled.addAll(doubles);
  }
}
