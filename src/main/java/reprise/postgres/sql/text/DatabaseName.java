package reprise.postgres.sql.text;

import java.util.Objects;
import java.util.Set;
import reprise.sqltext.Token;

/**
 * Finds where SQL names production's database, which a test database is not called.
 *
 * @param namesakes the relations in a schema that is called like production's database
 * @param borrowsRoles whether a replay's sessions keep the test URL's user, who is no superuser,
 *     and only take their own users' roles. Those users' names need a stand-in too.
 * @param hasSetConfig whether the database has a routine of its own that is called like the
 *     server's set_config, and takes as many arguments
 * @param deniesSetConfig whether not every user may call the server's
 */
public record DatabaseName(
    String production,
    String test,
    Set<String> namesakes,
    boolean borrowsRoles,
    Boolean hasSetConfig,
    Boolean deniesSetConfig) {
  public static final DatabaseName UNKNOWN =
      new DatabaseName("", "", Set.of(), false, false, false);

  /** What a string that holds SQL, or an object's name, comes before or is the argument of. */
  private static final String TAKES_A_NAME =
      "(to_)?reg(class|type|proc|procedure)|(next|curr|set)val|pg_get_serial_sequence"
          + "|has_(table|column|any_column|sequence|function|type)_privilege";

  private static final Set<String> BEFORE_A_ROUTINE = Tokens.words("function procedure routine");

  /** Where a role is named, and no function may stand. */
  private static final Set<String> BEFORE_A_ROLE =
      Tokens.words("to authorization role for user as .");

  /** A run that an earlier release began lacks the last two. */
  public DatabaseName {
    hasSetConfig = Objects.requireNonNullElse(hasSetConfig, false);
    deniesSetConfig = Objects.requireNonNullElse(deniesSetConfig, false);
  }

  /** The function with which the replay itself changes a session's settings. */
  public String setter() {
    return deniesSetConfig ? "reprise.assign" : "pg_catalog.set_config";
  }

  /** Whether a statement may hold the name in a string. */
  public static boolean mayBeInStringsOf(Tokens sql) {
    return sql.list().stream().anyMatch(it -> it.isName() && it.name().matches(TAKES_A_NAME));
  }

  boolean known() {
    return !production.isEmpty();
  }

  /** Whether the token is the first part of a name such as {@code database.schema.table}. */
  boolean qualifies(Tokens sql, int index) {
    return isAt(sql, index)
        && !sql.is(index - 1, ".")
        && sql.is(index + 1, ".")
        && sql.is(index + 3, ".")
        && !namesakes.contains(sql.name(index + 2));
  }

  /** Whether the token asks for a session's user, and would get the test URL's. */
  boolean asksForUser(Tokens sql, int index) {
    return borrowsRoles
        && sql.is(index, "session_user")
        && !sql.isAny(index - 1, BEFORE_A_ROLE)
        && !sql.isBareLabel(index)
        && !sql.isAny(0, Set.of("grant", "revoke"));
  }

  /** Whether the token is the NONE of a SET ROLE, which would lead to the test URL's user. */
  boolean dropsRole(Tokens sql, int index) {
    if (!borrowsRoles) {
      return false;
    }
    int role = index - (sql.isAny(index - 1, Set.of("to", "=")) ? 2 : 1);
    int set = role - (sql.isAny(role - 1, Set.of("local", "session")) ? 2 : 1);
    return (sql.is(index, "none") || sql.string(index).equals("none"))
        && sql.is(role, "role")
        && sql.is(set, "set")
        && (set == 0 || sql.isAny(set - 1, Tokens.BEFORE_COMMAND));
  }

  /** Whether the token calls the server's function that can lead to the test URL's user. */
  boolean mayChangeUserByName(Tokens sql, int index) {
    return known()
        && sql.is(index + 1, "(")
        && (sql.is(index - 1, ".") || !(hasSetConfig || sql.isAny(index - 1, BEFORE_A_ROUTINE)))
        && (borrowsRoles
            ? sql.name(index).equals("set_config")
            : SetConfigCall.maySetUserAt(sql, index))
        && sql.inside(index + 1).split(",").size() == 3
        && !sql.namesRelation(index);
  }

  /** Whether the token is the target of a REINDEX. */
  boolean isReindexed(Tokens sql, int index) {
    return isAt(sql, index)
        && sql.is(0, "reindex")
        && sql.isAny(index - 1, Set.of("database", "system"));
  }

  /** Whether the token is a string that the server reads as SQL or as a name. Others are data. */
  boolean isParsed(Tokens sql, int index) {
    return known()
        && sql.is(index, Token.Kind.STRING)
        && (sql.is(index - 1, "execute")
            || sql.is(index - 3, "execute", "format", "(")
            || sql.name(index - 1).matches(TAKES_A_NAME)
            || (sql.is(index - 1, "(") && sql.name(index - 2).matches(TAKES_A_NAME))
            || (sql.isAny(index + 1, Set.of("::", "as"))
                && sql.name(index + 2).matches(TAKES_A_NAME)));
  }

  private boolean isAt(Tokens sql, int index) {
    return known() && sql.name(index).equals(production);
  }
}
