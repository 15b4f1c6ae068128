package reprise.postgres.objects;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;

/** Finds the routines, views and tables that a test database defines otherwise than production. */
public final class ChangedCode {
  private record Definition(String name, String code) {}

  private ChangedCode() {}

  /** Their names, and those of all that uses them. */
  public static Set<String> names(Catalog production, Catalog test) {
    Set<Definition> captured = definitions(production);
    Set<Definition> definitions = definitions(test);
    var changed = new TreeSet<String>();
    captured.stream().filter(it -> !definitions.contains(it)).forEach(it -> changed.add(it.name));
    while (changed.addAll(
        definitions.stream()
            .filter(it -> !captured.contains(it) || isUsedBy(Tokens.of(it.code), changed))
            .map(Definition::name)
            .toList())) {
      // Each may be used by another.
    }
    return changed;
  }

  public static boolean isUsedBy(Tokens sql, Set<String> changed) {
    return sql.list().stream().anyMatch(token -> changed.contains(token.name()));
  }

  /** Of code in C, the catalog shows nothing. A restore replaces what it cuts off. */
  private static Set<Definition> definitions(Catalog catalog) {
    var definitions = new HashSet<Definition>();
    for (Catalog.Routine routine : catalog.routines()) {
      if (routine.isReadable() && !routine.body().contains(Remotes.CUT_OFF)) {
        definitions.add(new Definition(routine.name(), plain(routine.body())));
      }
    }
    for (Catalog.Relation relation : catalog.relations()) {
      var code = new StringBuilder(plain(relation.onAccess()));
      for (Catalog.Column column : relation.columns()) {
        code.append(' ').append(column.type() < Catalog.FIRST_USER_OID ? column.type() : 0);
      }
      definitions.add(new Definition(relation.name(), code.toString()));
      relation.triggers().stream()
          .filter(trigger -> !trigger.routine().equals("note_foreign_write"))
          .forEach(trigger -> definitions.add(new Definition(relation.name(), trigger.routine())));
    }
    return definitions;
  }

  /** Without the qualifiers and semicolons, which vary by version, and with the stand-ins. */
  private static String plain(String code) {
    Tokens sql = Tokens.of(Repeatable.rewrite(code));
    return IntStream.range(0, sql.size())
        .filter(i -> !sql.is(i, ".") && !sql.is(i + 1, ".") && !sql.is(i, ";"))
        .mapToObj(i -> sql.get(i).text())
        .collect(Collectors.joining(" "));
  }
}
