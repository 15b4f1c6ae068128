package reprise.postgres.order.merge;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import reprise.model.SerializableSupplier;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.analysis.footprint.RowObjects;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowObstacle;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.changes.logical.Upkeep;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TransactionDraft;
import reprise.postgres.order.stamp.Event;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.Verb;

/**
 * Turns the commits that bypassed the gateways into transactions of one more session, which applies
 * their rows. Each takes all its locks where it committed.
 */
final class BypassWrites {

  /** No gateway's session has its ID. */
  final CapturedSession client =
      new CapturedSession(0, new SessionState("", Map.of(), Map.of(), List.of(), false));

  final UpkeepSchedule upkeep;
  private final RowIndex index;
  private final Schema schema;
  private RowKeys keys;
  private RowObjects objects;
  private final RecordedXids recordedXids;
  private final TreeSet<String> tables = new TreeSet<>();
  private long transactions;
  private String first = "";

  BypassWrites(Schema schema, RowIndex index, UpkeepSchedule upkeep, RecordedXids recordedXids) {
    this.index = index;
    this.upkeep = upkeep;
    this.recordedXids = recordedXids;
    this.schema = schema;
    readSchema();
  }

  /** Call it again once the schema, the keys or the upkeep have changed. */
  void readSchema() {
    keys = index.keys.with(upkeep.attached());
    objects = new RowObjects(schema, keys);
  }

  /** Takes an ID that has ended, and is no recorded commit's. Empty if nothing is to be applied. */
  Optional<Event.Apply> take(long xid, Timeline timeline) {
    List<Upkeep> found = upkeep.take(xid, timeline);
    if (!index.has(xid) && found.isEmpty()) {
      return Optional.empty();
    }
    RowIndex.Commit commit =
        index.has(xid)
            ? index.findOfAnySize(xid).orElse(null)
            : new RowIndex.Commit(xid, upkeep.timeOf(xid, timeline), List.of());
    if (commit == null) {
      recordedXids.unapplied.put(
          xid, "transaction " + xid + " made row changes in an unknown form,");
      return Optional.empty();
    }
    var commands = new LinkedHashMap<String, Upkeep>();
    found.forEach(it -> commands.merge(it.table(), it, Upkeep::and));
    boolean refreshes = false;
    for (RowChange change : commit.changes()) {
      if (keys.views().contains(change.table())) {
        commands.put(change.table(), Upkeep.refresh(change.table(), true));
        refreshes = true;
      } else {
        upkeep
            .justAttached(change.table())
            .ifPresent(it -> commands.merge(it.table(), it, (own, attach) -> attach.and(own)));
      }
    }
    List<RowChange> changes =
        refreshes
            ? commit.changes().stream().filter(it -> !keys.views().contains(it.table())).toList()
            : commit.changes();
    Optional<RowObstacle> obstacle = objects.obstacleToApplying(changes);
    if (obstacle.isPresent()) {
      recordedXids.unapplied.put(xid, commit.describe() + " " + obstacle.get().describe() + ",");
      return Optional.empty();
    }
    var replaced = new TreeSet<>(commands.keySet());
    changes.forEach(it -> replaced.addAll(it.truncated()));
    changes.stream().filter(it -> it.truncated().isEmpty()).forEach(it -> tables.add(it.table()));
    tables.addAll(replaced);
    recordedXids.noteUpkeep(xid, replaced);
    commands.values().forEach(it -> recordedXids.noteUpkeep(xid, Set.of(it.owner())));
    first = transactions++ == 0 ? commit.describe() : first;
    var call = new Exchange(Exchange.Type.STATEMENT, client.id);
    call.start = commit.micros();
    CapturedTransaction transaction =
        transaction(commit, call, objects.footprint(changes, replaced, call), !commands.isEmpty());
    return Optional.of(new Event.Apply(transaction, steps(changes, commands)));
  }

  /**
   * A partition comes just before its first row, since rows may first have to leave the default
   * one. Each step is encoded only when it is read, since all may not fit in memory.
   */
  private List<byte[]> steps(List<RowChange> changes, Map<String, Upkeep> commands) {
    var steps = new ArrayList<SerializableSupplier<byte[]>>();
    int from = 0;
    for (int i = 0; i < changes.size() && !commands.isEmpty(); i++) {
      Upkeep command = commands.get(changes.get(i).table());
      if (command != null && command.makesTable()) {
        addEdits(steps, changes.subList(from, i));
        steps.add(command::encode);
        commands.remove(command.table());
        from = i;
      }
    }
    addEdits(steps, changes.subList(from, changes.size()));
    commands.values().stream()
        .sorted(Comparator.comparing(Upkeep::kind))
        .forEach(it -> steps.add(it::encode));
    return new AbstractList<>() {
      @Override
      public byte[] get(int step) {
        return steps.get(step).get();
      }

      @Override
      public int size() {
        return steps.size();
      }
    };
  }

  private void addEdits(List<SerializableSupplier<byte[]>> steps, List<RowChange> changes) {
    Edit.batches(changes).forEach(batch -> steps.add(() -> Edit.encode(batch, keys)));
  }

  RowUse use(List<String> mended) {
    return new RowUse(
        transactions,
        List.copyOf(tables),
        first,
        !mended.isEmpty(),
        mended,
        recordedXids.drops(),
        recordedXids.committingCalls());
  }

  private CapturedTransaction transaction(
      RowIndex.Commit commit, Exchange call, Footprint footprint, boolean redefines) {
    var transaction = new TransactionDraft(client);
    transaction.xid = commit.xid();
    transaction.closing = commit.micros();
    transaction.committed = true;
    transaction.block = true;
    transaction.accessMode = AccessMode.READ_WRITE;
    transaction.bypassed = true;
    transaction.redefines = redefines;
    transaction.calls.add(
        new TransactionDraft.Call(call, footprint, null, Verb.DATA, false, false, null, 0));
    return transaction.freeze();
  }
}
