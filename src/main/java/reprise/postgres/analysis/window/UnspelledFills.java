package reprise.postgres.analysis.window;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.sql.parse.Clause;

/**
 * The defaults and checks that a capture's definitions give a table without spelling them out: by
 * LIKE, by a domain, or by a change of type. A replay hands values out only to the defaults that
 * were there at the start, and to their copies in a table of a new name.
 */
final class UnspelledFills {
  private final Map<String, List<Catalog.Relation>> first;
  private final Map<String, List<Catalog.Relation>> last;

  /** The tables that the capture made or altered, each with what it copied. */
  private final Map<String, Set<Clause.Copy>> defined = new LinkedHashMap<>();

  private final Set<String> temporary = new HashSet<>();

  /** What a table may have copied. */
  private static final class Copied {
    final Set<Catalog.Column> withStandIns = new LinkedHashSet<>();
    final Set<Catalog.Column> without = new LinkedHashSet<>();
    final Set<String> checks = new LinkedHashSet<>();
    boolean defers;
  }

  UnspelledFills(Catalog start, Catalog end) {
    first = byName(start.relations());
    last = byName(end.relations());
  }

  void note(String table, boolean isTemporary, List<Clause.Copy> copies) {
    defined.computeIfAbsent(table, _ -> new LinkedHashSet<>()).addAll(copies);
    if (isTemporary) {
      temporary.add(table);
    }
  }

  /** Further definitions, beside those that the capture's statements spell out. */
  List<Catalog.Relation> beside(List<Catalog.Relation> spelled) {
    Map<String, List<Catalog.Relation>> known = byName(spelled);
    return defined.keySet().stream().flatMap(table -> definitionOf(table, known)).toList();
  }

  private Stream<Catalog.Relation> definitionOf(
      String table, Map<String, List<Catalog.Relation>> spelled) {
    var copied = new Copied();
    follow(table, table, spelled, copied, new HashSet<>());
    var fills = new LinkedHashSet<>(copied.without);
    boolean isNew = !temporary.contains(table) && !first.containsKey(table);
    Set<Catalog.Column> kept = fillsOf(last, table).collect(Collectors.toSet());
    copied.withStandIns.stream().filter(it -> !isNew || !kept.contains(it)).forEach(fills::add);
    for (Catalog.Relation now : last.getOrDefault(table, List.of())) {
      copied.checks.remove(now.checks());
      copied.defers &= !now.defers();
      // A partition or an heir takes its parent's stand-ins.
      now.columns().stream()
          .filter(it -> now.ancestors().isEmpty() && !it.fill().isEmpty() && !it.derived())
          .filter(it -> !isAsAtStart(now, it) && !copied.withStandIns.contains(bare(it)))
          .forEach(it -> fills.add(bare(it)));
    }
    Set<String> refilled =
        fillsOf(spelled, table).map(Catalog.Column::name).collect(Collectors.toSet());
    fills.removeIf(it -> kept.contains(it) && refilled.contains(it.name()));
    copied.checks.remove("");
    return fills.isEmpty() && copied.checks.isEmpty() && !copied.defers
        ? Stream.empty()
        : Stream.of(
            new Catalog.Relation(
                Catalog.Relation.DEFINED_IN_WINDOW,
                table,
                table,
                "",
                List.of(),
                new ArrayList<>(fills),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                "",
                String.join("\n;", copied.checks),
                copied.defers,
                false));
  }

  /** Takes in what {@code table} copied, and so may have passed on to {@code copy}. */
  private void follow(
      String copy,
      String table,
      Map<String, List<Catalog.Relation>> spelled,
      Copied copied,
      Set<String> followed) {
    if (!followed.add(table)) {
      return;
    }
    for (Clause.Copy like : defined.getOrDefault(table, Set.of())) {
      for (var catalog : List.of(first, spelled)) {
        for (Catalog.Relation source : catalog.getOrDefault(like.source(), List.of())) {
          source.columns().forEach(it -> take(copy, it, like.included(), copied, table));
          copied.checks.add(like.included().contains("constraints") ? source.checks() : "");
          copied.defers |= like.included().contains("indexes") && source.defers();
        }
      }
      follow(copy, like.source(), spelled, copied, followed);
    }
  }

  private static void take(
      String copy, Catalog.Column column, Set<String> included, Copied copied, String table) {
    boolean isSpelled = column.number() == 0;
    // A definition's serial and its identity look alike.
    if (included.contains("identity")
        && (ColumnFills.isIdentity(column)
            || (isSpelled && !ColumnFills.sequenceOf(column.fill()).isEmpty()))) {
      String fill = Clause.Fill.fromOwnSequence(copy, column.name()).expression();
      copied.without.add(WindowCatalog.column(column.name(), fill, false));
    }
    if (!column.fill().isEmpty()
        && !ColumnFills.isIdentity(column)
        && included.contains(column.derived() ? "generated" : "defaults")) {
      (isSpelled || !table.equals(copy) ? copied.without : copied.withStandIns).add(bare(column));
    }
  }

  /** A stand-in reads its values as the type that it was made for, unless they are a sequence's. */
  private boolean isAsAtStart(Catalog.Relation now, Catalog.Column column) {
    return first.getOrDefault(now.name(), List.of()).stream()
        .filter(it -> it.oid() == now.oid())
        .flatMap(it -> it.columns().stream())
        .anyMatch(
            it ->
                bare(it).equals(bare(column))
                    && (it.type() == column.type()
                        || !ColumnFills.sequenceOf(it.fill()).isEmpty()));
  }

  private static Stream<Catalog.Column> fillsOf(
      Map<String, List<Catalog.Relation>> relations, String table) {
    return relations.getOrDefault(table, List.of()).stream()
        .flatMap(it -> it.columns().stream())
        .filter(it -> !it.fill().isEmpty())
        .map(UnspelledFills::bare);
  }

  private static Catalog.Column bare(Catalog.Column column) {
    return WindowCatalog.column(column.name(), column.fill(), column.derived());
  }

  private static Map<String, List<Catalog.Relation>> byName(List<Catalog.Relation> relations) {
    return relations.stream().collect(Collectors.groupingBy(Catalog.Relation::name));
  }
}
