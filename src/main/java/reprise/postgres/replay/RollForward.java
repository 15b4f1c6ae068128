package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Failure;
import reprise.postgres.base.OwnersRights;
import reprise.postgres.cuts.CutIndex;
import reprise.postgres.cuts.NetChanges;
import reprise.postgres.rows.Edit;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.server.Database;

/** Takes a restored base from cut to cut, by production's row changes. */
final class RollForward {
  /** A batch ends between transactions, where no two rows share a unique key. */
  private static final int BATCH_CHARACTERS = 8 << 20;

  /** From 17 on, a partition's identity is its parent's. */
  private static final String ALTER_ALWAYS_IDENTITIES =
      """
      SELECT format('ALTER TABLE %s ALTER %I SET GENERATED ', attrelid::regclass, attname)
      FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
      WHERE attidentity = 'a' AND NOT attisdropped AND relkind IN ('r', 'p')
        AND NOT (relispartition AND current_setting('server_version_num')::int >= 170000)
      """;

  /** How many transactions it has applied. */
  long commits;

  private final Database database;
  private final String folder;
  private final CutIndex index;
  private final RowIndex rows;
  private final Map<String, NetChanges> tables = new HashMap<>();

  /** The changes of tables whose updates give whole rows in place of keys. */
  private final List<RowChange> keyless = new ArrayList<>();

  private long position = 1;
  private long size;
  private boolean pastObstacle;

  /** The tables that it has given up there. */
  private final Set<String> skipped = new HashSet<>();

  RollForward(Database database, String folder, CutIndex index, RowIndex rows) {
    this.database = database;
    this.folder = folder;
    this.index = index;
    this.rows = rows;
    database.execute(
        "SET default_transaction_read_only = off; SET synchronous_commit = off;"
            + " SET session_replication_role = replica");
    RowFunctions.install(database, folder, List.of());
    RowFunctions.waiveChecks(database, new AsRestored(database));
  }

  void to(long cut) {
    var owners = new OwnersRights(database);
    owners.lend();
    // No update can give an ALWAYS identity production's value.
    List<String> identities = database.column(ALTER_ALWAYS_IDENTITIES);
    identities.forEach(alter -> database.execute(alter + "BY DEFAULT"));
    index.commits(position, cut).forEachOrdered(this::take);
    flush();
    identities.forEach(alter -> database.execute(alter + "ALWAYS"));
    owners.takeBack();
    position = cut;
  }

  /** From here on it leaves a table alone once it cannot apply a change to it. */
  void skipWhatFails() {
    pastObstacle = true;
  }

  private List<RowChange> changesOf(long xid) {
    if (!pastObstacle) {
      return NetChanges.changesOf(xid, rows);
    }
    List<RowChange> all = rows.find(xid).map(RowIndex.Commit::changes).orElse(List.of());
    all.stream()
        .filter(it -> !rows.keys.obstacle(it.table(), it.kind()).isEmpty())
        .forEach(it -> skipped.add(it.table()));
    return all.stream().filter(it -> !skipped.contains(it.table())).toList();
  }

  private void apply(String table, NetChanges changes) {
    try {
      changes.applyTo(database);
    } catch (Failure failure) {
      if (!pastObstacle) {
        throw failure;
      }
      skipped.add(table);
    }
  }

  private void take(long xid) {
    commits++;
    for (RowChange change : changesOf(xid)) {
      String table = change.table();
      if (rows.keys.isUnique(table) || rows.keys.of(table, Map.of()).isEmpty()) {
        tables.computeIfAbsent(table, _ -> new NetChanges(table, rows.keys)).add(change);
      } else {
        keyless.add(change);
      }
      size += change.size();
    }
    if (size >= BATCH_CHARACTERS) {
      flush();
    }
  }

  private void flush() {
    database.execute("SET reprise.applying = 'on'");
    tables.forEach(this::apply);
    for (byte[] edits : keyless.isEmpty() ? List.<byte[]>of() : Edit.inSteps(keyless, rows.keys)) {
      if (database
              .rows(
                  "SELECT WHERE reprise.apply(?, 'CUT', ?::bytea)",
                  folder,
                  RowFunctions.bytea(edits))
              .isEmpty()
          && !pastObstacle) {
        throw Failure.failed(
            "production's rows could not be applied: "
                + database.text("SELECT min(problem) FROM reprise.applied"));
      }
    }
    tables.clear();
    keyless.clear();
    size = 0;
  }
}
