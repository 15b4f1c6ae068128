package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.BadRows;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Finds the computations that may fail on some rows, for a statement's {@link BadRows}. */
final class BadRowFinder {
  private static final Pattern TAKES_SPECIFIER =
      Pattern.compile("(!?~~?\\*?|escape)( .*)?|at time zone");

  private static final Pattern UNIFIES = Pattern.compile("(not )?in|case.*|array");

  private static final Pattern SAFE_SYNTAX = Pattern.compile("row|array|case.*|collate.*|\\[:?]");

  private static final Set<String> PICK_ONE = Tokens.words("coalesce nullif greatest least");

  private static final Set<String> SAFE_CALLS = Tokens.words("count sum avg min max lower upper");

  private static final Set<Long> ADD_UP_TO_A_LIMIT = Set.of(700L, 701L, 790L, 1186L);

  private BadRowFinder() {}

  /** Notes a computation that may fail, at each level whose rows it takes. */
  static void mayFail(Term term, Scope scope) {
    owners(term, scope).forEach(level -> level.risk.mayFail(isSpare(level, scope)));
  }

  /** Notes a pattern, a time zone or a count of rows. */
  static void specifies(Term term, Scope scope) {
    for (Scope level : owners(term, scope)) {
      level.risk.mayFailBeforeKeys(isSpare(level, scope));
    }
  }

  /** Whether making values of these types into one type rejects some. */
  static boolean mayNotUnify(List<ValueType> types) {
    return mayNotCompare(types)
        || types.stream().map(ValueType::oid).filter(ValueType.DATES::contains).distinct().count()
            > 1;
  }

  /** {@code own} is true if the database has operators of its own that it may mean. */
  static void operator(BadRows found, Term term, boolean own, Scope scope) {
    String symbol = term.symbol();
    List<Term> operands = term.operands();
    List<ValueType> types = operands.stream().map(Term::type).toList();
    if (symbol.matches("and|or|(not )?between.*")) {
      found.shield();
    }
    if (TAKES_SPECIFIER.matcher(symbol).matches()) {
      specifies(operands.getLast(), scope);
    }
    if (own
        || !isSafe(symbol, operands)
        || (UNIFIES.matcher(symbol).matches() ? mayNotUnify(types) : mayNotCompare(types))) {
      mayFail(term, scope);
    }
    noteFloatParameter(term, scope);
  }

  static void call(BadRows found, String name, Term term, Scope scope) {
    List<ValueType> types = term.operands().stream().map(Term::type).toList();
    if (name.equals("min") || name.equals("max")) {
      found.shield();
    }
    boolean safe =
        PICK_ONE.contains(name)
            ? !mayNotUnify(types)
            : SAFE_CALLS.contains(name)
                && !(name.matches("sum|avg")
                    && types.stream().anyMatch(it -> ADD_UP_TO_A_LIMIT.contains(it.oid())));
    if (!safe) {
      mayFail(term, scope);
    }
    noteFloatParameter(term, scope);
  }

  /**
   * Once all of a level has been followed. Returns whether it may fail on several rows. A lone row
   * is either needed or never met.
   */
  static boolean conclude(BadRows found, Scope scope) {
    if (scope.mayStop && !scope.sources.isEmpty()) {
      found.shield();
    }
    return found.include(scope.risk, new Proofs(scope, List.of()).hasOneOrder());
  }

  private static void noteFloatParameter(Term term, Scope scope) {
    if (term.operands().stream().anyMatch(it -> it.type().oid() == ValueType.NUMERIC)
        && term.operands().stream().anyMatch(it -> it.expr() instanceof Expr.Parameter)) {
      for (Scope level : owners(term, scope)) {
        level.risk.mayFailBesideFloats(isSpare(level, scope));
      }
    }
  }

  private static List<Scope> owners(Term term, Scope scope) {
    return term.sources() == 0
        ? List.of()
        : scope.levels().stream().filter(it -> (it.bits() & term.sources()) != 0).toList();
  }

  private static boolean isSpare(Scope level, Scope at) {
    return level != at || level.testing || level.mayStop;
  }

  private static boolean isSafe(String symbol, List<Term> operands) {
    return switch (symbol) {
      case "||" ->
          operands.stream()
              .allMatch(
                  it ->
                      it.sources() == 0
                          || it.type().isText()
                          || it.type().isInteger()
                          || it.symbol().equals("||"));
      case "->", "->>" -> operands.getFirst().type().oid() != ValueType.JSON;
      case "@>", "<@", "&&" ->
          operands.stream().noneMatch(it -> it.type().oid() == ValueType.INT_ARRAY);
      default -> Terms.TESTS.matcher(symbol).matches() || SAFE_SYNTAX.matcher(symbol).matches();
    };
  }

  /** The implicit casts that reject some values. */
  private static boolean mayNotCompare(List<ValueType> types) {
    List<Long> oids = types.stream().map(ValueType::oid).toList();
    return (oids.contains(ValueType.NUMERIC) && types.stream().anyMatch(it -> it.is(Trait.FLOAT)))
        || (oids.contains(ValueType.BIGINT) && oids.contains(ValueType.OID))
        || oids.contains(ValueType.MACADDR8);
  }
}
