package reprise.postgres.changes.logical;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * Reads the lines of the {@code test_decoding} plugin. It remembers how each table's last line
 * spelt its columns, so that most cost one comparison and share their names. One thread uses it.
 */
final class ChangeParser {
  private static final String OLD = " old-key:";
  private static final String NEW = " new-tuple:";

  /** {@code header} is {@code name[type]:}, after a space. */
  private record Column(String header, String name, boolean isBoolean) {}

  /** The columns of the last old or new row of one table. */
  private static final class Layout {
    final List<Column> columns = new ArrayList<>();

    /** Those that had values. */
    String[] names = RowValues.NONE.names;
  }

  private record Table(String name, Layout before, Layout after) {}

  private final Map<String, Table> tables = new HashMap<>();
  private final List<String> names = new ArrayList<>();
  private final List<@Nullable String> values = new ArrayList<>();
  private String line = "";
  private int at;

  RowChange parse(long position, String text) {
    try {
      Table table =
          tables.computeIfAbsent(begin(text), it -> new Table(it, new Layout(), new Layout()));
      RowChange.Kind kind = kind();
      RowValues before = RowValues.NONE;
      RowValues after = RowValues.NONE;
      if (kind != RowChange.Kind.TRUNCATE && !skip(" (no-tuple-data)")) {
        if (skip(OLD) || kind == RowChange.Kind.DELETE) {
          before = row(table.before);
          skip(NEW);
        }
        after = at == line.length() ? after : row(table.after);
      }
      return new RowChange(position, table.name, kind, before, after);
    } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
      throw Failure.refused("the server gave a row change in an unknown form");
    }
  }

  /** Reads only the table and the kind of change, from the start of a line. */
  RowChange head(String start) {
    return new RowChange(0, begin(start), kind(), RowValues.NONE, RowValues.NONE);
  }

  /** Empty for a line in an unknown form. */
  String tableOf(String text) {
    try {
      return begin(text);
    } catch (IndexOutOfBoundsException _) {
      return "";
    }
  }

  /** Gives the line's table. */
  private String begin(String text) {
    line = text;
    at = RowChange.PREFIX.length();
    return until(": ");
  }

  private RowChange.Kind kind() {
    return skip("UPDATE:")
        ? RowChange.Kind.UPDATE
        : skip("INSERT:") ? RowChange.Kind.INSERT : RowChange.Kind.valueOf(until(":"));
  }

  private RowValues row(Layout layout) {
    names.clear();
    values.clear();
    boolean sameNames = true;
    for (int i = 0; at < line.length() && !line.startsWith(NEW, at); i++) {
      Column column = column(layout.columns, i);
      if (line.startsWith("'", at) || line.startsWith("B'", at)) {
        skip("B");
        values.add(quoted());
      } else if (skip("unchanged-toast-datum")) {
        continue;
      } else {
        String word = word();
        values.add(word.equals("null") ? null : column.isBoolean ? word.substring(0, 1) : word);
      }
      sameNames =
          sameNames
              && names.size() < layout.names.length
              && layout.names[names.size()].equals(column.name);
      names.add(column.name);
    }
    if (!sameNames || names.size() != layout.names.length) {
      layout.names = names.toArray(String[]::new);
    }
    return new RowValues(layout.names, values.toArray(new String[0]));
  }

  private Column column(List<Column> known, int index) {
    if (index < known.size() && skip(known.get(index).header)) {
      return known.get(index);
    }
    int from = at;
    if (!skip(" ")) {
      throw new IllegalArgumentException();
    }
    String name = until("[");
    boolean isBoolean = until("]:").equals("boolean");
    var column =
        new Column(
            line.substring(from, at), name.startsWith("\"") ? unquote(name) : name, isBoolean);
    if (index < known.size()) {
      known.set(index, column);
    } else {
      known.add(column);
    }
    return column;
  }

  private boolean skip(String text) {
    boolean found = line.startsWith(text, at);
    at += found ? text.length() : 0;
    return found;
  }

  /** Passes over quoted names, which may hold anything. */
  private String until(String end) {
    int from = at;
    char first = end.charAt(0);
    for (boolean inQuotes = false; ; at++) {
      char next = line.charAt(at);
      if (next == first && !inQuotes && line.startsWith(end, at)) {
        at += end.length();
        return line.substring(from, at - end.length());
      }
      inQuotes ^= next == '"';
    }
  }

  private String word() {
    int from = at;
    int space = line.indexOf(' ', at);
    at = space < 0 ? line.length() : space;
    return line.substring(from, at);
  }

  private String quoted() {
    int from = at;
    while (skip("'")) {
      at = line.indexOf('\'', at) + 1;
      if (at == 0) {
        throw new IllegalArgumentException();
      }
    }
    return unquote(line.substring(from, at));
  }

  private static String unquote(String text) {
    String quote = text.substring(0, 1);
    return text.substring(1, text.length() - 1).replace(quote + quote, quote);
  }
}
