package reprise.postgres.state.base;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static reprise.postgres.state.describe.BaseParts.Load.nameIn;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.BaseParts;

/**
 * The stored values of generated columns, which their expressions may no longer give. No command
 * takes such a value, so a user who may not write to the catalog has the server compute them.
 */
final class GeneratedValues {
  /** A partition's rows are loaded through its root. */
  private static final String STORED =
      """
      SELECT format('%I.%I', nspname, relname), attname, format('(%s::oid, %s)', attrelid, attnum)
      FROM pg_attribute JOIN pg_class c ON c.oid = coalesce(pg_partition_root(attrelid), attrelid)
        JOIN pg_namespace n ON n.oid = relnamespace
      WHERE attgenerated = 's'
      """;

  private GeneratedValues() {}

  /**
   * Has the columns that {@code loads} name take values while rows are loaded. Nobody else may be
   * using the database. Any other must stay generated: the server crashes if it takes such an
   * expression for a default.
   */
  static void takenDuring(Database database, List<BaseParts.Load> loads, Runnable load) {
    String columns = database.isSuperuser() ? namedIn(database, loads) : "";
    mark(database, columns, "");
    load.run();
    mark(database, columns, "s");
  }

  private static String namedIn(Database database, List<BaseParts.Load> loads) {
    Map<List<String>, BaseParts.Load> byTable =
        loads.stream().collect(toMap(it -> nameIn(it.target()), it -> it, (first, _) -> first));
    return database.rows(STORED).stream()
        .filter(
            row -> {
              BaseParts.Load load = byTable.get(nameIn(row.get(0)));
              return load != null && load.columns().contains(row.get(1));
            })
        .map(List::getLast)
        .collect(joining(", "));
  }

  private static void mark(Database database, String columns, String generated) {
    if (!columns.isEmpty()) {
      database.execute(
          "UPDATE pg_attribute SET attgenerated = '%s' WHERE (attrelid, attnum) IN (VALUES %s)"
              .formatted(generated, columns));
    }
  }

  /** The columns of a table that take no value. */
  static List<String> computedIn(Database database, String table) {
    return database.column(
        "SELECT attname FROM pg_attribute WHERE attrelid = ?::regclass AND attgenerated <> ''",
        table);
  }

  /** Leaves columns out of the text of a COPY, which comes in order and may be cut anywhere. */
  static final class Omitter implements UnaryOperator<byte[]> {
    private final List<Boolean> kept;
    private final int firstKept;
    private int column;

    /** {@code kept} tells for each column whether it stays. */
    Omitter(List<Boolean> kept) {
      this.kept = kept;
      firstKept = kept.indexOf(true);
    }

    @Override
    public byte[] apply(byte[] text) {
      var out = new ByteArrayOutputStream(text.length);
      for (byte next : text) {
        column = next == '\n' ? 0 : next == '\t' ? column + 1 : column;
        if (next == '\n' || (kept.get(column) && (next != '\t' || column > firstKept))) {
          out.write(next);
        }
      }
      return out.toByteArray();
    }
  }
}
