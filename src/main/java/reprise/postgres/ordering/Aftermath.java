package reprise.postgres.ordering;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import reprise.model.Touch;
import reprise.postgres.objects.Effects;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.Table;

/**
 * Follows, in order, all that depends on writes that raced. A replay mostly repeats such a write,
 * so these requests are in doubt only in a run where it may not have.
 */
final class Aftermath {
  /** By their names in digests. */
  final Set<String> tables = new TreeSet<>();

  /** Whether one of those writes met a doubled key. */
  boolean followsPlans;

  boolean hasRaces;

  private final Taints taints;
  private boolean advisoryLocks;

  Aftermath(Schema schema) {
    taints = new Taints(schema);
  }

  /** Takes the next statement, and tells whether it raced or depends on one that did. */
  boolean follow(Action action, boolean raced) {
    Transaction transaction = action.transaction;
    Client client = transaction.client;
    Effects effects = action.footprint.effects;
    if (!(raced
        || transaction.afterRace
        || taints.reach(action.footprint.uses)
        || (client.afterRace && effects.readsSession())
        || (advisoryLocks && effects.usesAdvisoryLocks()))) {
      return false;
    }
    followsPlans |= raced && action.metDoubledKey;
    if (transaction.afterRace) {
      taint(action.locks());
    }
    include(transaction);
    return true;
  }

  /** One of its requests may fail, and take all that it has done with it. */
  void include(Transaction transaction) {
    if (!transaction.afterRace) {
      taint(transaction.held());
    }
    hasRaces = true;
    transaction.afterRace = true;
    transaction.client.afterRace = true;
    advisoryLocks |= transaction.client.advisoryLocks;
  }

  private void taint(List<Touch> locked) {
    locked.forEach(rows -> tables.addAll(taints.add(rows, Table.ALL)));
  }
}
