package reprise.store.sql;

import java.util.LinkedHashMap;
import java.util.concurrent.CompletableFuture;
import reprise.model.Statement;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.sql.table.Catalog;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.Workspace;

/** Parses and plans each shape once. An engine and its transactions belong to one event loop. */
public final class SqlEngine {
  /** Shapes are weighed in characters of text, plus a share for what every shape holds. */
  private static final long MAX_SHAPE_WEIGHT = 4 << 20;

  private static final int SHAPE_OVERHEAD = 200;
  private static final int MAX_CATALOGS = 16;

  private final Storage storage;
  private final Memory memory;

  /** In order of use. */
  private final LinkedHashMap<String, Shape> shapes = new LinkedHashMap<>(1024, 0.5f, true);

  private long shapeWeight;

  /** By schema timestamp, in order of use. */
  private final LinkedHashMap<Long, CompletableFuture<Catalog>> catalogs =
      new LinkedHashMap<>(MAX_CATALOGS, 0.5f, true);

  public SqlEngine(Storage storage, Memory memory) {
    this.storage = storage;
    this.memory = memory;
  }

  /** Parses one statement, or throws {@link reprise.pgtypes.SqlError}. */
  public Parsed parse(Statement statement) {
    return shape(statement.text()).parsed;
  }

  /** The caller commits the transaction's write set, closes it, and releases the snapshot. */
  public Transaction begin(Snapshot snapshot) {
    return new Transaction(this, snapshot, new Workspace(storage, snapshot, memory));
  }

  Shape shape(String sql) {
    Shape shape = shapes.get(sql);
    if (shape == null) {
      shape = new Shape(sql);
      shapes.put(sql, shape);
      shapeWeight += sql.length() + SHAPE_OVERHEAD;
      while (shapeWeight > MAX_SHAPE_WEIGHT) {
        shapeWeight -= shapes.pollFirstEntry().getKey().length() + SHAPE_OVERHEAD;
      }
    }
    return shape;
  }

  /** Transactions share one load of each version. If it fails, each tries its own snapshot. */
  CompletableFuture<Catalog> catalog(Snapshot snapshot) {
    CompletableFuture<Catalog> shared = catalogs.get(snapshot.schemaTimestamp());
    if (shared == null || shared.isCompletedExceptionally()) {
      return load(snapshot);
    }
    return shared.isDone() ? shared : shared.exceptionallyCompose(_ -> load(snapshot));
  }

  private CompletableFuture<Catalog> load(Snapshot snapshot) {
    CompletableFuture<Catalog> loading =
        Catalog.load(new Workspace(storage, snapshot, memory).view(Storage.CATALOG));
    catalogs.put(snapshot.schemaTimestamp(), loading);
    if (catalogs.size() > MAX_CATALOGS) {
      catalogs.pollFirstEntry();
    }
    return loading;
  }
}
