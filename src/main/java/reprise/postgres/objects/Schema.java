package reprise.postgres.objects;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Tokens;

/**
 * A catalog, indexed by the names that statements use, and the effects of statements under it.
 * Several threads may use it at once.
 */
public final class Schema {
  private static final int MAX_CACHED = 20_000;
  private static final long RECORD = 2249;

  final Set<String> volatileBuiltins;
  private final Catalog catalog;
  final Map<String, Table> tables = new LinkedHashMap<>();
  final Map<String, List<Catalog.Routine>> routines;
  final Map<String, List<Catalog.Sequence>> sequences;
  private final Map<String, Effects> cache = new ConcurrentHashMap<>();

  public Schema(Catalog catalog) {
    this.catalog = catalog;
    volatileBuiltins = Set.copyOf(catalog.volatileBuiltins());
    routines = catalog.routines().stream().collect(Collectors.groupingBy(Catalog.Routine::name));
    sequences = catalog.sequences().stream().collect(Collectors.groupingBy(Catalog.Sequence::name));
    var roots = new HashMap<String, String>();
    for (Catalog.Relation relation : catalog.relations()) {
      for (String ancestor : relation.ancestors()) {
        String own = rootOf(relation.name(), roots);
        if (!own.equals(rootOf(ancestor, roots))) {
          roots.put(own, rootOf(ancestor, roots));
        }
      }
    }
    for (Catalog.Relation relation : catalog.relations()) {
      Table table = tables.computeIfAbsent(rootOf(relation.name(), roots), Table::new);
      table.add(relation);
      tables.put(relation.name(), table);
    }
    for (Table child : new LinkedHashSet<>(tables.values())) {
      for (Catalog.ForeignKey key : child.all(Catalog.Relation::foreignKeys)) {
        table(key.parent()).children.add(new Table.Child(child, key));
      }
    }
  }

  public Catalog catalog() {
    return catalog;
  }

  public Effects effects(String text) {
    return effects(text, false);
  }

  /** {@code foreign} is true if the client's text was not UTF-8. */
  public Effects effects(String text, boolean foreign) {
    String key = foreign ? "\0" + text : text;
    Effects effects = cache.get(key);
    if (effects == null) {
      effects = new Analysis(this).of(Tokens.of(text), foreign);
      if (cache.size() > MAX_CACHED) {
        cache.clear();
      }
      cache.put(key, effects);
    }
    return effects;
  }

  /** A name that the catalog lacks, as of a temporary table, is an object with no key. */
  public Table table(String name) {
    Table known = tables.get(name);
    return known != null ? known : new Table(name);
  }

  /**
   * Whether an expression makes up a value, other than from a sequence or the transaction's clock.
   */
  public boolean isVolatile(String expression) {
    return effects("SELECT " + expression).onlyMakesUpAValue();
  }

  /** Whether an expression runs code that a restore cuts off. */
  public boolean isCutOff(String expression) {
    return effects("SELECT " + expression).doubts.contains(Doubt.REMOTE);
  }

  public Hints hints() {
    return new HintFinder(this).hints();
  }

  /** Whether a type's binary form holds OIDs, which a restore changes. */
  boolean showsTypeIds(int type) {
    long oid = Integer.toUnsignedLong(type);
    return oid == RECORD
        || (oid >= Catalog.FIRST_USER_OID
            && catalog.types().stream().noneMatch(own -> own.oid() == oid && own.scalar()));
  }

  boolean hasTable(String name) {
    return tables.containsKey(name);
  }

  boolean hasColumn(String name) {
    return tables.values().stream().anyMatch(table -> table.hasColumn(name));
  }

  List<Catalog.Routine> routines(String name) {
    return routines.getOrDefault(name, List.of());
  }

  List<Catalog.Sequence> sequences(String name) {
    return sequences.getOrDefault(name, List.of());
  }

  private static String rootOf(String name, Map<String, String> roots) {
    String parent = roots.get(name);
    return parent == null ? name : rootOf(parent, roots);
  }
}
