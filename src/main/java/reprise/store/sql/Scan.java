package reprise.store.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Futures;
import reprise.store.kv.Row;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.table.TableView;

/** Finds the rows that an {@link Access} matches, in key order and a page at a time. */
final class Scan {
  private static final int FIRST_PAGE_ROWS = 64;
  private static final int MAX_PAGE_ROWS = 1024;
  private static final int PAGE_BYTES = 1 << 20;

  /** A row that passed the filter. */
  record Match(byte[] key, @Nullable Object[] values) {}

  /** Deals with a page. */
  interface Action {
    CompletableFuture<Done> take(List<Match> page);
  }

  private final Access access;
  private final Execution execution;
  private final List<byte[]> prefixes;
  private TableView view;
  private boolean frozen;
  private long wanted;
  private int pageRows;
  private int nextPrefix;
  private Access.@Nullable Range range;
  private byte @Nullable [] resumeAt;

  /** It stops once it has found {@code wanted} rows. */
  Scan(Access access, Execution execution, long wanted) {
    this.access = access;
    this.execution = execution;
    this.prefixes = access.prefixes(execution.frame);
    this.view = execution.view(access.table);
    this.wanted = wanted;
    this.pageRows = (int) Math.min(FIRST_PAGE_ROWS, wanted);
  }

  /** Hands over each page, which may be empty, and waits for it to be dealt with. */
  CompletableFuture<Done> forEach(Action action) {
    boolean notesAllAtOnce =
        access.isByKey()
            ? prefixes.size() <= MAX_PAGE_ROWS
            : prefixes.size() <= 1 && wanted == Long.MAX_VALUE;
    CompletableFuture<Done> all = next(action);
    if (!Futures.succeeded(all) || hasMore()) {
      all =
          all.thenCompose(
              _ ->
                  hasMore()
                      ? Futures.repeat(() -> next(action).thenApply(_ -> hasMore()))
                      : Futures.done());
    }
    return notesAllAtOnce ? all : execution.readAllIfFails(access.table, all);
  }

  /** As {@link #forEach}, but it reads on only once the sink has taken the rows so far. */
  CompletableFuture<Done> forEachAtSinksPace(Action action) {
    return forEach(
        page ->
            hasMore()
                ? action.take(page).thenCompose(_ -> execution.sink.ready())
                : action.take(page));
  }

  boolean hasMore() {
    return wanted > 0 && (resumeAt != null || nextPrefix < prefixes.size());
  }

  /** From here on it does not see what other statements of the transaction change. */
  void freeze() {
    if (!frozen) {
      view = view.frozen();
      frozen = true;
    }
  }

  private CompletableFuture<Done> next(Action action) {
    if (!hasMore()) {
      return noRows(action);
    }
    return access.isByKey() ? nextKeys(action) : nextInRange(action);
  }

  private static CompletableFuture<Done> noRows(Action action) {
    return Futures.then(Futures.done(), _ -> action.take(List.of()));
  }

  private CompletableFuture<Done> nextKeys(Action action) {
    int end = Math.min(prefixes.size(), nextPrefix + MAX_PAGE_ROWS);
    List<byte[]> keys =
        end - nextPrefix == prefixes.size() ? prefixes : prefixes.subList(nextPrefix, end);
    nextPrefix = end;
    for (int i = 0; i < keys.size(); i++) {
      execution.readRow(access.table, keys.get(i));
    }
    return Futures.then(view.get(keys), values -> action.take(matches(keys, values)));
  }

  private List<Match> matches(List<byte[]> keys, List<byte @Nullable []> values) {
    var matches = new ArrayList<Match>(keys.size());
    for (int i = 0; i < keys.size() && wanted > 0; i++) {
      byte[] value = values.get(i);
      if (value != null) {
        test(keys.get(i), value, matches);
      }
    }
    return matches;
  }

  private CompletableFuture<Done> nextInRange(Action action) {
    if (resumeAt == null) {
      range = access.range(prefixes.get(nextPrefix++), execution.frame);
      if (range != null) {
        execution.readRows(access.touch(range));
      }
    }
    Access.Range current = range;
    if (current == null) {
      return noRows(action);
    }
    byte[] from = resumeAt != null ? resumeAt : current.from();
    return Futures.then(
        view.page(from, current.to(), pageRows, access.hasIntegerKeys()),
        page -> action.take(matches(current, page)));
  }

  private List<Match> matches(Access.Range current, TableView.Page page) {
    resumeAt = page.next();
    var matches = new ArrayList<Match>(page.rows().size());
    int largest = 1;
    for (Row row : page.rows()) {
      largest = Math.max(largest, row.value().length);
      test(row.key(), row.value(), matches);
      if (wanted == 0) {
        execution.narrowLastRead(access.touchUpTo(current, row.key()));
        execution.sink.witness(Hashes.of(row.key()));
        break;
      }
    }
    pageRows = Math.clamp(Math.min(pageRows * 8, PAGE_BYTES / largest), 1, MAX_PAGE_ROWS);
    return matches;
  }

  private void test(byte[] key, byte[] stored, List<Match> matches) {
    @Nullable Object[] row = access.table.decode(stored);
    execution.frame.row = row;
    TypedExpr filter = access.filter;
    if (filter == null || filter.isTrue(execution.frame)) {
      matches.add(new Match(key, row));
      wanted--;
    }
  }
}
