package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.SettingNames;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.text.GivenCommands;
import reprise.postgres.sql.text.Tokens;

/** Works out the {@link Hints} that tell a gateway which probes a statement needs. */
final class HintFinder {
  /** The sequences that a statement which names it may draw from, and whether it may read any. */
  private record Use(String name, List<Long> draws, boolean peeks) {}

  private final Schema schema;
  private final Catalog catalog;

  HintFinder(Schema schema) {
    this.schema = schema;
    catalog = schema.catalog();
  }

  Hints hints() {
    var drawn = new TreeMap<String, List<Long>>();
    var peeking = new TreeSet<String>();
    var outgoing = new TreeSet<String>();
    var manySnapshots = new TreeSet<String>();
    for (Use use : uses()) {
      drawn.merge(
          use.name,
          use.draws,
          (first, more) -> Stream.concat(first.stream(), more.stream()).distinct().toList());
      if (use.peeks) {
        peeking.add(use.name);
      }
    }
    for (String name : schema.routines.keySet()) {
      if (schema.effects(callOf(name)).doubts.contains(Doubt.UNREPLAYED)) {
        outgoing.add(name);
      }
      if (schema.routines(name).size() == 1 && schema.effects(callOf(name)).seesOwnWrites()) {
        manySnapshots.add(name);
      }
    }
    drawn.values().removeIf(List::isEmpty);
    peeking.addAll(schema.sequences.keySet());
    boolean plainText =
        schema.tables.values().stream()
            .allMatch(
                table ->
                    table.maskWhere(c -> !c.deterministic() && KeyValues.Family.TEXT.has(c.type()))
                        == 0);
    return new Hints(
        drawn,
        List.copyOf(new SettingNames(catalog).spelt),
        peeking,
        atomicRoutines(),
        outgoing,
        plainText,
        plainTables(),
        catalog.relations().stream()
            .filter(it -> it.kind().equals("v"))
            .map(Catalog.Relation::name)
            .collect(Collectors.toSet()),
        catalog.relations().stream()
            .filter(it -> !it.key().isEmpty())
            .collect(
                Collectors.toMap(
                    Catalog.Relation::name, it -> it.key().getFirst(), (first, _) -> first)),
        catalog.routines().stream()
            .filter(routine -> routine.volatility().equals("v"))
            .map(Catalog.Routine::name)
            .collect(Collectors.toSet()),
        manySnapshots,
        deallocatingRoutines());
  }

  /** Of each table, routine and sequence. All partitions of a table have the same effects. */
  private List<Use> uses() {
    var statements = new ArrayList<Map.Entry<String, String>>();
    schema.tables.forEach((name, table) -> statements.add(Map.entry(name, anyWriteOf(table))));
    schema.routines.keySet().forEach(name -> statements.add(Map.entry(name, callOf(name))));
    for (String name : schema.sequences.keySet()) {
      statements.add(
          Map.entry(name, "SELECT nextval(" + Database.literal(Database.quote(name)) + ")"));
    }
    return statements.parallelStream().map(it -> use(it.getKey(), it.getValue())).toList();
  }

  private Use use(String name, String sql) {
    var generation = schema.effects(sql).generation;
    return new Use(
        name,
        generation.values.stream()
            .flatMap(value -> schema.sequences(value.sequence()).stream())
            .filter(sequence -> !sequence.cached())
            .map(Catalog.Sequence::oid)
            .toList(),
        generation.peeksAtSequences);
  }

  private static String anyWriteOf(Table table) {
    return "MERGE INTO %s USING (SELECT) ON true WHEN MATCHED THEN DELETE"
        .formatted(Database.quote(table.name));
  }

  private static String callOf(String routine) {
    return "SELECT " + Database.quote(routine) + "()";
  }

  private Set<String> deallocatingRoutines() {
    var found = new TreeSet<String>();
    catalog.routines().stream()
        .filter(HintFinder::runsUnseenCommands)
        .forEach(routine -> found.add(routine.name()));
    while (found.addAll(
        catalog.routines().stream()
            .filter(routine -> Hints.mayDeallocate(routine.body(), found))
            .map(Catalog.Routine::name)
            .toList())) {
      // Each may be called by another.
    }
    return found;
  }

  /** Text that is spliced into dynamic SQL may hold further commands. */
  private static boolean runsUnseenCommands(Catalog.Routine routine) {
    return routine.isReadable()
        ? GivenCommands.arePartlyRunByBodyIn("DO " + Database.literal(routine.body()))
        : !Set.of("c", "unknown c", "internal").contains(routine.language());
  }

  private Set<String> plainTables() {
    var plain = new TreeSet<String>();
    for (Table table : new LinkedHashSet<>(schema.tables.values())) {
      if (table.parts.stream()
          .allMatch(part -> part.kind().matches("[rp]") && part.onAccess().isEmpty())) {
        plain.add(table.name);
      }
    }
    return plain;
  }

  private Set<String> atomicRoutines() {
    var atomic = new TreeSet<>(schema.routines.keySet());
    Predicate<Catalog.Routine> commits =
        routine -> !routine.isReadable() || Hints.mayCommit(Tokens.of(routine.body()), atomic);
    while (atomic.removeIf(name -> schema.routines(name).stream().anyMatch(commits))) {
      // A routine that calls one which was just removed goes in the next round.
    }
    return atomic;
  }
}
