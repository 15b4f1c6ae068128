package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.walk.ValueType.Trait;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/**
 * Whether a statement may fail on some rows, and leaves it to the plan and the rows' order whether
 * it comes to those. Anything may fail on some value, unless it is known not to.
 */
public final class BadRows {
  private static final Pattern ERRORS = Pattern.compile("(21|22|P0).*");
  private static final Pattern TAKES_SPECIFIER =
      Pattern.compile("(!?~~?\\*?|escape)( .*)?|at time zone");
  private static final Pattern UNIFIES = Pattern.compile("(not )?in|case.*|array");
  private static final Pattern SAFE_SYNTAX = Pattern.compile("row|array|case.*|collate.*|\\[:?]");
  private static final Set<String> PICK_ONE = Tokens.words("coalesce nullif greatest least");
  private static final Set<String> SAFE_CALLS = Tokens.words("count sum avg min max lower upper");
  private static final Set<Long> ADD_UP_TO_A_LIMIT = Set.of(700L, 701L, 790L, 1186L);

  /** The rows on which it does something that may fail. */
  private enum Reach {
    NONE,
    SEVERAL_ROWS,
    /** Also rows that it has no use for. */
    SPARE_ROWS;

    static Reach of(boolean spare) {
      return spare ? SPARE_ROWS : SEVERAL_ROWS;
    }

    Reach or(Reach other) {
      return compareTo(other) < 0 ? other : this;
    }
  }

  /** What may fail on the rows of one level of a statement. */
  static final class Risk {
    private Reach reach = Reach.NONE;

    /** What it adds to that if it has a float parameter, to which numeric columns are cast. */
    private Reach besideFloats = Reach.NONE;

    /** What counts even if a key picks its row, since a scan tests cheaper conditions first. */
    private Reach beforeKeys = Reach.NONE;

    void mayFail(boolean spare) {
      reach = reach.or(Reach.of(spare));
    }
  }

  private final Risk all = new Risk();

  /** Whether a plan can spare it rows. One condition on one table meets every row. */
  private boolean shields;

  /** Whether it is an error that a row's values can cause in a query. */
  public static boolean mayCause(Outcome outcome) {
    return outcome.failed() && ERRORS.matcher(outcome.sqlState()).matches();
  }

  /** Whether another plan or order of rows may decide if it fails, or with which error. */
  public boolean mayDecide(Statement statement, Outcome captured) {
    Reach reach =
        Table.hasFloat(statement.parameterTypes()) ? all.reach.or(all.besideFloats) : all.reach;
    return captured.failed()
        ? reach != Reach.NONE && mayCause(captured)
        : reach == Reach.SPARE_ROWS && shields;
  }

  public boolean mayFail() {
    return all.reach != Reach.NONE;
  }

  /** Notes a computation that may fail, at each level whose rows it takes. */
  static void mayFail(Term term, Scope scope) {
    owners(term, scope).forEach(level -> level.risk.mayFail(isSpare(level, scope)));
  }

  /** Notes a pattern, a time zone or a count of rows. */
  static void specifies(Term term, Scope scope) {
    for (Scope level : owners(term, scope)) {
      level.risk.beforeKeys = level.risk.beforeKeys.or(Reach.of(isSpare(level, scope)));
    }
  }

  /** Whether making values of these types into one type rejects some. */
  static boolean mayNotUnify(List<ValueType> types) {
    return mayNotCompare(types)
        || types.stream().map(ValueType::oid).filter(ValueType.DATES::contains).distinct().count()
            > 1;
  }

  /** {@code own} is true if the database has operators of its own that it may mean. */
  void operator(Term term, boolean own, Scope scope) {
    String symbol = term.symbol();
    List<Term> operands = term.operands();
    List<ValueType> types = operands.stream().map(Term::type).toList();
    shields |= symbol.matches("and|or|(not )?between.*");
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

  void call(String name, Term term, Scope scope) {
    List<ValueType> types = term.operands().stream().map(Term::type).toList();
    shields |= name.equals("min") || name.equals("max");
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

  /** Notes code that raises messages for as many rows as the server runs it on. */
  void raisesOnSpareRows() {
    all.mayFail(true);
    shields = true;
  }

  void shield() {
    shields = true;
  }

  /**
   * Once all of a level has been followed. Returns whether it may fail on several rows. A lone row
   * is either needed or never met.
   */
  boolean conclude(Scope scope) {
    shields |= scope.mayStop && !scope.sources.isEmpty();
    all.reach = all.reach.or(scope.risk.beforeKeys);
    if (!new Proofs(scope, List.of()).hasOneOrder()) {
      all.reach = all.reach.or(scope.risk.reach);
      all.besideFloats = all.besideFloats.or(scope.risk.besideFloats);
      return scope.risk.reach != Reach.NONE;
    }
    return false;
  }

  /** Once all of the statement has been followed. */
  void judge(int accesses) {
    shields |= accesses > 1;
  }

  private static void noteFloatParameter(Term term, Scope scope) {
    if (term.operands().stream().anyMatch(it -> it.type().oid() == ValueType.NUMERIC)
        && term.operands().stream().anyMatch(it -> it.expr() instanceof Expr.Parameter)) {
      for (Scope level : owners(term, scope)) {
        level.risk.besideFloats = level.risk.besideFloats.or(Reach.of(isSpare(level, scope)));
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
