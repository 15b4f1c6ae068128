package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.CodeEffects;
import reprise.postgres.analysis.effects.Commutativity;
import reprise.postgres.analysis.effects.Effects.Access;
import reprise.postgres.analysis.effects.Effects.Mode;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Locals;

/**
 * Proves that a loop over rows in no fixed order comes to the same in any. Its rounds must not read
 * what it writes. Their writes to a table must either commute, or be updates that never meet one
 * row, which only an execution's row changes can show.
 */
record LoopOrder(Analysis analysis, Locals.Loop loop) {
  /** Takes all of the code's steps, and the index of the loop's query. */
  boolean isOrderless(List<CodeEffects> steps, int query) {
    var all = new CodeEffects();
    var blind = new ArrayList<Access>();
    // The query has one snapshot, which the rounds' writes come after.
    boolean isApart = steps.get(query).onlyReads() && !analysis.effects.code.manySnapshots;
    for (int i = isApart ? query + 1 : query; i < loop.end(); i++) {
      CodeEffects step = steps.get(i);
      all.include(step);
      if (!(loop.mustFind().contains(i) && step.rows.isOneRow() && hasOneWrite(step))) {
        blind.addAll(step.accesses);
      }
      if (!addsExactly(step, loop.sums().get(i))) {
        return false;
      }
    }
    all.countsRows |= loop.countsRows();
    if (all.overwrites
        || all.draws
        || all.fillsWithEffects
        || all.raisesNotices
        || analysis.recurses
        || all.changesAnyOf(all.accesses.stream().filter(it -> it.changes() == 0).toList())) {
      return false;
    }
    var once = new HashSet<Table>();
    for (Table table : changedBy(all)) {
      if (!commutes(all, table)) {
        if (!picksTheSameRows(all, blind, table)) {
          return false;
        }
        once.add(table);
      }
    }
    analysis.effects.writing.hasOrderlessLoop = true;
    analysis.effects.writing.updatedOnce.addAll(once);
    return true;
  }

  private boolean addsExactly(CodeEffects step, @Nullable Integer digits) {
    ValueType sum = step.rows.valueType();
    return digits == null
        || (!sum.holdsFloats()
            && !sum.is(ValueType.Trait.ROUTINE)
            && analysis.schema.routines("+").isEmpty()
            && analysis.schema.routines("-").isEmpty()
            && (digits == Integer.MAX_VALUE || sum.scale().fitsIn(digits)));
  }

  private static boolean hasOneWrite(CodeEffects code) {
    List<Table> changed = List.copyOf(changedBy(code));
    return changed.size() == 1 && changed.getFirst().all(Catalog.Relation::triggers).isEmpty();
  }

  private static Set<Table> changedBy(CodeEffects code) {
    return code.accesses.stream()
        .filter(it -> it.changes() != 0)
        .map(Access::table)
        .collect(Collectors.toSet());
  }

  /** A cascade is not among the writes that the proof knows, and a unique key sees their order. */
  private static boolean commutes(CodeEffects code, Table table) {
    return code.passable == Integer.MAX_VALUE
        && Commutativity.holdsIn(code, table)
        && writesTo(code.accesses, table).stream()
            .allMatch(
                it ->
                    it.mode() == Mode.INSERT
                        || (it.mode() == Mode.DELETE
                            ? !table.isLinked()
                            : (it.changes() & (table.keyMask() | table.uniqueMask())) == 0))
        && changedBy(code).stream().noneMatch(it -> cascades(code, it));
  }

  private static boolean cascades(CodeEffects code, Table parent) {
    return !parent.children.isEmpty()
        && writesTo(code.accesses, parent).stream()
            .anyMatch(
                it ->
                    it.mode() != Mode.INSERT
                        && (it.changes() & (parent.keyMask() | parent.uniqueMask())) != 0);
  }

  /**
   * Whether the updates come to the same rows in any order, and leave a row change for each.
   *
   * @param blind all but those that name one row, and raise an error if they do not write it
   */
  private boolean picksTheSameRows(CodeEffects code, List<Access> blind, Table table) {
    List<Access> writes = writesTo(code.accesses, table);
    long changed = writes.stream().mapToLong(Access::changes).reduce(0, (a, b) -> a | b);
    return writes.stream().allMatch(it -> it.mode() == Mode.UPDATE)
        && table.hasPrimaryKey()
        && !code.catches
        && !new Triggers(analysis.schema, table).maySkipRows()
        && (changed & (table.keyMask() | table.uniqueMask())) == 0
        && (changed & analysis.routines.usedByPolicies(table)) == 0
        && writesTo(blind, table).stream().allMatch(it -> (it.exposed() & changed) == 0);
  }

  private static List<Access> writesTo(Collection<Access> accesses, Table table) {
    return accesses.stream().filter(it -> it.table() == table && it.changes() != 0).toList();
  }
}
