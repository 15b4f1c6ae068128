package reprise.store.sql;

import reprise.model.Statement;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;

/** Parses and plans each shape once. An engine and its transactions belong to one event loop. */
public final class SqlEngine {
  public SqlEngine(Storage storage) {}

  /** Parses one statement, or throws {@link reprise.pgtypes.SqlError}. */
  public Parsed parse(Statement statement) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** The caller releases the snapshot, and commits the transaction's write set. */
  public Transaction begin(Snapshot snapshot) {
    return new Transaction();
  }
}
