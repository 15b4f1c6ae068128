package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.runtime.Futures;
import reprise.store.kv.Prefetcher;
import reprise.store.sql.Scan.Match;
import reprise.store.sql.expr.Aggregates;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Draws;
import reprise.store.sql.expr.EvaluationFrame;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreCommand;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.StoreTable;

/** SELECT, and COPY TO. Rows stream through unless they must be sorted or aggregated. */
final class SelectPlan implements TablePlan {
  private static final int PAGE_ROWS = 1024;

  /** Within a page, it waits for its sink after this much. */
  private static final int BURST_BYTES = 1 << 20;

  /** Rows that wait, stored and decoded, and room for the next list to arrive in both forms. */
  private static final int KEYED_COPIES = 4;

  private static final List<Match> ONE_EMPTY_ROW = List.of(new Match(new byte[0], new Object[0]));

  private final Aggregates aggregates;
  private final Draws draws;
  private final Projection outputs;
  private final @Nullable TypedExpr filter;
  private final @Nullable Access access;
  private final SortOrder ordering;
  private final @Nullable TypedExpr offset;
  private final @Nullable TypedExpr limit;
  private final boolean aggregated;
  private final boolean needsSort;
  private final StoreCommand.@Nullable CopyFormat copy;

  SelectPlan(Binder binder, StoreCommand.Select select, StoreCommand.@Nullable CopyFormat copy) {
    this.copy = copy;
    aggregates = new Aggregates();
    draws = new Draws();
    StoreCommand.Source from = select.from();
    StoreTable table = from == null ? null : binder.relation(from.table(), StoreTable.class);
    String alias = from == null ? "" : from.alias();
    outputs =
        new Projection(
            binder,
            select.outputs(),
            NameScope.of("SELECT", table, alias).with(aggregates).with(draws));
    filter = Access.where(binder, select.where(), table, alias);
    access = table == null ? null : new Access(table, filter);
    ordering =
        new SortOrder(
            binder,
            select.orderBy(),
            outputs,
            NameScope.of("ORDER BY", table, alias).with(aggregates));
    offset = count(binder, select.offset(), NameScope.of("OFFSET", table, alias));
    limit = count(binder, select.limit(), NameScope.of("LIMIT", table, alias));
    outputs.settle(binder);
    aggregated = aggregates.arePresent();
    needsSort = access != null && !access.isOrderedBy(ordering.ascendingColumns);
  }

  private SelectPlan(SelectPlan plan, StoreTable other) {
    aggregates = plan.aggregates;
    draws = plan.draws;
    outputs = plan.outputs;
    filter = plan.filter;
    access = plan.access == null ? null : new Access(plan.access, other);
    ordering = plan.ordering;
    offset = plan.offset;
    limit = plan.limit;
    aggregated = plan.aggregated;
    needsSort = plan.needsSort;
    copy = plan.copy;
  }

  @Override
  public StatementPlan on(StoreTable other) {
    return new SelectPlan(this, other);
  }

  @Override
  public List<ResultColumn> columns() {
    return outputs.columns();
  }

  @Override
  public void prefetch(EvaluationFrame frame, Prefetcher storage) {
    if (access != null) {
      access.prefetch(frame, storage);
    }
  }

  @Override
  public CompletableFuture<StatementResult> run(Execution execution) {
    return execution.resultAfter(new Run(execution).all(), copy == null ? "SELECT" : "COPY");
  }

  private static @Nullable TypedExpr count(
      Binder binder, @Nullable SyntaxNode node, NameScope scope) {
    TypedExpr count = node == null ? null : binder.as(PgType.INT8, node, scope);
    if (count != null && !count.constant()) {
      throw new SqlError(
          SqlError.INVALID_COLUMN_REFERENCE,
          "argument of " + scope.clause() + " must not contain variables");
    }
    return count;
  }

  private static long count(
      @Nullable TypedExpr count, EvaluationFrame frame, long otherwise, String sqlState) {
    long value = count != null && count.value(frame) instanceof Long given ? given : otherwise;
    if (value < 0) {
      throw new SqlError(sqlState, "LIMIT and OFFSET must not be negative");
    }
    return value;
  }

  private final class Run {
    private final Execution execution;
    private final EvaluationFrame frame;

    /** The rows to find, those to skip included. */
    private final long wanted;

    private long skip;

    /** Whether the page that waits for the sink is counted as memory. */
    private boolean counted;

    Run(Execution execution) {
      this.execution = execution;
      frame = execution.frame;
      skip = count(offset, frame, 0, "2201X");
      long rows = count(limit, frame, Long.MAX_VALUE, "2201W");
      wanted = rows == 0 ? 0 : rows + Math.min(skip, Long.MAX_VALUE - rows);
    }

    CompletableFuture<Done> all() {
      if (copy != null && copy.header()) {
        CopyLines.emitHeader(copy, outputs.names, execution);
      }
      if (wanted == 0) {
        return Futures.done();
      }
      if (access == null) {
        List<Match> rows = filter == null || filter.isTrue(frame) ? ONE_EMPTY_ROW : List.of();
        return aggregated ? accumulate(rows).thenCompose(_ -> send(ONE_EMPTY_ROW)) : send(rows);
      }
      if (aggregated) {
        return new Scan(access, execution, Long.MAX_VALUE)
            .forEach(this::accumulate)
            .thenCompose(_ -> send(ONE_EMPTY_ROW));
      }
      return needsSort
          ? sort(new Scan(access, execution, Long.MAX_VALUE))
          : stream(new Scan(access, execution, wanted));
    }

    private CompletableFuture<Done> stream(Scan scan) {
      return scan.forEach(
          page -> {
            if (!scan.hasMore()) {
              return send(page);
            }
            // The sink can let other statements run as soon as it has a row.
            scan.freeze();
            return send(page).thenCompose(_ -> execution.sink.ready());
          });
    }

    private CompletableFuture<Done> sort(Scan scan) {
      SortOrder.Sorter sorter = ordering.new Sorter(wanted, execution.transaction.workspace.memory);
      return scan.forEach(
              page -> {
                page.forEach(match -> sorter.add(match, frame));
                return Futures.done();
              })
          .thenCompose(_ -> sendPaged(sorter.sorted()))
          .whenComplete((_, _) -> sorter.close());
    }

    private CompletableFuture<Done> sendPaged(List<Match> rows) {
      var sent = new int[1];
      return Futures.repeat(
          () -> {
            int from = sent[0];
            sent[0] = Math.min(rows.size(), from + PAGE_ROWS);
            CompletableFuture<Done> page = send(rows.subList(from, sent[0]));
            return sent[0] == rows.size()
                ? page.thenApply(_ -> false)
                : page.thenCompose(_ -> execution.sink.ready()).thenApply(_ -> true);
          });
    }

    private CompletableFuture<Done> accumulate(List<Match> page) {
      for (Match match : page) {
        frame.row = match.values();
        aggregates.accumulate(frame);
      }
      return Futures.done();
    }

    private CompletableFuture<Done> send(List<Match> page) {
      int skipped = (int) Math.min(skip, page.size());
      skip -= skipped;
      CompletableFuture<Done> reserved =
          Futures.then(
              draws.skip(frame, skipped, i -> page.get(i).values()),
              _ ->
                  draws.reserve(frame, page.size() - skipped, i -> page.get(skipped + i).values()));
      return Futures.succeeded(reserved)
          ? emit(page, skipped)
          : reserved.thenCompose(_ -> emit(page, skipped));
    }

    private CompletableFuture<Done> emit(List<Match> page, int first) {
      long bytes = 0;
      for (int i = first; i < page.size(); i++) {
        if (bytes >= BURST_BYTES) {
          if (!execution.sink.isReady()) {
            return emitOnceReady(page, i);
          }
          bytes = 0;
        }
        if (copy == null) {
          outputs.emit(execution, page.get(i).values());
        } else {
          CopyLines.emit(copy, outputs.values, page.get(i).values(), execution);
        }
        bytes += execution.buffer.size();
        ordering.emit(execution);
      }
      return Futures.done();
    }

    /** A sort has counted its rows, and a range's page is small. A list of keys is neither. */
    private CompletableFuture<Done> emitOnceReady(List<Match> page, int next) {
      if (counted || needsSort || access == null || !access.isByKey()) {
        return execution.sink.ready().thenCompose(_ -> emit(page, next));
      }
      Memory.Share memory = execution.transaction.workspace.memory;
      long bytes =
          KEYED_COPIES
              * page.stream().mapToLong(row -> SortOrder.Sorter.weight(row.values())).sum();
      memory.reserve(bytes);
      counted = true;
      return execution
          .sink
          .ready()
          .thenCompose(_ -> emit(page, next))
          .whenComplete(
              (_, _) -> {
                counted = false;
                memory.giveBack(bytes);
              });
    }
  }
}
