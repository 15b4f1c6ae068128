package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.postgres.objects.Effects;
import reprise.postgres.objects.Footprint;
import reprise.postgres.raw.Exchange;

/** A whole captured transaction, and how far the order has got with it. */
final class Transaction {
  final Client client;
  final List<Action> actions = new ArrayList<>();

  /** The client's own COMMIT or ROLLBACK, if it sent one. */
  @Nullable Exchange end;

  /** The last of its statements that counts as a request. */
  @Nullable Action lastRequest;

  long xid;
  long closing;
  boolean committed;
  boolean commitFailed;
  boolean oneSnapshot;

  /** Whether its reads or writes rest on something that a replay lacks. */
  boolean doubtful;

  /** Whether replay must open a block for it. A lone statement may do without. */
  boolean block;

  /** Whether it fails outside any savepoint. */
  boolean doomed;

  /** The stamp of its end: all that it has locked so far. */
  final Touches held = new Touches();

  final List<Footprint.Cells> changes = new ArrayList<>();

  /** Whether it may have written under the IDs of subtransactions. */
  boolean nests;

  boolean begun;
  boolean opened;
  boolean closed;

  Transaction(Client client) {
    this.client = client;
  }

  /** Whether its end is a request. Otherwise its last statement closes it. */
  boolean endCounts() {
    return end != null || (committed && actions.stream().anyMatch(Action::isCommittedWrite));
  }

  boolean any(Predicate<Effects> test) {
    return actions.stream().anyMatch(action -> test.test(action.footprint.effects));
  }

  /** Everything that is read or written under its one snapshot. */
  List<Touch> footprint() {
    var all = new Touches();
    for (Action action : actions) {
      all.addAll(action.footprint.reads);
    }
    return all.toList();
  }
}
