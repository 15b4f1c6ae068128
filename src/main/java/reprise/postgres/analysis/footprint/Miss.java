package reprise.postgres.analysis.footprint;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.raw.Exchange;

/**
 * An update or a delete that named one row and found none, as a lost optimistic update does. While
 * that row fails its conditions, it takes no lock and waits for none.
 */
public record Miss(Table table, Selection selection, Exchange call) {
  private static final Set<Effects.Mode> REWRITES =
      Set.of(Effects.Mode.UPDATE, Effects.Mode.DELETE);

  /** Takes an execution that succeeded and had no effect. Null if that is of another kind. */
  public static @Nullable Miss of(Footprint footprint) {
    Effects effects = footprint.effects;
    if (footprint.needs.isEmpty() || !effects.result.oneRow || effects.skipsLockedRows()) {
      return null;
    }
    Effects.Access target = null;
    for (Effects.Access access : effects.accesses) {
      if (target == null && access.own() && REWRITES.contains(access.mode())) {
        target = access;
      } else if (access.mode() == Effects.Mode.LOCK || (access.own() && !access.isRecheck())) {
        return null;
      }
    }
    Selection selection = target == null ? null : effects.selections.get(target);
    return target == null || selection == null || !footprint.needs.getFirst().isRow()
        ? null
        : new Miss(target.table(), selection, footprint.call);
  }

  /** What a statement's row changes say of the row. */
  public enum Evidence {
    UNTOUCHED,
    FAILS_CONDITIONS,
    UNKNOWN
  }

  /** Of the row as another statement has left it. */
  public Evidence after(Footprint writer) {
    if (!writer.effects.isObscure()
        && writer.effects.accesses.stream()
            .noneMatch(it -> it.table() == table && it.changes() != 0)) {
      return Evidence.UNTOUCHED;
    }
    List<RowChange> changes = writer.actual.written.in(table);
    if (changes == null || table.parts.size() != 1 || !knowsItsKey()) {
      return Evidence.UNKNOWN;
    }
    for (RowChange change : changes.reversed()) {
      if (change.kind() == RowChange.Kind.TRUNCATE) {
        return Evidence.UNKNOWN;
      } else if (change.kind() != RowChange.Kind.DELETE && hasItsKey(change.after())) {
        return fails(change.after()) ? Evidence.FAILS_CONDITIONS : Evidence.UNKNOWN;
      } else if (hasItsKey(change.before())) {
        return Evidence.FAILS_CONDITIONS;
      }
    }
    return Evidence.UNTOUCHED;
  }

  /** Two texts may have one number, so another row could pass for it. */
  private boolean knowsItsKey() {
    return !table.key().isEmpty()
        && !table.defersUniqueKeys()
        && table.key().stream()
            .allMatch(
                it ->
                    Family.of(it).orElse(Family.TEXT) != Family.TEXT
                        && selection.onlyValue(it, call) != ValueNumbers.UNKNOWN);
  }

  private boolean hasItsKey(Map<String, @Nullable String> row) {
    return table.key().stream()
        .allMatch(it -> selection.onlyValue(it, call) == ValueNumbers.ofCell(it, row));
  }

  /** Equal values have equal numbers. */
  private boolean fails(Map<String, @Nullable String> row) {
    for (Column column : selection.columns().keySet()) {
      long wanted =
          KeyValues.canPlace(column) ? selection.onlyValue(column, call) : ValueNumbers.UNKNOWN;
      long stored = ValueNumbers.ofCell(column, row);
      if (wanted != ValueNumbers.UNKNOWN && stored != ValueNumbers.UNKNOWN && wanted != stored) {
        return true;
      }
    }
    return false;
  }
}
