package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.postgres.rows.Edit;
import reprise.postgres.rows.RowChange;
import reprise.postgres.rows.RowKeys;
import reprise.postgres.rows.Versions;

/** Works out how a replay compares a statement's writes with production's, and replaces them. */
public final class Mends {
  private static final int MAX_CHARACTERS = 1 << 20;

  /** {@code tables} are the qualified names of all that it may write, without their heirs. */
  public record Mend(List<String> tables, List<Edit> edits) {}

  private final Schema schema;
  private final RowKeys keys;
  private final RowObjects objects;

  public Mends(Schema schema, RowKeys keys) {
    this.schema = schema;
    this.keys = keys;
    objects = new RowObjects(schema, keys);
  }

  /** Whether rolling a statement back loses nothing but its rows and their locks. */
  public static boolean canUndo(Effects effects) {
    return !(effects.opaque
        || effects.exclusive
        || effects.changesSession
        || effects.defersCode
        || effects.usesAdvisoryLocks());
  }

  /**
   * Empty unless production's changes can take the place of the statement's, and all that it wrote
   * beyond the {@code doubted} cells can be compared first.
   */
  public Optional<Mend> of(
      Footprint footprint, List<RowChange> changes, List<Footprint.Cells> doubted) {
    Map<Table, Long> written = masks(footprint.changes);
    if (!written.keySet().stream().allMatch(this::isDecoded)
        || !objects.obstacle(changes).isEmpty()
        || !changes.stream().allMatch(it -> written.containsKey(objects.table(it)))
        || changes.stream().mapToLong(RowChange::size).sum() > MAX_CHARACTERS) {
      return Optional.empty();
    }
    List<Edit> edits = edits(changes, written, masks(doubted));
    List<String> roots =
        written.keySet().stream()
            .flatMap(table -> table.parts.stream())
            .filter(part -> part.ancestors().isEmpty())
            .map(Catalog.Relation::qualified)
            .distinct()
            .toList();
    return edits.stream().allMatch(Edit::canBeCompared)
        ? Optional.of(new Mend(roots, edits))
        : Optional.empty();
  }

  private List<Edit> edits(
      List<RowChange> changes, Map<Table, Long> written, Map<Table, Long> doubted) {
    var edits = new ArrayList<Edit>();
    var latest = new HashMap<Versions.Row, Integer>();
    for (RowChange change : changes) {
      Table table = objects.table(change);
      boolean unique = keys.isUnique(change.table());
      var row = new LinkedHashMap<String, @Nullable String>();
      Integer earlier =
          unique ? latest.remove(new Versions.Row(change.table(), keys.before(change))) : null;
      if (earlier != null) {
        edits.set(earlier, edits.get(earlier).superseded());
        row.putAll(change.kind() == RowChange.Kind.UPDATE ? edits.get(earlier).row() : Map.of());
      }
      row.putAll(change.after());
      if (change.kind() == RowChange.Kind.UPDATE) {
        row.keySet().removeIf(column -> !isIn(written, table, column));
      }
      Map<String, @Nullable String> left = unique ? keys.after(change) : row;
      latest.put(new Versions.Row(change.table(), left), edits.size());
      List<String> open = row.keySet().stream().filter(it -> isIn(doubted, table, it)).toList();
      var check = new Edit.Check(earlier == null, left, !doubted.containsKey(table), open);
      edits.add(Edit.of(change, keys, row, check));
    }
    return edits;
  }

  /** A column that the catalogs lack may be any. */
  private static boolean isIn(Map<Table, Long> masks, Table table, String column) {
    return (masks.getOrDefault(table, 0L) & table.maskOrAll(List.of(column))) != 0;
  }

  private Map<Table, Long> masks(List<Footprint.Cells> cells) {
    var masks = new LinkedHashMap<Table, Long>();
    cells.forEach(
        it -> masks.merge(schema.table(it.rows().table()), it.columns(), (a, b) -> a | b));
    return masks;
  }

  private boolean isDecoded(Table table) {
    return !table.parts.isEmpty()
        && !table.hasKind(Catalog.Relation.TEMPORARY)
        && table.parts.stream()
            .allMatch(it -> it.kind().matches("[pv]") || keys.tables().containsKey(it.qualified()));
  }
}
