package reprise.postgres.analysis.footprint;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.nondeterminism.Nondeterminism;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.runtime.Caches;

/** Works out how a replay compares a statement's writes with production's, and replaces them. */
public final class Mends {
  private static final int MAX_CHARACTERS = 1 << 20;
  private static final int MAX_TRACED = 20_000;

  /** {@code tables} are the qualified names of all that it may write, without their heirs. */
  public record Mend(List<String> tables, List<Edit> edits) {}

  /**
   * The columns in each table that a statement writes nondeterministically, as {@link
   * Nondeterminism} has them.
   */
  public record Open(Map<Table, Long> columns) {
    /** Whether a replay must write the same rows. */
    public boolean isSteady() {
      return columns.keySet().stream().allMatch(it -> CheckedEdits.isSteady(it, columns));
    }
  }

  private record Causes(Effects effects, Set<Doubt> doubts, Map<Table, Long> unknown) {}

  private final Cache<Causes, Open> traced = Caches.ofSize(MAX_TRACED);
  private final Schema schema;
  private final RowKeys keys;
  private final RowObjects objects;

  public Mends(Schema schema, RowKeys keys) {
    this.schema = schema;
    this.keys = keys;
    objects = new RowObjects(schema, keys);
  }

  /** Whether rolling a statement back loses nothing but its rows and its locks. */
  public static boolean canUndo(Effects effects) {
    return !(effects.code.opaque
        || effects.locking.exclusive
        || effects.session.changes
        || effects.code.runsAtCommit
        || effects.largeObjects.hasEffect());
  }

  public Open open(Footprint footprint, Set<Doubt> doubts) {
    if (!doubts.isEmpty()
        && (footprint.argumentsInDoubt || !Nondeterminism.TRACEABLE.containsAll(doubts))) {
      Map<Table, Long> all = masks(footprint.changes);
      all.replaceAll((_, _) -> Table.ALL);
      return new Open(all);
    }
    if (footprint.changes.isEmpty()) {
      return new Open(Map.of());
    }
    return traced.get(
        new Causes(footprint.effects, Set.copyOf(doubts), masks(footprint.values.unknown)),
        it -> new Open(Nondeterminism.of(schema, it.effects, it.doubts, it.unknown)));
  }

  /** Empty unless production's changes can be compared with the statement's, and replace them. */
  public Optional<Mend> of(Footprint footprint, List<RowChange> changes, Open open) {
    Map<Table, Long> written = masks(footprint.changes);
    if (!written.keySet().stream().allMatch(it -> it.isDecoded(keys))
        || objects.obstacle(changes).isPresent()
        || !changes.stream().allMatch(it -> written.containsKey(objects.table(it)))
        || changes.stream().mapToLong(RowChange::size).sum() > MAX_CHARACTERS) {
      return Optional.empty();
    }
    List<String> roots =
        written.keySet().stream()
            .flatMap(table -> table.parts.stream())
            .filter(part -> part.ancestors().isEmpty())
            .map(Catalog.Relation::qualified)
            .distinct()
            .toList();
    return new CheckedEdits(objects, keys, footprint.effects, written)
        .of(changes, open.columns)
        .map(edits -> new Mend(roots, edits));
  }

  private Map<Table, Long> masks(List<Cells> cells) {
    var masks = new LinkedHashMap<Table, Long>();
    cells.forEach(
        it -> masks.merge(schema.table(it.rows().table()), it.columns(), (a, b) -> a | b));
    return masks;
  }
}
