package reprise.postgres.sql.text;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the words in SQL that may name a role which it takes, asks about or gives something. */
public final class NamedRoles {
  private static final Set<String> SETTINGS = Set.of(SetCommand.ROLE, SetCommand.USER);
  private static final Set<String> BEFORE_ROLES = Set.of("to", "from", "role", "authorization");
  private static final Pattern ASKS = Pattern.compile("has_.*_privilege");
  private static final Pattern WORD = Pattern.compile("\"([^\"]+)\"|'([^'\\s]+)'|[\\w$]+");
  private static final Pattern IN_CODE =
      Pattern.compile(
          "(?i)\\bset\\s+((local|session)\\s+)?(role\\b(?!\\s*=)|session\\s+authorization)"
              + "|\\bset_config\\s*\\(\\s*'+(role|session_authorization)'");

  private NamedRoles() {}

  /** {@code valueOf} gives that of a string or a parameter, and otherwise nothing. */
  public static Stream<String> in(Tokens sql, Function<Tokens, String> valueOf) {
    if (sql.is(0, "do")) {
      return IntStream.range(0, sql.size()).mapToObj(sql::string).flatMap(NamedRoles::inCode);
    }
    if (takesRole(sql) || givesToRoles(sql)) {
      Tokens rest = sql.from(sql.is(0, "set") ? 2 : sql.find(0, BEFORE_ROLES) + 1);
      return IntStream.range(0, rest.size()).mapToObj(i -> rest.name(i) + rest.string(i));
    }
    return IntStream.range(0, sql.size())
        .filter(i -> sql.is(i + 1, "("))
        .mapToObj(i -> inCall(sql, i, valueOf))
        .filter(name -> !name.isEmpty());
  }

  /** All the words of code that takes a role. */
  public static Stream<String> inCode(String code) {
    return !IN_CODE.matcher(code).find()
        ? Stream.empty()
        : WORD.matcher(code)
            .results()
            .map(
                it ->
                    it.group(1) != null
                        ? it.group(1)
                        : it.group(2) != null ? it.group(2) : Tokens.of(it.group()).name(0));
  }

  private static boolean takesRole(Tokens sql) {
    return SetCommand.of(sql).filter(it -> it.isSet() && SETTINGS.contains(it.name())).isPresent();
  }

  private static boolean givesToRoles(Tokens sql) {
    return sql.is(0, "grant")
        || sql.is(0, "revoke")
        || ((sql.is(0, "create") || sql.is(0, "alter"))
            && (sql.has("owner", "to")
                || sql.has("authorization")
                || sql.is(1, "policy")
                || sql.is(1, "default", "privileges")));
  }

  private static String inCall(Tokens sql, int name, Function<Tokens, String> valueOf) {
    boolean sets = sql.is(name, "set_config");
    if (!sets && !ASKS.matcher(sql.name(name)).matches()) {
      return "";
    }
    List<Tokens> given = sql.inside(name + 1).split(",");
    String first = given.size() < 3 ? "" : valueOf.apply(given.getFirst());
    return !sets ? first : SETTINGS.contains(first) ? valueOf.apply(given.get(1)) : "";
  }
}
