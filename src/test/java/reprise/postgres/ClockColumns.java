package reprise.postgres;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Rewrites the plain inserts and updates of a script, so that each also writes the clock. */
final class ClockColumns {
  private static final String COLUMN = "clocked";
  private static final String NAME = "\"?(\\w+)\"?";
  private static final Pattern TABLE = Pattern.compile("CREATE TABLE " + NAME + " \\(");
  private static final Pattern UPDATE = Pattern.compile("UPDATE " + NAME + "(?: \\w+)? SET ");
  private static final Pattern INSERT =
      Pattern.compile(
          "INSERT INTO " + NAME + " (?:\\(([^()]*)\\) )?(VALUES \\(|SELECT (?!DISTINCT))");
  private static final Pattern END_OF_LIST = Pattern.compile("[);]| FROM | WHERE | RETURNING ");

  private final String clock;
  private final Map<String, List<String>> columns = new HashMap<>();
  private final Set<String> written = new TreeSet<>();

  /** A {@code bare} call mostly gets production's value, and any other is mended. */
  ClockColumns(String schema, boolean bare) {
    clock = bare ? "clock_timestamp()" : "coalesce(clock_timestamp())";
    for (MatchResult table : TABLE.matcher(schema).results().toList()) {
      columns.put(
          table.group(1),
          items(schema, table.end()).stream()
              .map(item -> item.strip().split("\\s", 2)[0])
              .filter(
                  word -> !word.matches("PRIMARY|UNIQUE|CHECK|FOREIGN|CONSTRAINT|EXCLUDE|LIKE|"))
              .toList());
    }
  }

  /** Gives the column to each table that a rewritten statement writes. */
  String additions() {
    return written.stream()
        .map(table -> ";ALTER TABLE " + table + " ADD IF NOT EXISTS " + COLUMN + " timestamptz")
        .collect(joining());
  }

  String rewrite(String sql) {
    var text = new StringBuilder(sql);
    for (MatchResult insert : INSERT.matcher(sql).results().toList().reversed()) {
      rewriteInsert(text, insert);
    }
    for (MatchResult update : UPDATE.matcher(text.toString()).results().toList().reversed()) {
      if (columns.containsKey(update.group(1))) {
        written.add(update.group(1));
        text.insert(update.end(), COLUMN + " = " + clock + ", ");
      }
    }
    return text.toString();
  }

  private void rewriteInsert(StringBuilder text, MatchResult insert) {
    String table = insert.group(1);
    List<String> values = items(text.toString(), insert.end());
    if (values.size() > columns.getOrDefault(table, List.of()).size()
        || values.stream().anyMatch(value -> value.endsWith("*"))) {
      return;
    }
    written.add(table);
    int row = insert.end();
    while (true) {
      text.insert(row, clock + ", ");
      row += String.join(",", items(text.toString(), row)).length();
      if (!text.substring(row).startsWith("), (")) {
        break;
      }
      row += "), (".length();
    }
    String names =
        insert.group(2) != null
            ? insert.group(2)
            : String.join(", ", columns.get(table).subList(0, values.size()));
    text.replace(
        insert.start(),
        insert.start(3),
        "INSERT INTO %s (%s, %s) ".formatted(table, COLUMN, names));
  }

  /** The items of the list that begins at {@code start}, split at its own commas. */
  private static List<String> items(String sql, int start) {
    var items = new ArrayList<String>();
    Matcher end = END_OF_LIST.matcher(sql);
    int depth = 0;
    boolean quoted = false;
    int at = start;
    for (; at < sql.length(); at++) {
      char next = sql.charAt(at);
      quoted ^= next == '\'';
      if (quoted) {
        continue;
      }
      if (depth == 0 && end.region(at, sql.length()).lookingAt()) {
        break;
      }
      depth += (next == '(' || next == '[' ? 1 : 0) - (next == ')' || next == ']' ? 1 : 0);
      if (depth == 0 && next == ',') {
        items.add(sql.substring(start, at));
        start = at + 1;
      }
    }
    items.add(sql.substring(start, at));
    return items;
  }
}
