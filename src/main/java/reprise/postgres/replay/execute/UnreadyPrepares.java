package reprise.postgres.replay.execute;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;

/**
 * A session's PREPAREs from before the start that fail now, as on a temporary table or under
 * another search path. Production's server analyses such a statement again when it is executed, so
 * a replay prepares it then. Until then a blank statement holds its name.
 */
final class UnreadyPrepares {
  private static final Set<String> EXECUTE = Set.of("execute");

  /** By name, the text behind it. */
  private final Map<String, String> rests = new HashMap<>(0);

  /** Returns the statement that holds its name. */
  String add(String prepare) {
    Tokens sql = Tokens.of(prepare);
    rests.put(sql.name(1), prepare.substring(sql.get(2).start()));
    return "PREPARE %s AS SELECT".formatted(Database.quote(sql.name(1)));
  }

  /** Takes each of the session's statements, and returns those to send ahead of it. */
  List<String> before(String statement) {
    if (rests.isEmpty()) {
      return List.of();
    }
    Tokens sql = Tokens.of(statement);
    if (sql.is(0, "deallocate")) {
      rests.remove(sql.name(sql.is(1, "prepare") ? 2 : 1));
    }
    String name = sql.name(sql.find(0, EXECUTE) + 1);
    String rest = rests.get(name);
    if (rest == null) {
      return List.of();
    }
    // The name stays held if the first of these fails.
    return List.of(
        "PREPARE reprise_unready " + rest,
        "DEALLOCATE reprise_unready",
        "DEALLOCATE " + Database.quote(name),
        "PREPARE %s %s".formatted(Database.quote(name), rest));
  }

  boolean isEmpty() {
    return rests.isEmpty();
  }

  void clear() {
    rests.clear();
  }
}
