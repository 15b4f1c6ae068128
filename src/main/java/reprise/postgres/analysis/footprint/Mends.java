package reprise.postgres.analysis.footprint;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.nondeterminism.Nondeterminism;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.changes.logical.RowKeys;
import reprise.runtime.Caches;

/** Works out how a replay compares a statement's writes with production's, and replaces them. */
public final class Mends {

  private static final int MAX_TRACED = 20_000;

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

  private record Shape(List<Table> written, List<ChangeOutline.Kind> kinds) {}

  private final Cache<Causes, Open> traced = Caches.ofSize(MAX_TRACED);

  /** The tables of each shape's {@link Mend}, or none if it cannot have one. */
  private final Cache<Shape, Optional<List<String>>> roots = Caches.ofSize(MAX_TRACED);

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
      Map<Table, Long> all = ChangeOutline.masks(schema, footprint.changes);
      all.replaceAll((_, _) -> Table.ALL);
      return new Open(all);
    }
    if (footprint.changes.isEmpty()) {
      return new Open(Map.of());
    }
    return traced.get(
        new Causes(
            footprint.effects,
            Set.copyOf(doubts),
            ChangeOutline.masks(schema, footprint.values.unknown)),
        it -> new Open(Nondeterminism.of(schema, it.effects, it.doubts, it.unknown)));
  }

  /** Empty unless production's changes can be compared with the statement's, and replace them. */
  public Optional<Mend> of(Footprint footprint, ChangeOutline outline, Open open) {
    var edits = new CheckedEdits(objects, keys, footprint.effects, outline.written());
    return roots
        .get(new Shape(List.copyOf(outline.written().keySet()), outline.kinds()), this::rootsOf)
        .flatMap(
            tables ->
                edits
                    .widen(outline.kinds(), open.columns)
                    .map(wider -> new Mend(tables, edits, footprint, wider)));
  }

  private Optional<List<String>> rootsOf(Shape shape) {
    List<Table> written = shape.written;
    if (!written.stream().allMatch(it -> it.isDecoded(keys))
        || !shape.kinds.stream()
            .allMatch(
                it ->
                    objects.obstacle(it.table(), it.kind()).isEmpty()
                        && written.contains(objects.table(it.table())))) {
      return Optional.empty();
    }
    return Optional.of(
        written.stream()
            .flatMap(table -> table.parts.stream())
            .filter(part -> part.ancestors().isEmpty())
            .map(Catalog.Relation::qualified)
            .distinct()
            .toList());
  }
}
