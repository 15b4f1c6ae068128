package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import reprise.model.Touch;
import reprise.postgres.text.Tokens;

/**
 * One object for all the relations that share a name or a partition tree. Merging relations only
 * adds edges, and makes a session's search path irrelevant.
 *
 * <p>A set of its columns is a 64-bit mask, in which {@link #EXISTENCE} stands for which rows there
 * are.
 */
public final class Table {
  public static final long EXISTENCE = Long.MIN_VALUE;

  /** Stands for the keys that are taken, as far as they can make an insert fail. */
  static final long COLLISIONS = 1L << 62;

  public static final long ALL = -1;

  /** What comes before the name of a materialized view in digests. */
  public static final String MATERIALIZED = "materialized view ";

  static final Set<Long> FLOATS = Set.of(700L, 701L);

  /** A foreign key from another table to this one. */
  record Child(Table table, Catalog.ForeignKey key) {}

  final String name;
  final List<Catalog.Relation> parts = new ArrayList<>();
  final List<Child> children = new ArrayList<>();
  private final Map<String, Long> bits = new HashMap<>();
  private List<Catalog.Column> key = List.of();
  private long uniqueMask;
  private long checkMask;

  Table(String name) {
    this.name = name;
  }

  void add(Catalog.Relation relation) {
    parts.add(relation);
    relation.columns().forEach(column -> bits.putIfAbsent(column.name(), 1L << (bits.size() % 62)));
    key =
        root().stream()
            .flatMap(root -> root.key().stream().flatMap(name -> column(root, name).stream()))
            .toList();
    key = key.isEmpty() || !KeyValues.canPlace(key.getFirst()) ? List.of() : key;
    uniqueMask |= mentioned(Tokens.of(String.join(" ", relation.uniques())));
    checkMask |= mentioned(Tokens.of(relation.checks()));
  }

  public String name() {
    return name;
  }

  /** Its names in digests. */
  public List<String> qualifiedNames() {
    return parts.stream()
        .map(part -> (part.kind().equals("m") ? MATERIALIZED : "") + part.qualified())
        .distinct()
        .toList();
  }

  /** The one relation that has this name, if rows can be told apart by its definition. */
  Optional<Catalog.Relation> root() {
    List<Catalog.Relation> roots = parts.stream().filter(p -> p.ancestors().isEmpty()).toList();
    return roots.size() == 1 ? Optional.of(roots.getFirst()) : Optional.empty();
  }

  /** The primary key's columns, or none if its rows are not objects of their own. */
  List<Catalog.Column> key() {
    return key;
  }

  /** The columns of its primary key, and of each unique index that is just a list of columns. */
  List<List<String>> uniqueKeys() {
    var keys = new ArrayList<List<String>>();
    root()
        .ifPresent(
            root -> {
              keys.add(root.key());
              for (String definition : root.uniques()) {
                Tokens index = Tokens.of(definition);
                if (index.is(0, "using", "btree", "(") && !index.has("where")) {
                  keys.add(index.inside(2).split(",").stream().map(Tokens::canonical).toList());
                }
              }
            });
    keys.removeIf(List::isEmpty);
    return keys;
  }

  boolean hasPrimaryKey() {
    return parts.stream().anyMatch(part -> !part.key().isEmpty());
  }

  /** Whether it is at either end of a foreign key. */
  boolean isLinked() {
    return !children.isEmpty() || parts.stream().anyMatch(part -> !part.foreignKeys().isEmpty());
  }

  /** Whether a CHECK or a partition's bounds may turn a value of the column away. */
  boolean mayReject(String column) {
    return parts.stream().anyMatch(part -> part.kind().equals("p"))
        || (checkMask & mask(List.of(column))) != 0;
  }

  /** The columns that share a CHECK or a unique index with others that a write may change. */
  long checkedWith(long changes) {
    return ((changes & checkMask) == 0 ? 0 : checkMask)
        | ((changes & uniqueMask) == 0 ? 0 : uniqueMask);
  }

  /** The columns under a key, a CHECK or a foreign key. */
  long constrainedMask() {
    return keyMask()
        | uniqueMask
        | checkMask
        | mask(
            all(Catalog.Relation::foreignKeys).stream()
                .flatMap(it -> it.columns().stream())
                .toList());
  }

  boolean hasColumn(String column) {
    return bits.containsKey(column);
  }

  <T> List<T> all(Function<Catalog.Relation, List<T>> items) {
    return parts.stream().flatMap(part -> items.apply(part).stream()).distinct().toList();
  }

  long mask(Collection<String> columns) {
    return columns.stream().mapToLong(c -> bits.getOrDefault(c, 0L)).reduce(0, (a, b) -> a | b);
  }

  /** The columns that the tokens name. All, for a table that the catalog does not know. */
  long mentioned(Tokens sql) {
    long mask = parts.isEmpty() ? ALL : 0;
    for (int i = 0; i < sql.size(); i++) {
      mask |= bits.getOrDefault(sql.name(i), 0L);
    }
    return mask;
  }

  long keyMask() {
    return mask(all(Catalog.Relation::key));
  }

  public long uniqueMask() {
    return uniqueMask;
  }

  /** The lock that stands for all values under its unique indexes, the primary key's aside. */
  Touch uniqueValues() {
    return Touch.wholeTable(Touch.Mode.AMEND, name + "#unique values");
  }

  long maskWhere(Predicate<Catalog.Column> test) {
    return mask(
        all(Catalog.Relation::columns).stream().filter(test).map(Catalog.Column::name).toList());
  }

  /** Whether equal values of any of these columns may look different. */
  boolean isLoose(long columns) {
    return (columns & maskWhere(column -> !column.deterministic())) != 0;
  }

  static boolean hasFloat(List<Integer> types) {
    return types.stream().anyMatch(type -> FLOATS.contains((long) type));
  }

  long floatMask() {
    return maskWhere(column -> FLOATS.contains(column.type()));
  }

  private static Optional<Catalog.Column> column(Catalog.Relation relation, String name) {
    return relation.columns().stream().filter(column -> column.name().equals(name)).findFirst();
  }
}
