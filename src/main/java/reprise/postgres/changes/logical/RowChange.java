package reprise.postgres.changes.logical;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;

/**
 * One change to one row. Values are as their types print them.
 *
 * @param position where the WAL has it
 * @param table the qualified name of the table or partition. A TRUNCATE may list several.
 * @param before the old row's replica identity, without its nulls. An update may lack it if that
 *     stayed the same.
 * @param after the new row, without the large values that an update left as they were
 */
public record RowChange(
    long position,
    String table,
    Kind kind,
    Map<String, @Nullable String> before,
    Map<String, @Nullable String> after) {
  static final String PREFIX = "table ";
  private static final String OLD = " old-key:";
  private static final String NEW = " new-tuple:";

  /** What was done. */
  public enum Kind {
    INSERT,
    UPDATE,
    DELETE,
    TRUNCATE
  }

  public List<String> truncated() {
    return kind == Kind.TRUNCATE ? List.of(table.split(", ", -1)) : List.of();
  }

  /** About how many characters it takes to write out. */
  public int size() {
    return table.length()
        + Stream.of(before, after)
            .flatMap(row -> row.entrySet().stream())
            .mapToInt(cell -> cell.getKey().length() + String.valueOf(cell.getValue()).length())
            .sum();
  }

  /** Reads only the table and the kind of change, from the start of such a line. */
  static RowChange head(String start) {
    return new Cursor(start).head(0);
  }

  /** Empty for a line in an unknown form. */
  static String tableOf(String line) {
    try {
      return new Cursor(line).until(": ");
    } catch (IndexOutOfBoundsException _) {
      return "";
    }
  }

  /** Reads a line of the {@code test_decoding} plugin. */
  public static RowChange parse(long position, String line) {
    try {
      var in = new Cursor(line);
      RowChange change = in.head(position);
      if (change.kind != Kind.TRUNCATE && !in.skip(" (no-tuple-data)")) {
        if (in.skip(OLD) || change.kind == Kind.DELETE) {
          in.columns(change.before);
          in.skip(NEW);
        }
        in.columns(change.after);
      }
      return change;
    } catch (IndexOutOfBoundsException | IllegalArgumentException _) {
      throw Failure.refused("the server gave a row change in an unknown form");
    }
  }

  private static final class Cursor {
    private final String line;
    private int at = PREFIX.length();

    Cursor(String line) {
      this.line = line;
    }

    RowChange head(long position) {
      String table = until(": ");
      Kind kind = Kind.valueOf(until(":"));
      return new RowChange(position, table, kind, new LinkedHashMap<>(), new LinkedHashMap<>());
    }

    /** Each is {@code name[type]:value}, after a space. */
    void columns(Map<String, @Nullable String> row) {
      while (!line.startsWith(NEW, at) && skip(" ")) {
        String name = until("[");
        name = name.startsWith("\"") ? unquote(name) : name;
        boolean truth = until("]:").equals("boolean");
        if (line.startsWith("'", at) || line.startsWith("B'", at)) {
          skip("B");
          row.put(name, quoted());
        } else if (!skip("unchanged-toast-datum")) {
          String word = word();
          row.put(name, word.equals("null") ? null : truth ? word.substring(0, 1) : word);
        }
      }
      if (at < line.length() && !line.startsWith(NEW, at)) {
        throw new IllegalArgumentException();
      }
    }

    boolean skip(String text) {
      boolean found = line.startsWith(text, at);
      at += found ? text.length() : 0;
      return found;
    }

    /** Passes over quoted names, which may hold anything. */
    private String until(String end) {
      int from = at;
      for (boolean inQuotes = false; inQuotes || !line.startsWith(end, at); at++) {
        inQuotes ^= line.charAt(at) == '"';
      }
      at += end.length();
      return line.substring(from, at - end.length());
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
}
