package reprise.postgres.connection;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A test database's prepared transactions, which outlive their sessions and forbid its drop. */
public final class PreparedTransactions {
  private static final String OWN =
      "SELECT gid FROM pg_prepared_xacts WHERE database = ? AND starts_with(gid, database || ' ')";

  private PreparedTransactions() {}

  /** As a literal. All of a server's databases share these IDs. */
  public static String id(String database, byte @Nullable [] slot) {
    return Database.literal(database + " " + new String(Objects.requireNonNull(slot), US_ASCII));
  }

  /** Rolls back those that a replay has left in one of the server's databases. */
  public static void rollBack(Database server, String name) {
    List<String> left = server.column(OWN, name);
    if (!left.isEmpty()) {
      try (var database = new Database(server.url().withDatabase(name))) {
        left.forEach(id -> database.execute("ROLLBACK PREPARED " + Database.literal(id)));
      }
    }
  }
}
