package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.effects.ResultParts;
import reprise.postgres.analysis.keys.RowReach;

/**
 * Sorts what one level of a query is found to depend on into {@link ResultParts}. Each call takes
 * all that has been followed since the last.
 */
final class PartFinder {
  private final Analysis analysis;
  private final Scope scope;
  private final CodeEffects outer;
  private final CodeEffects whole = new CodeEffects();
  private final CodeEffects rows = new CodeEffects();
  private final List<CodeEffects> inputs = new ArrayList<>();
  private final List<CodeEffects> columns = new ArrayList<>();
  private final BitSet decidingColumns = new BitSet();

  /** The part that each of the level's checks belongs to. */
  private final List<CodeEffects> checked = new ArrayList<>();

  private CodeEffects borrowed = new CodeEffects();

  /** The columns of each source that earlier parts have read. */
  private final Map<Source, Long> used = new HashMap<>();

  PartFinder(Analysis analysis, Scope scope) {
    this.analysis = analysis;
    this.scope = scope;
    outer = analysis.cut();
  }

  /** Follows a source of rows. If that has parts, each counts only where the level uses it. */
  ResultFacts source(Supplier<ResultFacts> follow) {
    CodeEffects before = analysis.cut();
    ResultFacts result = follow.get();
    (result.parts() == null ? before : whole).include(analysis.cut());
    analysis.resume(before);
    return result;
  }

  void decidesRows() {
    take(rows);
  }

  void isColumn() {
    var column = new CodeEffects();
    take(column);
    inputs.add(CodeEffects.of(column));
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
    take(new CodeEffects());
    decidingColumns.and(deciding);
    return result;
  }

  /** Runs the checks that need all of the level's clauses. */
  void check() {
    decidesRows();
    for (int i = 0; i < scope.checks.size(); i++) {
      borrowed = new CodeEffects();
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
  CodeEffects close() {
    whole.include(analysis.cut());
    outer.include(whole);
    analysis.resume(outer);
    return whole;
  }

  private void take(CodeEffects part) {
    CodeEffects followed = analysis.cut();
    whole.include(followed);
    part.include(followed);
    while (checked.size() < scope.checks.size()) {
      checked.add(part);
    }
    for (Source source : scope.sources) {
      if (source.table != null && source.used != 0) {
        RowReach keys = new KeyFinder(source, scope, analysis).selected();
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
