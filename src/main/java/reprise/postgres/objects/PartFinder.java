package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Sorts what one level of a query is found to depend on into {@link ResultParts}. Each call takes
 * all that has been followed since the last.
 */
final class PartFinder {
  private final Analysis analysis;
  private final Scope scope;
  private final Trace outer;
  private final Trace whole = new Trace();
  private final Trace rows = new Trace();
  private final List<Trace> inputs = new ArrayList<>();
  private final List<Trace> columns = new ArrayList<>();
  private final BitSet decidingColumns = new BitSet();

  /** The part that each of the level's checks belongs to. */
  private final List<Trace> checked = new ArrayList<>();

  private Trace borrowed = new Trace();

  /** The columns of each source that earlier parts have read. */
  private final Map<Source, Long> used = new HashMap<>();

  PartFinder(Analysis analysis, Scope scope) {
    this.analysis = analysis;
    this.scope = scope;
    outer = analysis.cut();
  }

  /** Follows a source of rows. If that has parts, each counts only where the level uses it. */
  Result source(Supplier<Result> follow) {
    Trace before = analysis.cut();
    Result result = follow.get();
    (result.parts() == null ? before : whole).include(analysis.cut());
    analysis.resume(before);
    return result;
  }

  void decidesRows() {
    take(rows);
  }

  void isColumn() {
    var column = new Trace();
    take(column);
    inputs.add(Trace.of(column));
    columns.add(column);
  }

  /** As when the query groups by it. */
  void columnDecidesRows(int index) {
    decidingColumns.set(index);
  }

  /** Follows an ORDER BY that decides nothing but the order of the client's rows. */
  <T> T onlyOrders(Supplier<T> follow) {
    decidesRows();
    var deciding = (BitSet) decidingColumns.clone();
    T result = follow.get();
    take(new Trace());
    decidingColumns.and(deciding);
    return result;
  }

  /** Runs the checks that need all of the level's clauses. */
  void check() {
    decidesRows();
    for (int i = 0; i < scope.checks.size(); i++) {
      borrowed = new Trace();
      scope.checks.get(i).run();
      checked.get(i).include(borrowed);
      take(checked.get(i));
    }
  }

  /** Has the check that is running depend on all that the part of another one does. */
  void dependsOn(int check) {
    borrowed.include(checked.get(check));
  }

  /** Once all its clauses have been read. The whole goes on to grow until {@link #close}. */
  ResultParts finish() {
    decidesRows();
    decidingColumns.stream().forEach(i -> rows.include(columns.get(i)));
    used.forEach((source, mask) -> source.used |= mask);
    return new ResultParts(rows, columns, inputs, whole);
  }

  /** Hands all that the level does to the code that runs it, and gives that. */
  Trace close() {
    whole.include(analysis.cut());
    outer.include(whole);
    analysis.resume(outer);
    return whole;
  }

  private void take(Trace part) {
    Trace followed = analysis.cut();
    whole.include(followed);
    part.include(followed);
    while (checked.size() < scope.checks.size()) {
      checked.add(part);
    }
    for (Source source : scope.sources) {
      if (source.table != null && source.used != 0) {
        Rows keys = new Keys(source, scope, analysis).selected();
        part.accesses.add(
            new Effects.Access(source.table, Effects.Mode.READ, keys, source.used, 0, 0, false));
      }
      ResultParts inner = source.rows.parts();
      if (inner != null) {
        if (!used.containsKey(source)) {
          rows.include(inner.rows());
          whole.include(inner.whole());
        }
        source.usedPlaces.stream().forEach(i -> part.include(inner.columns().get(i)));
        source.usedPlaces.clear();
      }
      used.merge(source, source.used, (a, b) -> a | b);
      source.used = 0;
    }
  }
}
