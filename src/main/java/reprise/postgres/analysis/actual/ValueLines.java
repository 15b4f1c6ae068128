package reprise.postgres.analysis.actual;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog.Column;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyLayout;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.tables.Selection;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.TracedTable.ValueLine;

/**
 * Chooses a table's {@link ValueLine}s from the capture's common statements. Any choice orders
 * correctly, and each line costs the table's writes a touch.
 */
final class ValueLines {
  private static final int MAX_LINES = 12;

  /** With those that earlier statements made it choose. */
  private static final int MAX_KEPT = 2 * MAX_LINES;

  private record Wish(List<Column> columns, long mask, boolean isOrdered) {}

  private final Table table;
  private final Set<Wish> wishes = new LinkedHashSet<>();

  /** The columns that each update changes. */
  private final Set<Long> updates = new LinkedHashSet<>();

  /** Those by which the most common statement that skips locked rows tells its queue. */
  private List<Column> ofQueues = List.of();

  ValueLines(Table table) {
    this.table = table;
  }

  /** Takes the most common first. */
  void note(Effects effects, Effects.Access access, Selection selection) {
    if (access.mode() == Effects.Mode.UPDATE) {
      updates.add(access.changes());
    }
    Map<Column, Selection.Choice> columns = selection.columns();
    List<Column> all = List.copyOf(columns.keySet());
    List<Column> given =
        all.stream()
            .filter(it -> !Objects.requireNonNull(columns.get(it)).has(Selection.LookedUp.class))
            .toList();
    if (ofQueues.isEmpty()
        && access.mode() == Effects.Mode.LOCK
        && effects.locking.skipping.contains(table)
        && hasExactKey()) {
      ofQueues =
          all.stream()
              .filter(it -> KeyValues.canPlace(it) && !table.key().contains(it))
              .filter(it -> Objects.requireNonNull(columns.get(it)).isGiven())
              .toList();
    }
    // A look-up may find too many values.
    for (List<Column> some : List.of(given, all)) {
      if (!isServedByKey(some)) {
        long own = table.mask(some.stream().map(Column::name).toList());
        wishes.add(new Wish(some, Search.decisive(effects, access) | own, false));
      }
    }
    for (Column column : columns.isEmpty() ? selection.ranges().keySet() : Set.<Column>of()) {
      if (!isServedByKey(List.of(column))) {
        wishes.add(
            new Wish(List.of(column), Search.decisive(effects, access) | table.bit(column), true));
      }
    }
  }

  /** Adds those that it lacks, and returns whether there were any. */
  boolean addTo(List<ValueLine> lines, long since) {
    int known = lines.size();
    for (Wish wish : wishes.stream().map(this::widened).distinct().limit(MAX_LINES).toList()) {
      // An old value that is not known leaves those before it on the line.
      List<Column> columns =
          wish.columns.stream().sorted(Comparator.comparing(this::isUpdated)).toList();
      List<Long> masks =
          lines.stream()
              .filter(
                  it -> it.layout().columns().equals(columns) && it.isOrdered() == wish.isOrdered)
              .filter(it -> !it.ofQueues())
              .map(ValueLine::mask)
              .toList();
      if (masks.contains(wish.mask) || lines.size() >= MAX_KEPT) {
        continue;
      }
      int alike = masks.size();
      String name =
          "%s#%s %s%s"
              .formatted(
                  table.name,
                  wish.isOrdered ? "in order of" : "by",
                  String.join(", ", columns.stream().map(Column::name).toList()),
                  alike == 0 ? "" : " (" + (alike + 1) + ")");
      lines.add(
          new ValueLine(name, new KeyLayout(columns), wish.mask, since, wish.isOrdered, false));
    }
    if (!ofQueues.isEmpty() && table.lineOfQueues() == null) {
      var layout =
          new KeyLayout(ofQueues.stream().sorted(Comparator.comparing(this::isUpdated)).toList());
      lines.add(new ValueLine(table.name + "#queues", layout, Table.ALL, since, false, true));
    }
    lines.sort(
        Comparator.<ValueLine>comparingInt(it -> -it.layout().columns().size())
            .thenComparingInt(it -> Long.bitCount(it.mask())));
    return lines.size() > known;
  }

  /** Whether no two rows share a place on the table's line. */
  private boolean hasExactKey() {
    return table.key().size() == 1
        && KeyValues.Family.of(table.key().getFirst())
            .filter(it -> it != KeyValues.Family.TEXT)
            .isPresent();
  }

  private boolean isServedByKey(List<Column> columns) {
    List<Column> key = table.placedKey();
    long leading = key.stream().takeWhile(columns::contains).count();
    return leading == columns.size() || (leading > 0 && leading == key.size());
  }

  /** Reads that pass the same updates share a line. */
  private Wish widened(Wish wish) {
    long passed = updates.stream().filter(it -> (it & wish.mask) == 0).reduce(0L, (a, b) -> a | b);
    return new Wish(wish.columns, ~passed, wish.isOrdered);
  }

  private boolean isUpdated(Column column) {
    return updates.stream().anyMatch(it -> (it & table.bit(column)) != 0);
  }
}
