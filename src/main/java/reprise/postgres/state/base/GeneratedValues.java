package reprise.postgres.state.base;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.UnaryOperator;
import reprise.postgres.connection.Database;

/**
 * The stored values of generated columns, which their expressions may no longer give. No command
 * takes such a value, so a user who may not write to the catalog has the server compute them.
 */
final class GeneratedValues {
  private GeneratedValues() {}

  /** Has those columns take values while rows are loaded. Nobody else may be using the database. */
  static void takenDuring(Database database, Runnable load) {
    String columns =
        database.isSuperuser()
            ? database.text(
                """
                WITH plain AS (UPDATE pg_attribute SET attgenerated = '' WHERE attgenerated = 's' RETURNING attrelid, attnum)
                SELECT string_agg(format('(%s::oid, %s)', attrelid, attnum), ', ') FROM plain
                """)
            : "";
    load.run();
    if (!columns.isEmpty()) {
      database.execute(
          "UPDATE pg_attribute SET attgenerated = 's' WHERE (attrelid, attnum) IN (VALUES %s)"
              .formatted(columns));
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
