package reprise.store.sql;

import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.runtime.HeapShare;
import reprise.store.kv.Prefetcher;
import reprise.store.kv.RowSource;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.ReadQueue;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.Workspace;

/** Parses and plans each shape once. An engine and its transactions belong to one event loop. */
public final class SqlEngine {
  private static final int MAX_CATALOGS = 16;
  private static final int MAX_RECENT = 1 << 13;

  private final RowSource storage;
  private final Memory memory;
  private final ReadQueue readQueue;
  private final boolean stamps;

  private final Map<String, StatementShape> shapes = new HashMap<>(1024, 0.5f);
  private final long planLimit;

  /** What has been parsed and planned since the caches were last emptied. */
  private long planBytes;

  /** By schema timestamp, in order of use. */
  private final LinkedHashMap<Long, CompletableFuture<StoreCatalog>> catalogs =
      new LinkedHashMap<>(MAX_CATALOGS, 0.5f, true);

  /** The plans of statements with parameters, found without touching their shapes' memory. */
  private final IdentityHashMap<Statement, StatementShape.Compiled> recent =
      new IdentityHashMap<>();

  private final SharedPlans sharedPlans = new SharedPlans();

  private @Nullable StoreCatalog latestLoaded;

  /** A plan with its arguments' values. */
  record Bound(StatementPlan plan, EvaluationFrame frame) {}

  public SqlEngine(RowSource storage, Memory memory) {
    this(
        storage,
        memory,
        ReadQueue.unlimited(),
        HeapShare.PLANS.of(Runtime.getRuntime().maxMemory()),
        true);
  }

  /** Unless it {@code stamps}, statements tell of their reads only under a planted fault. */
  public SqlEngine(
      RowSource storage, Memory memory, ReadQueue readQueue, long planLimit, boolean stamps) {
    this.planLimit = planLimit;
    this.stamps = stamps;
    this.readQueue = readQueue;
    this.storage = storage;
    this.memory = memory;
  }

  /** Parses one statement, or throws {@link reprise.pgtypes.SqlError}. */
  public Parsed parse(Statement statement) {
    return shape(statement.text()).parsed;
  }

  /** The caller commits the transaction's write set, closes it, and releases the snapshot. */
  public Transaction begin(StoreSnapshot snapshot) {
    return begin(snapshot, () -> 0);
  }

  /** In a replay, {@code position} gives that of the transaction's current request. */
  public Transaction begin(StoreSnapshot snapshot, LongSupplier position) {
    return new Transaction(
        this,
        snapshot,
        new Workspace(storage, snapshot, memory, readQueue, position),
        stamps || snapshot.fault() != null);
  }

  /**
   * Tells the storage which rows a statement is likely to read, going by the latest catalog. It
   * throws what binding the statement would.
   */
  public void prefetch(
      Statement statement, List<byte @Nullable []> arguments, Inputs inputs, Prefetcher rows) {
    if (latestLoaded != null) {
      Bound bound = bind(statement, arguments, inputs, latestLoaded, null);
      bound.plan.prefetch(bound.frame, rows);
    }
  }

  Bound bind(
      Statement statement,
      List<byte @Nullable []> arguments,
      Inputs inputs,
      StoreCatalog catalog,
      @Nullable List<Touch> reads) {
    @Nullable Object[] values = new Object[arguments.size()];
    boolean inline = statement.inline();
    StatementShape.Compiled compiled =
        inline
            ? shape(statement.text())
                .compile(catalog, true, BoundArguments.readLiterals(arguments, values), reads)
            : compileBound(statement, catalog, reads);
    if (!inline) {
      BoundArguments.readBound(statement, arguments, compiled.parameterTypes(), inputs, values);
    }
    return new Bound(compiled.plan(), compiled.program().start(inputs, values));
  }

  private StatementShape.Compiled compileBound(
      Statement statement, StoreCatalog catalog, @Nullable List<Touch> reads) {
    StatementShape.Compiled known = recent.get(statement);
    if (known != null && catalog.version.equals(known.catalogVersion())) {
      StatementShape.addTo(reads, known.definitions());
      return known;
    }
    StatementShape.Compiled compiled =
        shape(statement.text())
            .compile(catalog, false, BoundArguments.declaredTypes(statement), reads);
    if (statement.text().length() <= StatementShape.LONG_TEXT) {
      if (recent.size() == MAX_RECENT) {
        recent.clear();
      }
      recent.put(statement, compiled);
    }
    return compiled;
  }

  StatementShape shape(String sql) {
    StatementShape shape = shapes.get(sql);
    if (shape == null) {
      shape = new StatementShape(sql, sharedPlans, this::makeRoom);
      shapes.put(sql, shape);
    }
    return shape;
  }

  /** The three caches share their plans, so they are emptied together. */
  private void makeRoom(long bytes) {
    if (planBytes + bytes > planLimit) {
      shapes.clear();
      recent.clear();
      sharedPlans.clear();
      planBytes = 0;
    }
    planBytes += bytes;
  }

  /** Transactions share one load of each version. If it fails, each tries its own snapshot. */
  CompletableFuture<StoreCatalog> catalog(StoreSnapshot snapshot) {
    CompletableFuture<StoreCatalog> shared = catalogs.get(snapshot.schemaTimestamp());
    if (shared == null || shared.isCompletedExceptionally()) {
      return load(snapshot);
    }
    return shared.isDone() ? shared : shared.exceptionallyCompose(_ -> load(snapshot));
  }

  private CompletableFuture<StoreCatalog> load(StoreSnapshot snapshot) {
    // Every transaction waits for this one, so it waits for none.
    var reader = new Workspace(storage, snapshot, memory, ReadQueue.unlimited(), () -> 0);
    CompletableFuture<StoreCatalog> loading =
        StoreCatalog.load(reader.view(Storage.CATALOG)).thenApply(loaded -> latestLoaded = loaded);
    catalogs.put(snapshot.schemaTimestamp(), loading);
    if (catalogs.size() > MAX_CATALOGS) {
      catalogs.pollFirstEntry();
    }
    return loading;
  }
}
