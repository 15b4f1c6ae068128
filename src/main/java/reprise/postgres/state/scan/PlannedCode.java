package reprise.postgres.state.scan;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Finds the tables that a session cannot query without running a lesser user's code with its own
 * rights. To plan any query, the server works out the constant parts of the table's indexes,
 * partition keys and statistics. Only a call that is given a column is known to be left alone.
 */
public final class PlannedCode {
  private static final String SCRIPT = Database.script(PlannedCode.class, "planned-code.sql");
  private static final int MAX_DEPTH = 8;

  /** With these, an expression that names a column may still come out constant. */
  private static final Set<String> SHORTCUTS =
      Tokens.words("case and or not is in coalesce nullif null row select");

  private static final Set<String> CHOOSE_BY_FIRST = Tokens.words("coalesce nullif");

  /** Of constants that are not null, these make none that is. Some are parts of types' names. */
  private static final Set<String> KEEP_A_VALUE =
      Tokens.words(
          "abs all any bit char character chr decimal for from interval length like lower"
              + " make_interval numeric power repeat sqrt time timestamp to_tsvector upper varchar"
              + " varying zone");

  private static final Set<String> MAY_FIND_NOTHING =
      Set.of("->", "->>", "#>", "#>>", "@?", "@@", "#", "##", "<->");

  private record Routine(String sqlBody, String defaults, Set<String> parameters) {}

  private final Map<String, List<Routine>> routines = new HashMap<>();

  /** The operators and types that call one of them. */
  private final Set<String> callers = new HashSet<>();

  private PlannedCode() {}

  /** By OID, each such table and all of its partition tree, with the reason in words. */
  public static Map<Long, String> tablesOf(Database database) {
    var code = new PlannedCode();
    var uses = new ArrayList<List<String>>();
    for (List<String> row : database.rows(SCRIPT)) {
      String name = row.get(1);
      switch (row.getFirst()) {
        case "routine" ->
            code.routines
                .computeIfAbsent(name, _ -> new ArrayList<>())
                .add(new Routine(row.get(2), row.get(3), names(row.get(4))));
        case "caller" -> code.callers.add(name);
        default -> uses.add(row);
      }
    }
    var tables = new HashMap<Long, String>();
    for (List<String> use : uses) {
      String name = use.get(1);
      Tokens text = Tokens.of(use.get(2));
      boolean byName = IntStream.range(0, text.size()).anyMatch(i -> isCall(text, i, name));
      (byName ? code.runBy(text, names(use.get(4)), 0) : Optional.of(name))
          .ifPresent(
              routine ->
                  tables.put(
                      Long.valueOf(use.getFirst()),
                      "the server may run the function %s to plan it, for %s"
                          .formatted(routine, use.get(3))));
    }
    return tables;
  }

  /** The first routine that planning the code may run. {@code varying} are no constants in it. */
  private Optional<String> runBy(Tokens code, Set<String> varying, int depth) {
    for (int i = 0; i < code.size(); i++) {
      String name = code.is(i, Token.Kind.SYMBOL) ? code.get(i).text() : code.name(i);
      if (depth > 0 && callers.contains(name)) {
        return Optional.of("behind " + name);
      }
      if (!routines.containsKey(name) || !(code.is(i + 1, "(") || code.is(i - 2, ")", "."))) {
        continue;
      }
      List<Tokens> arguments = code.is(i + 1, "(") ? code.inside(i + 1).split(",") : List.of();
      long variable = arguments.stream().filter(it -> varies(it, varying)).count();
      if (variable == 0 || depth == MAX_DEPTH) {
        return Optional.of(name);
      }
      for (Routine routine : routines.getOrDefault(name, List.of())) {
        // The server puts a SQL function's body in the place of its call.
        Set<String> given =
            variable == arguments.size() && routine.defaults.isEmpty()
                ? routine.parameters
                : Set.of();
        Optional<String> inner =
            runBy(Tokens.of(routine.defaults), Set.of(), depth + 1)
                .or(() -> runBy(Tokens.of(routine.sqlBody), given, depth + 1));
        if (inner.isPresent()) {
          return inner;
        }
      }
    }
    return Optional.empty();
  }

  private boolean varies(Tokens argument, Set<String> varying) {
    boolean found = false;
    for (int i = 0; i < argument.size(); i++) {
      boolean choice = argument.is(i, "case");
      if (choice || (argument.isAny(i, CHOOSE_BY_FIRST) && argument.is(i + 1, "("))) {
        // Nothing is chosen ahead of time while the first operand is unknown.
        int first = i + (choice ? 1 : 2);
        Tokens head = argument.slice(first, argument.find(first, Set.of("then", ",")));
        if (!varies(head, varying)) {
          return false;
        }
        found = true;
        i = argument.find(first, Set.of());
      } else if (argument.is(i, "is", "null") || argument.is(i, "is", "not", "null")) {
        i += argument.is(i + 1, "not") ? 2 : 1;
      } else if (argument.isAny(i, SHORTCUTS) || mayBeNull(argument, i, varying, found)) {
        return false;
      } else {
        found |= isOneOf(argument, i, varying);
      }
    }
    return found;
  }

  /**
   * Whether a part that begins here may come out as a constant null. The planner then makes that of
   * any strict operator that it is given to.
   */
  private boolean mayBeNull(Tokens code, int index, Set<String> varying, boolean behindAColumn) {
    if (!code.is(index, "(")) {
      return !behindAColumn && findsNothing(code, index);
    }
    Tokens inner = code.inside(index);
    String called = code.name(index - 1);
    if (IntStream.range(0, inner.size()).anyMatch(i -> isOneOf(inner, i, varying))) {
      return routines.getOrDefault(called, List.of()).stream().anyMatch(PlannedCode::mayIgnore);
    }
    return !(called.isEmpty() || KEEP_A_VALUE.contains(called))
        || code.isAny(index + inner.size() + 2, Set.of("[", "."))
        || IntStream.range(0, inner.size()).anyMatch(i -> findsNothing(inner, i));
  }

  /** Whether the server may put a constant in the place of its call. */
  private static boolean mayIgnore(Routine routine) {
    Tokens body = Tokens.of(routine.sqlBody);
    return body.size() > 0
        && IntStream.range(0, body.size()).noneMatch(i -> isOneOf(body, i, routine.parameters));
  }

  private static boolean findsNothing(Tokens code, int index) {
    return code.is(index, Token.Kind.SYMBOL) && MAY_FIND_NOTHING.contains(code.get(index).text());
  }

  private static boolean isOneOf(Tokens code, int index, Set<String> values) {
    return !code.isAny(index - 1, Set.of("::", ".", "as", "collate"))
        && !code.isAny(index + 1, Set.of("(", ".", "=>", ":="))
        && !code.is(index + 1, Token.Kind.STRING)
        && !code.is(index, "when")
        && values.contains(
            code.is(index, Token.Kind.PARAMETER) ? code.get(index).text() : code.name(index));
  }

  private static boolean isCall(Tokens code, int index, String routine) {
    return code.name(index).equals(routine) && code.is(index + 1, "(");
  }

  private static Set<String> names(String joined) {
    var names = new HashSet<>(List.of(joined.split("\u001F", -1)));
    names.remove("");
    return names;
  }
}
