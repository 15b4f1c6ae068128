package reprise.postgres.analysis.walk;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.model.Reloadable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Signatures;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.window.TemporaryVersions;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Parser;
import reprise.postgres.sql.text.Tokens;
import reprise.runtime.Caches;
import reprise.sqltext.SqlShape;

/**
 * A catalog, indexed by the names that statements use, and the effects of statements under it.
 * Several threads may use it at once, except while a {@link WindowSchema} changes it.
 */
public final class Schema implements Reloadable {
  /** Roughly the bytes that cached effects may take. */
  private static final long MAX_CACHED = 128 << 20;

  /** A row of no named type, and an array of those. */
  private static final Set<Long> RECORDS = Set.of(2249L, 2287L);

  public final Set<String> volatileBuiltins;
  public Signatures signatures;
  private Catalog catalog;
  public final Map<String, Table> tables;

  /** Tables are compared by identity, so a name that the catalog lacks must keep its own. */
  private final Cache<String, Table> unlisted;

  Map<String, List<Catalog.Routine>> routines;

  /** Every version of the {@link TemporaryVersions}, which the catalog lacks. */
  Map<String, List<Catalog.Routine>> temporaryRoutines;

  /** The versions of some of those that one session has. */
  private final Map<String, List<Catalog.Routine>> sessionRoutines;

  Map<String, List<Catalog.Sequence>> sequences;
  public List<Catalog.Index> approximateIndexes;
  private Map<String, List<Catalog.RoutineTypes>> routineTypes;
  private transient Cache<String, Effects> cache = newCache();

  /** Those of a capture's most common statements, in that order. */
  public transient List<Effects> common = List.of();

  /** The trees of the catalog's code. */
  private transient Map<Object, Code> parsed;

  /** The texts of the capture's definitions whose effects the catalog shows. */
  private Set<String> learned;

  public final Parser parser;
  private boolean changesOnlyPartitions;
  private Catalog atStart;

  public Schema(Catalog catalog) {
    this(catalog, catalog, catalog, Set.of(), Map.of());
  }

  private Schema(Schema shared, Map<String, List<Catalog.Routine>> sessionRoutines) {
    this.sessionRoutines = sessionRoutines;
    catalog = shared.catalog;
    atStart = shared.atStart;
    learned = shared.learned;
    parser = shared.parser;
    volatileBuiltins = shared.volatileBuiltins;
    signatures = shared.signatures;
    tables = shared.tables;
    unlisted = shared.unlisted;
    routines = shared.routines;
    temporaryRoutines = shared.temporaryRoutines;
    sequences = shared.sequences;
    approximateIndexes = shared.approximateIndexes;
    routineTypes = shared.routineTypes;
    parsed = shared.parsed;
  }

  /** The arguments after {@code start} are as for {@link #define}. */
  Schema(
      Catalog start,
      Catalog latest,
      Catalog all,
      Set<String> learned,
      Map<String, List<Catalog.Routine>> temporaryRoutines) {
    sessionRoutines = Map.of();
    tables = new LinkedHashMap<>();
    unlisted = Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
    parsed = new ConcurrentHashMap<>();
    atStart = start;
    parser = start.parser();
    volatileBuiltins = Set.copyOf(start.volatileBuiltins());
    define(latest, all, learned, temporaryRoutines);
  }

  /**
   * Replaces all definitions. A name keeps its {@link Table}, unless it joins or leaves a tree.
   *
   * @param catalog all that the database has had, from its start to the {@code latest} catalog
   */
  void define(
      Catalog latest,
      Catalog catalog,
      Set<String> learned,
      Map<String, List<Catalog.Routine>> temporaryRoutines) {
    this.catalog = catalog;
    this.learned = learned;
    this.temporaryRoutines = temporaryRoutines;
    changesOnlyPartitions = atStart.withoutPartitions().equals(latest.withoutPartitions());
    cache.invalidateAll();
    for (Table table : new LinkedHashSet<>(tables.values())) {
      table.undefine();
      unlisted.put(table.name, table);
    }
    List<Table> earlier = List.copyOf(tables.values());
    tables.clear();
    signatures = new Signatures(catalog);
    routines = catalog.routines().stream().collect(Collectors.groupingBy(Catalog.Routine::name));
    approximateIndexes =
        catalog.indexes().stream().filter(it -> !it.approximateOperators().isEmpty()).toList();
    routineTypes =
        catalog.routineTypes().stream().collect(Collectors.groupingBy(Catalog.RoutineTypes::name));
    var versions = new LinkedHashMap<List<Object>, Catalog.Sequence>();
    for (Catalog.Sequence it : catalog.sequences()) {
      versions.merge(List.of(it.oid(), it.qualified()), it, (first, _) -> first.uncountable());
    }
    sequences = versions.values().stream().collect(Collectors.groupingBy(Catalog.Sequence::name));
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
      Table table = tables.computeIfAbsent(rootOf(relation.name(), roots), this::unlisted);
      table.add(relation);
      tables.put(relation.name(), table);
    }
    Set<Long> scalars =
        catalog.types().stream()
            .filter(Catalog.Type::scalar)
            .map(Catalog.Type::oid)
            .collect(Collectors.toSet());
    for (Table child : new LinkedHashSet<>(tables.values())) {
      child.complete(type -> type >= Catalog.FIRST_USER_OID && !scalars.contains(type));
      for (Catalog.ForeignKey key : child.all(Catalog.Relation::foreignKeys)) {
        tables
            .computeIfAbsent(key.parent(), this::unlisted)
            .children
            .add(new Table.Child(child, key));
      }
    }
    earlier.forEach(it -> tables.putIfAbsent(it.name, it));
  }

  /** That of a capture, from its catalogs at both ends and the texts of its statements. */
  public static Schema during(Catalog start, Catalog end, Stream<String> statements) {
    var window = new WindowSchema(start);
    window.take(end, statements);
    window.chooseBusyColumns(Long.MIN_VALUE);
    return window.schema();
  }

  @Override
  public void reloaded() {
    cache = newCache();
    common = List.of();
    parsed = new ConcurrentHashMap<>();
  }

  private static Cache<String, Effects> newCache() {
    return Caches.ofWeight(MAX_CACHED, shape -> 4096 + 16 * Math.min(shape.length(), 1 << 22));
  }

  /** For one statement of a session that has these temporary routines. */
  Schema inSession(Map<String, List<Catalog.Routine>> own) {
    return new Schema(this, own);
  }

  public Catalog catalog() {
    return catalog;
  }

  /** That of its capture's start, for which a replay is prepared. */
  public Catalog atStart() {
    return atStart;
  }

  public Effects effects(String text) {
    return effects(text, false);
  }

  /** {@code foreign} is true if the client's text was not UTF-8. */
  public Effects effects(String text, boolean foreign) {
    String shape = SqlShape.key(text);
    String key = foreign ? "\0" + shape : shape;
    // An analysis asks for other effects, which a cache's loader may not.
    Effects effects = cache.getIfPresent(key);
    if (effects == null) {
      effects = DeepStack.call(() -> new Analysis(this).of(shape, foreign));
      cache.put(key, effects);
    }
    return effects;
  }

  /** A name that the catalog lacks, as of a temporary table, is an object with no key. */
  public Table table(String name) {
    Table known = tables.get(name);
    return known != null ? known : unlisted(name);
  }

  private Table unlisted(String name) {
    return unlisted.get(name, Table::new);
  }

  /**
   * Whether an expression makes up a value, other than from a sequence or the transaction's clock.
   */
  public boolean isVolatile(String expression) {
    return !expression.isEmpty() && effects("SELECT " + expression).onlyMakesUpAValue();
  }

  /** Whether an expression runs code that a restore cuts off. */
  public boolean isCutOff(String expression) {
    return effects("SELECT " + expression).doubts.contains(Doubt.REMOTE);
  }

  public Hints hints() {
    return new HintFinder(this).hints();
  }

  /** Whether a type's binary form holds OIDs, which a restore changes. */
  public boolean showsTypeIds(int type) {
    long oid = Integer.toUnsignedLong(type);
    return RECORDS.contains(oid)
        || ValueType.of(oid).is(ValueType.Trait.OBJECT_ID)
        || (oid >= Catalog.FIRST_USER_OID
            && catalog.types().stream().noneMatch(own -> own.oid() == oid && own.scalar()));
  }

  /** Whether a comparison may be the database's own, which can call any values equal. */
  public boolean hasOwnComparisons() {
    return Stream.of("=", "<", "<=", ">", ">=").anyMatch(routines::containsKey);
  }

  /** Whether a plan may sort a level's rows for one aggregate, and so for all of them. */
  public boolean presortsAggregates() {
    return Objects.requireNonNullElse(catalog.majorVersion(), 0) >= 16;
  }

  /**
   * Whether its capture's two ends have the same routines, and the same relations but for
   * partitions.
   */
  public boolean changesOnlyPartitions() {
    return changesOnlyPartitions;
  }

  /** Whether a name may be that of a table which neither end has, such as a temporary one. */
  public boolean mayBeTransient(String name) {
    Table table = tables.get(name);
    return table == null
        ? !name.startsWith("#") && !name.equals(Table.LARGE_OBJECTS)
        : table.hasKind(Catalog.Relation.TEMPORARY) || table.parts.isEmpty();
  }

  public boolean hasTable(String name) {
    return tables.containsKey(name);
  }

  public Effects effectsWithoutDefinitions(String text, boolean foreign) {
    var analysis = new Analysis(this);
    analysis.followsDefinitions = false;
    return DeepStack.call(() -> analysis.of(text, foreign));
  }

  public Effects effectsWithoutAfterTriggers(
      String text, boolean foreign, boolean followsDefinitions) {
    var analysis = new Analysis(this);
    analysis.followsDefinitions = followsDefinitions;
    analysis.writes.followsAfterTriggers = false;
    return DeepStack.call(() -> analysis.of(text, foreign));
  }

  public Code code(Catalog.Routine routine) {
    return sessionRoutines.containsKey(routine.name())
        ? routine.parse(parser)
        : parsed.computeIfAbsent(routine, _ -> routine.parse(parser));
  }

  /** The tree of a view's query, or of policies, checks or conditions. */
  public Code sql(String text) {
    return parsed.computeIfAbsent(text, _ -> parser.sql(text));
  }

  public boolean knows(Command.Definition definition) {
    return learned.contains(SqlShape.key(definition.words().text()));
  }

  public boolean isAggregate(String name) {
    return Choices.isAggregate(name)
        || routines(name).stream().anyMatch(Catalog.Routine::isAggregate);
  }

  public List<Catalog.Routine> routines(String name) {
    List<Catalog.Routine> lasting = routines.getOrDefault(name, List.of());
    List<Catalog.Routine> temporary =
        sessionRoutines.getOrDefault(name, temporaryRoutines.getOrDefault(name, List.of()));
    return temporary.isEmpty()
        ? lasting
        : Stream.concat(lasting.stream(), temporary.stream()).toList();
  }

  /** Whether a routine of that name is declared to return a set. */
  public boolean returnsSet(String name) {
    return routineTypes.getOrDefault(name, List.of()).stream()
        .anyMatch(Catalog.RoutineTypes::returnsSet);
  }

  /** The {@link Catalog.RoutineTypes#floats} of all routines of that name. */
  public List<String> floatParameters(String name) {
    return routineTypes.getOrDefault(name, List.of()).stream()
        .flatMap(it -> it.floats().stream())
        .toList();
  }

  /** Likewise, their {@link Catalog.RoutineTypes#decimals}. */
  public List<String> decimalParameters(String name) {
    return routineTypes.getOrDefault(name, List.of()).stream()
        .flatMap(it -> it.decimals().stream())
        .toList();
  }

  /** Whether one of the database's own types that hold other values has the name. */
  public boolean isComposite(String type) {
    return catalog.types().stream()
        .anyMatch(it -> !it.scalar() && Tokens.of(it.qualified()).lastName().equals(type));
  }

  /** Whether some table has the routine among its {@link Catalog.TableCode}. */
  public boolean isTableCode(String routine) {
    return catalog.tableCode().stream().anyMatch(it -> it.routine().equals(routine));
  }

  public List<Catalog.Sequence> sequences(String name) {
    return sequences.getOrDefault(name, List.of());
  }

  private static String rootOf(String name, Map<String, String> roots) {
    String parent = roots.get(name);
    return parent == null ? name : rootOf(parent, roots);
  }
}
