package reprise.postgres.replay.execute;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.DatabaseName;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * Production's definitions of the functions that have changed since the restore, and of those that
 * may call them. A session can make temporary copies, and call those instead.
 */
final class FormerRoutines {
  private static final Pattern HEAD =
      Pattern.compile(
          "(?s)CREATE OR REPLACE FUNCTION (\\w+)\\.\\w+\\(.*\n LANGUAGE (sql|plpgsql)\n.*");

  private final Map<String, List<Definition>> byName;
  private final DatabaseName database;

  /** The commands that make the copies, and the statement that calls them. */
  record Redirected(List<String> definitions, String statement) {}

  FormerRoutines(AsRestored restored, DatabaseName database) {
    this.database = database;
    RestoredCode routines = restored.original.only("routine");
    Set<String> names =
        routines.withUsers(
            restored.replaced().only("routine").all().stream().map(Definition::name).toList());
    byName =
        routines.all().stream()
            .filter(it -> names.contains(it.name()))
            .collect(groupingBy(Definition::name));
    byName.values().removeIf(it -> !canBeCopied(it));
  }

  /** It has no definitions if the statement calls none of them. */
  Redirected redirect(String statement) {
    var called = new TreeSet<String>();
    List<String> texts = List.of(statement);
    while (!texts.isEmpty()) {
      String callers = String.join("\n", texts);
      texts =
          byName.keySet().stream()
              .filter(name -> callsOf(Set.of(name)).matcher(callers).find() && called.add(name))
              .flatMap(name -> byName.getOrDefault(name, List.of()).stream())
              .map(Definition::text)
              .toList();
    }
    return new Redirected(
        called.stream()
            .flatMap(name -> byName.getOrDefault(name, List.of()).stream())
            .map(it -> redirect(Repeatable.rewrite(it.text(), database), called))
            .toList(),
        called.isEmpty() ? statement : redirect(statement, called));
  }

  private static String redirect(String text, Set<String> names) {
    return callsOf(names).matcher(text).replaceAll("pg_temp.$1(");
  }

  private static Pattern callsOf(Set<String> names) {
    return Pattern.compile(
        "(?i)(?<![\\w$.\"])(?:\"?\\w+\"?\\.)?(\"?(?:%s)\"?)\\s*\\("
            .formatted(names.stream().map(Pattern::quote).collect(joining("|"))));
  }

  /** A copy has neither its schema nor its owner. */
  private static boolean canBeCopied(List<Definition> namesakes) {
    List<Matcher> heads = namesakes.stream().map(it -> HEAD.matcher(it.text())).toList();
    return heads.stream().allMatch(Matcher::matches)
        && heads.stream().map(it -> it.group(1)).distinct().count() == 1
        && namesakes.stream().noneMatch(it -> it.text().contains("SECURITY DEFINER"));
  }
}
