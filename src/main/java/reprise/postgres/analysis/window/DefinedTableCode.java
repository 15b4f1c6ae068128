package reprise.postgres.analysis.window;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.parse.Clause;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** The {@link Catalog.TableCode} of a capture's own definitions, which may be gone by its end. */
final class DefinedTableCode {
  /** Each is followed by expressions that run for a table's rows. */
  private static final Set<String> COMPUTES = Tokens.words("index exclude partition statistics");

  private record Copy(String source, String table) {}

  /** Any word that may be a routine's name or symbol. */
  private final Set<Catalog.TableCode> candidates = new LinkedHashSet<>();

  private final Set<Copy> copies = new LinkedHashSet<>();

  void note(Command.Definition definition) {
    Tokens sql = definition.words();
    for (Clause clause : definition.clauses()) {
      if (clause instanceof Clause.Copy like && like.included().contains("indexes")) {
        copies.add(new Copy(like.source(), definition.tables().getFirst()));
      }
    }
    if (definition.expressions().isEmpty() || !sql.hasAny(COMPUTES)) {
      return;
    }
    // Neither an index nor statistics count their table as one that they define.
    List<String> tables = definition.tables().isEmpty() ? definition.names() : definition.tables();
    boolean onlySampled = sql.is(1, "statistics");
    int first = 0;
    while (!sql.isAny(first, COMPUTES)) {
      first++;
    }
    for (Token word : sql.from(first).list()) {
      String routine = word.isName() ? word.name() : word.text();
      tables.forEach(table -> candidates.add(new Catalog.TableCode(table, routine, onlySampled)));
    }
  }

  /** Takes the routines of the whole window. The server accepts only immutable ones there. */
  List<Catalog.TableCode> beside(List<Catalog.TableCode> known, Stream<Catalog.Routine> routines) {
    Set<String> immutable =
        routines
            .filter(it -> it.volatility().equals("i") && it.isReadable())
            .map(Catalog.Routine::name)
            .collect(Collectors.toSet());
    var all = new ArrayList<>(known);
    candidates.stream().filter(it -> immutable.contains(it.routine())).forEach(all::add);
    for (Copy copy : copies) {
      all.addAll(
          all.stream()
              .filter(it -> it.table().equals(copy.source))
              .map(it -> new Catalog.TableCode(copy.table, it.routine(), it.onlySampled()))
              .toList());
    }
    return all;
  }
}
