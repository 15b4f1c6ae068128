package reprise.store.sql;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.sql.expr.Frame;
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

  /** The plans of statements with parameters, found without touching their shapes' memory. */
  private final @Nullable Recent[] recent = new Recent[1 << 13];

  private @Nullable Catalog latestLoaded;

  private record Recent(Statement statement, Shape.Compiled compiled) {}

  /** A plan with its arguments' values. */
  record Bound(Plan plan, Frame frame) {}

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

  /** Tells the storage which rows a statement is likely to read, going by the latest catalog. */
  public void prefetch(Statement statement, List<byte @Nullable []> arguments, Inputs inputs) {
    try {
      if (latestLoaded != null) {
        Bound bound = bind(statement, arguments, inputs, latestLoaded, new ArrayList<>(1));
        bound.plan.prefetch(bound.frame, storage);
      }
    } catch (RuntimeException _) {
      // If the statement is wrong, it says so when it runs.
    }
  }

  Bound bind(
      Statement statement,
      List<byte @Nullable []> arguments,
      Inputs inputs,
      Catalog catalog,
      List<Touch> reads) {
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

  @SuppressWarnings("ReferenceEquality") // Comparing statements would cost what this saves.
  private Shape.Compiled compileBound(Statement statement, Catalog catalog, List<Touch> reads) {
    int slot = System.identityHashCode(statement) & (recent.length - 1);
    Recent known = recent[slot];
    if (known != null
        && known.statement == statement
        && known.compiled.catalogVersion() == catalog.version) {
      reads.addAll(known.compiled.definitions());
      return known.compiled;
    }
    Shape.Compiled compiled =
        shape(statement.text()).compile(catalog, false, Arguments.declaredTypes(statement), reads);
    if (statement.text().length() <= Shape.LONG_TEXT) {
      recent[slot] = new Recent(statement, compiled);
    }
    return compiled;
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
        Catalog.load(new Workspace(storage, snapshot, memory).view(Storage.CATALOG))
            .thenApply(loaded -> latestLoaded = loaded);
    catalogs.put(snapshot.schemaTimestamp(), loading);
    if (catalogs.size() > MAX_CATALOGS) {
      catalogs.pollFirstEntry();
    }
    return loading;
  }
}
