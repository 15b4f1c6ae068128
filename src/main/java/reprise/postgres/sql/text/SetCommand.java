package reprise.postgres.sql.text;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import reprise.sqltext.Token;

/**
 * A SET, a RESET or a DISCARD ALL.
 *
 * @param name the setting's, in lower case, however the command spells it. A command such as SET
 *     CONSTRAINTS has its keyword here.
 * @param given the tokens from its value on
 */
public record SetCommand(Form form, String name, boolean local, Tokens given)
    implements SettingChange {
  /** The name in RESET ALL, which DISCARD ALL includes. */
  public static final String ALL = "all";

  public static final String ROLE = "role";
  public static final String USER = "session_authorization";

  private static final Set<String> SCOPES = Tokens.words("local session");
  private static final Set<String> ASSIGNS = Tokens.words("= to");

  /** What shows that the word before it is no scope. */
  private static final Set<String> AFTER_NAME = Tokens.words(". = to from authorization");

  private static final List<Spelling> SPELLINGS =
      List.of(
          new Spelling(USER, "session", "authorization"),
          new Spelling("timezone", "time", "zone"),
          new Spelling("xmloption", "xml", "option"),
          new Spelling("client_encoding", "names"),
          new Spelling("search_path", "schema"));

  /** How it is written. */
  public enum Form {
    /** With TO or an equals sign. */
    ASSIGNMENT,
    /** As SET TIME ZONE or SET ROLE, with neither. */
    KEYWORDS,
    FROM_CURRENT,
    RESET,
    DISCARD
  }

  private record Spelling(String name, String... words) {}

  /** The one that the tokens start with. They may go on past its end. */
  public static Optional<SetCommand> of(Tokens sql) {
    if (sql.is(0, "discard", ALL)) {
      return Optional.of(new SetCommand(Form.DISCARD, ALL, false, sql.from(2)));
    }
    boolean resets = sql.is(0, "reset");
    if (!resets && !sql.is(0, "set")) {
      return Optional.empty();
    }
    boolean scoped = sql.isAny(1, SCOPES) && !sql.isAny(2, AFTER_NAME);
    boolean local = scoped && sql.is(1, "local");
    int start = scoped ? 2 : 1;
    for (Spelling spelling : SPELLINGS) {
      int end = start + spelling.words.length;
      if (sql.is(start, spelling.words) && !sql.is(end, ".")) {
        return Optional.of(
            new SetCommand(
                resets ? Form.RESET : Form.KEYWORDS, spelling.name, local, sql.from(end)));
      }
    }
    var name = new StringBuilder(sql.name(start));
    int end = start + 1;
    for (; sql.is(end, "."); end += 2) {
      name.append('.').append(sql.name(end + 1));
    }
    Form form = resets ? Form.RESET : formAt(sql, end);
    int value = resets || form == Form.KEYWORDS ? end : end + 1;
    return Optional.of(new SetCommand(form, lower(name.toString()), local, sql.from(value)));
  }

  private static Form formAt(Tokens sql, int index) {
    if (sql.isAny(index, ASSIGNS)) {
      return Form.ASSIGNMENT;
    }
    return sql.is(index, "from") ? Form.FROM_CURRENT : Form.KEYWORDS;
  }

  /** As {@link #of(Tokens)}, if it is one of this setting. */
  public static Optional<SetCommand> named(String name, Tokens sql) {
    return of(sql).filter(it -> it.name.equals(name));
  }

  /** Whether it is a SET SESSION AUTHORIZATION that names a user. */
  public static boolean becomesAnotherUser(Tokens sql) {
    return named(USER, sql).filter(it -> !it.resets()).isPresent();
  }

  /** Whether it is a SET ROLE, or calls the function that can do the same. */
  public static boolean maySetRole(Tokens sql) {
    return named(ROLE, sql).filter(SetCommand::isSet).isPresent() || SetConfigCall.isIn(sql);
  }

  /** Whether it is a SET CONSTRAINTS, which may run deferred checks. */
  public static boolean isOfConstraints(Tokens sql) {
    return sql.is(0, "set", "constraints");
  }

  public static boolean isResetAll(Tokens sql) {
    return sql.is(0, "reset", ALL);
  }

  /** Whether its first word is SET. */
  public boolean isSet() {
    return form != Form.RESET && form != Form.DISCARD;
  }

  /** Whether it goes back to the default. */
  public boolean resets() {
    return !isSet() || given.is(0, "default");
  }

  /** Whether the setting is an application's or an extension's. */
  public boolean isCustom() {
    return name.contains(".");
  }

  /** Without quotes, and only the first of a list. Empty for the default. */
  public Optional<String> exactValue() {
    if (resets()) {
      return Optional.empty();
    }
    int at = given.is(0, "+") ? 1 : 0;
    return Optional.of(
        given.is(at, Token.Kind.NUMBER) ? given.get(at).text() : given.name(at) + given.string(at));
  }

  /** The same in lower case. */
  public Optional<String> value() {
    return exactValue().map(SetCommand::lower);
  }

  @Override
  public Optional<String> value(Evaluator arguments) {
    return value();
  }

  @Override
  public Optional<String> name(Evaluator arguments) {
    return Optional.of(name);
  }

  private static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }
}
