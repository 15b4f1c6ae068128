package reprise.store.sql;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.runtime.Futures;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;
import reprise.store.sql.StatementShape.Compiled;
import reprise.store.sql.table.Relation;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.Workspace;

/**
 * Statements on one snapshot. Calls never throw: their futures fail, with a {@link
 * reprise.pgtypes.SqlError} if the failure is the statement's result, and otherwise with the error
 * of the storage, the inputs or the sink. After a failure the transaction can only be dropped.
 *
 * <p>Statements run one at a time, except that others may run while a SELECT waits for its sink.
 * Each adds what it depended on to {@code reads}, also when it fails. That list is the statement's
 * own until it ends.
 */
public final class Transaction {
  private static final RowSink NO_ROWS =
      new RowSink() {
        @Override
        public void row(byte[] body, int offset, int length) {}

        @Override
        public void sortKey(long hash) {}
      };

  final Workspace workspace;
  private final SqlEngine engine;
  private final StoreSnapshot snapshot;
  private final boolean stamps;

  /** With the transaction's own changes. The first statement loads it. */
  private @Nullable CompletableFuture<StoreCatalog> catalog;

  Transaction(SqlEngine engine, StoreSnapshot snapshot, Workspace workspace, boolean stamps) {
    this.stamps = stamps;
    this.engine = engine;
    this.snapshot = snapshot;
    this.workspace = workspace;
  }

  /** For a statement that needs a snapshot, as the client sent it: not an inline template. */
  public CompletableFuture<Description> describe(Statement statement, List<Touch> reads) {
    return loadCatalog()
        .thenApply(
            loaded -> {
              StatementShape shape = engine.shape(statement.text());
              Compiled compiled =
                  shape.compile(loaded, false, BoundArguments.declaredTypes(statement), reads);
              return new Description(
                  compiled.parameterTypes().stream().map(type -> type.oid).toList(),
                  shape.parsed.kind() == Parsed.Kind.COPY_OUT
                      ? List.of()
                      : compiled.plan().columns());
            });
  }

  /** Runs a READ, a WRITE or a COPY_OUT. */
  public CompletableFuture<StatementResult> execute(
      Statement statement,
      List<byte @Nullable []> arguments,
      Inputs inputs,
      RowSink sink,
      List<Touch> reads) {
    List<Touch> stamp = stamps ? reads : null;
    return Futures.then(
        loadCatalog(),
        loaded -> {
          SqlEngine.Bound bound = engine.bind(statement, arguments, inputs, loaded, stamp);
          var execution =
              new Execution(this, bound.frame(), sink, statement.resultFormats(), stamp);
          List<ResultColumn> columns = bound.plan().columns();
          if (!columns.isEmpty()) {
            BoundArguments.checkFormats(statement.resultFormats(), columns.size());
            sink.columns(columns);
          }
          return bound.plan().run(execution);
        });
  }

  /** Starts a COPY_IN. */
  public CompletableFuture<CopyLoader> copyIn(
      Statement statement, Inputs inputs, List<Touch> reads) {
    return loadCatalog()
        .thenApply(
            loaded -> {
              Compiled compiled =
                  engine.shape(statement.text()).compile(loaded, false, List.of(), reads);
              var execution =
                  new Execution(
                      this,
                      compiled.program().start(inputs, new Object[0]),
                      NO_ROWS,
                      List.of(),
                      reads);
              return ((CopyFromPlan) compiled.plan()).start(execution);
            });
  }

  /** Drops its changes, and gives its memory back. */
  public void close() {
    workspace.close();
  }

  /** How long its reads have waited for memory. */
  public long waitedNanos() {
    return workspace.waitedNanos();
  }

  public boolean hasWrites() {
    return workspace.hasWrites();
  }

  public WriteSet writeSet() {
    return workspace.writeSet();
  }

  /** The stamp of a commit of {@link #writeSet}. */
  public List<Touch> writes() {
    return hasWrites() ? workspace.writes(catalog()) : List.of();
  }

  StoreCatalog catalog() {
    return Objects.requireNonNull(catalog).resultNow();
  }

  /** Creates or replaces a relation, or drops it if null. It is left with no rows. */
  void define(String name, @Nullable Relation relation) {
    catalog = CompletableFuture.completedFuture(workspace.define(catalog(), name, relation));
  }

  private CompletableFuture<StoreCatalog> loadCatalog() {
    if (catalog == null) {
      catalog = engine.catalog(snapshot);
    }
    return catalog;
  }
}
