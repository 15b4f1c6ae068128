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
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.sql.expr.Frame;
import reprise.store.sql.table.Catalog;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.ReadQueue;
import reprise.store.sql.table.Workspace;

/** Parses and plans each shape once. An engine and its transactions belong to one event loop. */
public final class SqlEngine {
  private static final int MAX_CATALOGS = 16;
  private static final int MAX_RECENT = 1 << 13;

  private final RowSource storage;
  private final Memory memory;
  private final ReadQueue readQueue;
  private final boolean stamps;

  private final Map<String, Shape> shapes = new HashMap<>(1024, 0.5f);
  private final long planLimit;

  /** What has been parsed and planned since the caches were last emptied. */
  private long planBytes;

  /** By schema timestamp, in order of use. */
  private final LinkedHashMap<Long, CompletableFuture<Catalog>> catalogs =
      new LinkedHashMap<>(MAX_CATALOGS, 0.5f, true);

  /** The plans of statements with parameters, found without touching their shapes' memory. */
  private final IdentityHashMap<Statement, Shape.Compiled> recent = new IdentityHashMap<>();

  private final SharedPlans sharedPlans = new SharedPlans();

  private @Nullable Catalog latestLoaded;

  /** A plan with its arguments' values. */
  record Bound(Plan plan, Frame frame) {}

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
  public Transaction begin(Snapshot snapshot) {
    return begin(snapshot, () -> 0);
  }

  /** In a replay, {@code position} gives that of the transaction's current request. */
  public Transaction begin(Snapshot snapshot, LongSupplier position) {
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
      Catalog catalog,
      @Nullable List<Touch> reads) {
    @Nullable Object[] values = new Object[arguments.size()];
    boolean inline = statement.inline();
    Shape.Compiled compiled =
        inline
            ? shape(statement.text())
                .compile(catalog, true, Arguments.readLiterals(arguments, values), reads)
            : compileBound(statement, catalog, reads);
    if (!inline) {
      Arguments.readBound(statement, arguments, compiled.parameterTypes(), inputs, values);
    }
    return new Bound(compiled.plan(), compiled.program().start(inputs, values));
  }

  private Shape.Compiled compileBound(
      Statement statement, Catalog catalog, @Nullable List<Touch> reads) {
    Shape.Compiled known = recent.get(statement);
    if (known != null && catalog.version.equals(known.catalogVersion())) {
      Shape.addTo(reads, known.definitions());
      return known;
    }
    Shape.Compiled compiled =
        shape(statement.text()).compile(catalog, false, Arguments.declaredTypes(statement), reads);
    if (statement.text().length() <= Shape.LONG_TEXT) {
      if (recent.size() == MAX_RECENT) {
        recent.clear();
      }
      recent.put(statement, compiled);
    }
    return compiled;
  }

  Shape shape(String sql) {
    Shape shape = shapes.get(sql);
    if (shape == null) {
      shape = new Shape(sql, sharedPlans, this::makeRoom);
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
  CompletableFuture<Catalog> catalog(Snapshot snapshot) {
    CompletableFuture<Catalog> shared = catalogs.get(snapshot.schemaTimestamp());
    if (shared == null || shared.isCompletedExceptionally()) {
      return load(snapshot);
    }
    return shared.isDone() ? shared : shared.exceptionallyCompose(_ -> load(snapshot));
  }

  private CompletableFuture<Catalog> load(Snapshot snapshot) {
    // Every transaction waits for this one, so it waits for none.
    var reader = new Workspace(storage, snapshot, memory, ReadQueue.unlimited(), () -> 0);
    CompletableFuture<Catalog> loading =
        Catalog.load(reader.view(Storage.CATALOG)).thenApply(loaded -> latestLoaded = loaded);
    catalogs.put(snapshot.schemaTimestamp(), loading);
    if (catalogs.size() > MAX_CATALOGS) {
      catalogs.pollFirstEntry();
    }
    return loading;
  }
}
