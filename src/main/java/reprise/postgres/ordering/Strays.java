package reprise.postgres.ordering;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import reprise.postgres.objects.RowObjects;
import reprise.postgres.objects.Schema;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.rows.Edit;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowUse;
import reprise.postgres.text.AccessMode;
import reprise.postgres.text.Verb;

/**
 * Turns the commits that passed no gateway into transactions of one more session, which applies
 * their rows. Each takes all its locks where it committed.
 */
final class Strays {
  /** {@code steps} holds the {@link Edit}s of each. */
  record Stray(Transaction transaction, List<byte[]> steps) {}

  /** No gateway's session has its ID. */
  final Client client = new Client(0, new SessionState("", Map.of(), Map.of(), List.of(), false));

  private final RowIndex index;
  private final RowObjects objects;
  private final Ledger ledger;
  private final TreeSet<String> tables = new TreeSet<>();
  private long transactions;
  private String first = "";

  Strays(Schema schema, RowIndex index, Ledger ledger) {
    this.index = index;
    this.ledger = ledger;
    objects = new RowObjects(schema, index.keys);
  }

  /** Takes an ID that has ended, and is no recorded commit's. Empty if nothing is to be applied. */
  Optional<Stray> take(long xid) {
    if (!index.has(xid)) {
      return Optional.empty();
    }
    RowIndex.Commit commit = index.find(xid).orElse(null);
    if (commit == null) {
      ledger.unapplied.put(
          xid, "transaction " + xid + " made row changes of over 128 MiB, or in an unknown form,");
      return Optional.empty();
    }
    String obstacle = objects.obstacle(commit.changes());
    if (!obstacle.isEmpty()) {
      ledger.unapplied.put(xid, commit.describe() + " " + obstacle + ",");
      return Optional.empty();
    }
    var stray = new Stray(transaction(commit), Edit.inSteps(commit.changes(), index.keys));
    first = transactions++ == 0 ? commit.describe() : first;
    commit.changes().forEach(change -> tables.add(change.table()));
    return Optional.of(stray);
  }

  RowUse use(List<String> mended) {
    return new RowUse(
        transactions, List.copyOf(tables), first, !mended.isEmpty(), mended, ledger.drops());
  }

  private Transaction transaction(RowIndex.Commit commit) {
    var call = new Exchange(Exchange.Type.STATEMENT, client.id);
    call.start = commit.micros();
    var transaction = new Transaction(client);
    transaction.xid = commit.xid();
    transaction.closing = commit.micros();
    transaction.committed = true;
    transaction.block = true;
    transaction.accessMode = AccessMode.READ_WRITE;
    transaction.stray = true;
    transaction.actions.add(
        new Action(transaction, call, objects.footprint(commit.changes(), call), Verb.DATA, false));
    transaction.complete();
    return transaction;
  }
}
