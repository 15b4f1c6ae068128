package reprise.postgres.replay.execute;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Json;
import reprise.model.Statement;
import reprise.postgres.changes.logical.Edit;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.connection.Database;
import reprise.postgres.directions.Directions;
import reprise.postgres.state.cut.Crossing;

/**
 * The transactions that are open at a cut do not run in its slice, and so lock nothing. For a
 * statement with SKIP LOCKED, another session holds the rows that they have yet to commit.
 */
final class CrossingLocks {
  private static final int MAX_ROWS = 1000;

  /** The slice's database got that table's row behind all others. */
  private static final String AS_AT_THE_CUT =
      " AND pg_catalog.age(xmin) >= (SELECT pg_catalog.age(xmin) FROM reprise.crossing)";

  private record Lock(long commit, String table, Edit edit) {}

  private final List<Lock> locks = new ArrayList<>();

  CrossingLocks(Crossing crossing) {
    for (Crossing.Earlier earlier : crossing.earlier().values()) {
      for (byte[] edits : earlier.edits()) {
        for (Edit edit : Json.MAPPER.readValue(edits, Edit[].class)) {
          if (edit.unique() && edit.kind() != RowChange.Kind.INSERT) {
            String name = edit.table().substring(edit.table().lastIndexOf('.') + 1);
            locks.add(new Lock(earlier.commit(), bare(name), edit));
          }
        }
      }
    }
  }

  /**
   * The calls that lock the rows of those tables which a step's statement names.
   *
   * @param ownQueue whether a later commit may have been applied already, so that others need its
   *     rows
   */
  List<Call> before(long position, Statement statement, boolean ownQueue) {
    String text = bare(statement.text());
    return locks.stream()
        .filter(it -> it.commit > position && text.contains(it.table))
        .limit(MAX_ROWS)
        .map(it -> callFor(it.edit, ownQueue ? AS_AT_THE_CUT : ""))
        .toList();
  }

  /** Several sessions may need the same row held at once. */
  private static Call callFor(Edit edit, String condition) {
    var key = new StringJoiner(" AND ");
    var arguments = new ArrayList<byte @Nullable []>();
    edit.key()
        .forEach(
            (column, value) -> {
              arguments.add(value == null ? null : value.getBytes(UTF_8));
              key.add(Database.quote(column) + " OPERATOR(pg_catalog.=) $" + arguments.size());
            });
    var directions = new Directions(Directions.Action.RUN);
    directions.flags.add(Directions.Flag.UNDONE);
    String query =
        "SELECT FROM ONLY %s WHERE %s%s FOR SHARE SKIP LOCKED"
            .formatted(edit.table(), key, condition);
    return new Call(Statement.plain(query), arguments, directions.encode());
  }

  private static String bare(String text) {
    return text.replace("\"", "").toLowerCase(Locale.ROOT);
  }
}
