package reprise.postgres.objects;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.raw.Hints;
import reprise.postgres.server.Database;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Tokens;

/**
 * A catalog, indexed by the names that statements use, and the effects of statements under it.
 * Several threads may use it at once.
 */
public final class Schema {
  private static final int MAX_CACHED = 20_000;
  private static final long RECORD = 2249;
  private static final Pattern READ_SETTING =
      Pattern.compile("(?i)current_setting\\s*\\(\\s*'(\\w+\\.[\\w.]+)'");

  final Set<String> volatileBuiltins;
  private final Catalog catalog;
  private final Map<String, Table> tables = new LinkedHashMap<>();
  private final Map<String, List<Catalog.Routine>> routines;
  private final Map<String, List<Catalog.Sequence>> sequences;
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
    var drawn = new TreeMap<String, List<Long>>();
    var peeking = new TreeSet<String>();
    var outgoing = new TreeSet<String>();
    BiConsumer<String, String> notePeeks =
        (name, sql) -> {
          if (effects(sql).peeksAtSequences) {
            peeking.add(name);
          }
        };
    BiConsumer<String, String> noteDraws =
        (name, sql) ->
            drawn.merge(
                name,
                effects(sql).generated.stream()
                    .flatMap(value -> sequences(value.sequence()).stream())
                    .filter(sequence -> !sequence.cached())
                    .map(Catalog.Sequence::oid)
                    .toList(),
                (first, more) -> Stream.concat(first.stream(), more.stream()).distinct().toList());
    BiConsumer<String, String> note = noteDraws.andThen(notePeeks);
    for (String name : tables.keySet()) {
      note.accept(name, "MERGE INTO " + Database.quote(name));
    }
    for (String name : routines.keySet()) {
      String call = "SELECT " + Database.quote(name) + "()";
      note.accept(name, call);
      if (effects(call).doubts.contains(Doubt.UNREPLAYED)) {
        outgoing.add(name);
      }
    }
    for (String name : sequences.keySet()) {
      note.accept(name, "SELECT nextval(" + Database.literal(Database.quote(name)) + ")");
    }
    drawn.values().removeIf(List::isEmpty);
    peeking.addAll(sequences.keySet());
    boolean plainText =
        tables.values().stream()
            .allMatch(
                table ->
                    table.maskWhere(c -> !c.deterministic() && KeyValues.Family.TEXT.has(c.type()))
                        == 0);
    return new Hints(
        drawn,
        settingsRead(),
        peeking,
        atomicRoutines(),
        outgoing,
        sortedSources(),
        plainText,
        plainKeys(),
        catalog.routines().stream()
            .filter(routine -> routine.volatility().equals("v"))
            .map(Catalog.Routine::name)
            .collect(Collectors.toSet()),
        deallocatingRoutines());
  }

  private Set<String> deallocatingRoutines() {
    var found = new TreeSet<String>();
    while (found.addAll(
        catalog.routines().stream()
            .filter(routine -> Hints.mayDeallocate(routine.body(), found))
            .map(Catalog.Routine::name)
            .toList())) {
      // Each may be called by another.
    }
    return found;
  }

  private Map<String, List<List<String>>> plainKeys() {
    var keys = new TreeMap<String, List<List<String>>>();
    for (Table table : new LinkedHashSet<>(tables.values())) {
      if (table.parts.stream()
          .allMatch(part -> part.kind().matches("[rp]") && part.onAccess().isEmpty())) {
        keys.put(table.name, table.uniqueKeys());
      }
    }
    return keys;
  }

  private Set<String> sortedSources() {
    var code = new ArrayList<Map.Entry<String, String>>();
    catalog.relations().forEach(view -> code.add(Map.entry(view.name(), view.onAccess())));
    catalog.routines().forEach(routine -> code.add(Map.entry(routine.name(), routine.body())));
    var sorted = new TreeSet<String>();
    while (sorted.addAll(
        code.stream()
            .filter(it -> returnsSorted(it.getValue(), sorted))
            .map(Map.Entry::getKey)
            .toList())) {
      // Each may be the source of another.
    }
    return sorted;
  }

  private static boolean returnsSorted(String text, Set<String> sorted) {
    Tokens code = Tokens.of(text);
    return IntStream.range(0, code.size())
        .filter(i -> i == 0 ? !code.has("begin") : code.is(i - 2, "return", "query"))
        .anyMatch(i -> OrderBy.isSorted(code.from(i), sorted));
  }

  private Set<String> atomicRoutines() {
    var atomic = new TreeSet<>(routines.keySet());
    Predicate<Catalog.Routine> commits =
        routine -> Hints.mayCommit(Tokens.of(routine.body()), atomic);
    while (atomic.removeIf(name -> routines(name).stream().anyMatch(commits))) {
      // A routine that calls one which was just removed goes in the next round.
    }
    return atomic;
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

  private List<String> settingsRead() {
    return Stream.of(
            catalog.routines().stream().map(Catalog.Routine::body),
            catalog.relations().stream().map(Catalog.Relation::onAccess))
        .flatMap(code -> code)
        .flatMap(code -> READ_SETTING.matcher(code).results().map(match -> match.group(1)))
        .distinct()
        .toList();
  }

  private static String rootOf(String name, Map<String, String> roots) {
    String parent = roots.get(name);
    return parent == null ? name : rootOf(parent, roots);
  }
}
