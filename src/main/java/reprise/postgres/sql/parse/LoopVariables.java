package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Finds the loops over a query's rows whose rounds pass nothing to each other through variables,
 * but for sums. Any token with a variable's name counts as a use of it.
 */
final class LoopVariables {
  private static final Set<String> TIE_ROUNDS =
      Tokens.words(
          "exit return declare get open fetch move close execute call commit rollback"
              + " debug log info notice warning");
  private static final Set<String> SET_FOUND = Tokens.words("select perform insert update delete");
  private static final Set<String> INTEGERS =
      Tokens.words("smallint int integer bigint int2 int4 int8");

  /** An assignment or an SQL statement, by its tokens, its depth and its last step. */
  record Simple(int start, int end, int depth, int step) {}

  /** A loop, by its first token, its body's tokens and depth, and its steps from the query on. */
  record Span(int start, int body, int end, int depth, int query, int endStep) {}

  final List<Simple> simples = new ArrayList<>();
  final List<Span> loops = new ArrayList<>(0);

  private final Tokens code;
  private final List<Code.Step> steps;
  private final List<Map.Entry<String, Tokens>> types;

  LoopVariables(Tokens code, List<Code.Step> steps, List<Map.Entry<String, Tokens>> types) {
    this.code = code;
    this.steps = steps;
    this.types = types;
  }

  /** The code must have no label, alias or exception handler. */
  void addTo(Locals locals) {
    for (Span loop : loops) {
      Locals.Loop found = describe(loop);
      if (found != null) {
        locals.independentLoops.put(loop.query, found);
      }
    }
  }

  private Locals.@Nullable Loop describe(Span loop) {
    if (IntStream.range(loop.body, loop.end).anyMatch(this::tiesRounds)
        || !uses("found", loop.body, loop.end).allMatch(it -> testedBy(it) != null)) {
      return null;
    }
    Set<String> rows = assignedBy(loop.query, loop.query + 1);
    var sums = new HashMap<Integer, Integer>();
    for (String variable : assignedBy(loop.query, loop.endStep)) {
      Tokens type = typeOf(variable);
      if (type == null) {
        return null;
      }
      boolean isOwn = (rows.contains(variable) || isSetFirst(variable, loop));
      if (isOwn ? isUsedOutside(variable, loop) : !isSum(variable, type, loop, sums)) {
        return null;
      }
    }
    var mustFind = new HashSet<Integer>();
    uses("found", loop.body, loop.end)
        .filter(it -> code.is(it - 1, "not", "found", "then", "raise"))
        .mapToObj(this::testedBy)
        .forEach(it -> mustFind.add(it == null ? -1 : it.step));
    return new Locals.Loop(
        loop.endStep, sums, mustFind, uses("found", loop.body, loop.end).findAny().isPresent());
  }

  /** Whether a command begins there that may end the loop, or show the order of its rounds. */
  private boolean tiesRounds(int token) {
    return code.isAny(token, TIE_ROUNDS)
        && (code.isAny(token - 1, Tokens.BEFORE_COMMAND)
            || code.is(token - 1, "raise")
            || code.is(token, "execute"));
  }

  /** The statement that has set FOUND, if it comes just before an IF that tests only that. */
  private @Nullable Simple testedBy(int found) {
    int test = found - (code.is(found - 1, "not") ? 2 : 1);
    return simples.stream()
        .filter(it -> it.end == test && code.isAny(it.start, SET_FOUND))
        .filter(_ -> code.is(test, "if") && code.is(found + 1, "then"))
        .findAny()
        .orElse(null);
  }

  private Set<String> assignedBy(int from, int to) {
    var names = new HashSet<String>();
    steps.subList(from, to).stream()
        .flatMap(it -> it.targets().stream())
        .forEach(it -> names.add(it.parts().getFirst()));
    return names;
  }

  /** Null unless only the outermost block declares it. */
  private @Nullable Tokens typeOf(String variable) {
    List<Tokens> all =
        types.stream().filter(it -> it.getKey().equals(variable)).map(Map.Entry::getValue).toList();
    return all.size() == 1 && uses(variable, 0, declarations()).count() == 1
        ? all.getFirst()
        : null;
  }

  /** Whether each round gives it a whole new value before any use. */
  private boolean isSetFirst(String variable, Span loop) {
    int first = uses(variable, loop.body, loop.end).findFirst().orElse(-1);
    return simples.stream()
        .filter(it -> it.start <= first && first < it.end && it.depth == loop.depth)
        .anyMatch(
            it ->
                uses(variable, it.start, it.end).count() == 1
                    && !code.is(first + 1, "[")
                    && setsOnly(it, variable, false));
  }

  /** Another loop that gives it its own rows does not count. */
  private boolean isUsedOutside(String variable, Span loop) {
    return uses(variable, declarations(), code.size())
        .anyMatch(
            use ->
                !(use >= loop.body && use < loop.end)
                    && loops.stream().noneMatch(it -> isRowOf(variable, use, it, loop)));
  }

  private boolean isRowOf(String variable, int use, Span other, Span loop) {
    boolean isApart = other.end <= loop.start || other.start >= loop.end;
    return (isApart || other.equals(loop))
        && assignedBy(other.query, other.query + 1).contains(variable)
        && use > other.start
        && use < other.end
        && (use >= other.body || use < code.find(other.start, Set.of("in")));
  }

  /** Whether the loop only adds to it. If so, notes the steps that do. */
  private boolean isSum(String variable, Tokens type, Span loop, Map<Integer, Integer> sums) {
    OptionalInt digits = digitsOf(type);
    List<Simple> adding =
        simples.stream()
            .filter(it -> it.start >= loop.body && it.end <= loop.end && adds(it, variable))
            .toList();
    if (digits.isEmpty() || uses(variable, loop.body, loop.end).count() != 2L * adding.size()) {
      return false;
    }
    adding.forEach(it -> sums.put(it.step, digits.getAsInt()));
    return true;
  }

  private boolean adds(Simple statement, String variable) {
    if (!(code.name(statement.start).equals(variable)
        && setsOnly(statement, variable, true)
        && steps.get(statement.step).command() instanceof Command.Query query
        && query.isBare()
        && query.body() instanceof Command.Select select
        && select.from().isEmpty()
        && select.where() == null
        && select.targets().size() == 1)) {
      return false;
    }
    Expr left = select.targets().getFirst().value();
    while (left instanceof Expr.Operator(String symbol, List<Expr> operands)
        && symbol.matches("[+-]")
        && operands.size() == 2) {
      left = operands.getFirst();
    }
    return left.equals(new Expr.Name(List.of(variable), false));
  }

  private boolean setsOnly(Simple statement, String variable, boolean noOther) {
    List<Expr.Name> targets = steps.get(statement.step).targets();
    return targets.contains(new Expr.Name(List.of(variable), false))
        && (!noOther || targets.size() == 1);
  }

  /** How many a number of that type keeps behind its point. Empty for any other type. */
  private static OptionalInt digitsOf(Tokens type) {
    if (type.size() == 1 && type.isAny(0, INTEGERS)) {
      return OptionalInt.of(0);
    } else if (!type.isAny(0, Code.DECIMAL_TYPES)) {
      return OptionalInt.empty();
    } else if (type.size() == 1) {
      return OptionalInt.of(Integer.MAX_VALUE);
    }
    return type.size() == 6
            && type.is(4, Token.Kind.NUMBER)
            && type.get(4).text().matches("\\d\\d?")
        ? OptionalInt.of(Integer.parseInt(type.get(4).text()))
        : OptionalInt.empty();
  }

  /** Where the outermost block's end. */
  private int declarations() {
    return IntStream.range(0, code.size()).filter(it -> code.is(it, "begin")).findFirst().orElse(0);
  }

  private IntStream uses(String variable, int from, int to) {
    return IntStream.range(from, to).filter(it -> code.name(it).equals(variable));
  }
}
