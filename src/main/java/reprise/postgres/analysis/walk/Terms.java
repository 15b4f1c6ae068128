package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.keys.RelativeTimes;
import reprise.postgres.analysis.tables.Scale;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Command;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Follows an expression: resolves it, and notes what it reads, calls and may fail on. */
public final class Terms {
  /** The operators and the syntax that give a truth value, whatever their operands are. */
  static final Pattern TESTS =
      Pattern.compile(
          "(=|<>|[<>]=?|!?~~?\\*?|escape|and|or|not|in|between|is|isnull|notnull)( .*)?");

  /** Syntax that applies the database's own comparisons, if it has any for the types. */
  static final Pattern COMPARES =
      Pattern.compile("(not )?(in|between.*)|is.* distinct from|case.*");

  private static final Pattern KEEPS_NAMES =
      Pattern.compile("(=|<>|not in|in|is|isnull|notnull)( .*)?");

  private static final Pattern PASSES_TYPE = Pattern.compile("=|<>|[<>]=?|(not )?(in|between and)");
  private static final Set<String> GIVE_TEXT = Tokens.words("->> #>>");

  /** Date, time and timestamp, and the ranges of those. */
  private static final Set<Long> UNZONED = Set.of(1082L, 1083L, 1114L, 3908L, 3912L);

  private final Analysis analysis;
  private final Effects effects;
  private final Names names;
  final TextAsTime texts;

  Terms(Analysis analysis) {
    this.analysis = analysis;
    effects = analysis.effects;
    names = new Names(analysis);
    texts = new TextAsTime(effects, analysis.schema);
  }

  public List<Term> all(List<Expr> expressions, Scope scope) {
    return expressions.stream().map(it -> of(it, scope)).toList();
  }

  /** A condition, or anything else that picks rows. */
  Term test(Expr condition, Scope scope) {
    boolean before = scope.testing;
    scope.testing = true;
    Term term = of(condition, scope);
    scope.testing = before;
    scope.joinsSubquery |= term.is(Trait.QUERY);
    return term;
  }

  public Term of(Expr expr, Scope scope) {
    return switch (expr) {
      case Expr.Constant constant -> constant(constant);
      case Expr.Parameter parameter -> scope.mention(expr, parameter(parameter, scope));
      case Expr.Name name -> {
        Term term = ofObject(name, scope);
        if (term.is(Trait.OBJECT_ID) && name.parts().equals(List.of("tg_relid"))) {
          // It is a bare number, which a restore changes.
          effects.doubts.add(Doubt.SERVER_STATE);
        }
        yield term;
      }
      case Expr.Cast cast -> cast(cast, scope);
      case Expr.Operator operator -> operator(operator, scope);
      case Expr.Call call -> analysis.calls.of(call, scope);
      case Expr.Subquery subquery -> subquery(subquery, scope);
    };
  }

  /** Follows a value in a place where an OID only stands for its object, as in a regclass. */
  Term ofObject(Expr expr, Scope scope) {
    return expr instanceof Expr.Name name
        ? scope.mention(expr, column(names.resolve(name, scope), scope))
        : of(expr, scope);
  }

  /** Follows a value that is given a type. */
  Term of(Expr expr, ValueType to, Scope scope) {
    return to.is(Trait.OBJECT_ID) ? ofObject(expr, scope) : of(expr, scope);
  }

  /** Notes that a value is given a type: by a cast, or as it is stored or compared. */
  public void convert(Term value, ValueType to, Scope scope) {
    noteType(value, to, scope);
    if (value.is(Trait.OBJECT_ID) ? to.isNumericId() : to.is(Trait.OBJECT_ID) && isNumber(value)) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
    if (to.is(Trait.TIME)) {
      asTime(value, mayBeZoned(to), scope);
    }
  }

  private Term parameter(Expr.Parameter parameter, Scope scope) {
    String spelling = "$" + parameter.number();
    if (scope.context.nested()) {
      return Term.fixed(
          parameter,
          spelling,
          scope.context.typeOf(List.of(spelling), ValueType.PLAIN.with(Trait.VARIES)));
    }
    effects.parameter(parameter.number()).uses().note();
    return Term.fixed(
        parameter,
        spelling,
        ValueType.PLAIN.with(Trait.ARGUMENT).with(Scale.ofArgument(parameter.number() - 1)));
  }

  private void noteType(Term value, ValueType type, Scope scope) {
    if (value.expr() instanceof Expr.Parameter(int number) && !scope.context.nested()) {
      effects.parameter(number).uses().noteType(type.oid());
    }
  }

  /** A parameter that is compared with one column, and nothing else, gets that column's type. */
  private void noteComparison(List<Term> operands, Scope scope) {
    List<Term> typed =
        operands.stream().filter(it -> !(it.expr() instanceof Expr.Parameter)).toList();
    if (typed.size() == 1 && typed.getFirst().field() != null) {
      operands.forEach(it -> noteType(it, typed.getFirst().type(), scope));
    }
  }

  private static boolean mayBeZoned(ValueType type) {
    return !UNZONED.contains(type.oid());
  }

  private static boolean isNumber(Term value) {
    return value.type().isNumericId()
        || (value.expr() instanceof Expr.Constant(String source) && source.matches("'?\\d+'?"));
  }

  /** A restore gives objects other IDs, in another order. Only their names stay. */
  private static boolean usesObjectId(String symbol, List<Term> operands) {
    if (symbol.equals("||") || operands.stream().noneMatch(it -> it.is(Trait.OBJECT_ID))) {
      return false;
    }
    return !KEEPS_NAMES.matcher(symbol).matches()
        || operands.stream().anyMatch(it -> isNumber(it) || it.expr() instanceof Expr.Parameter);
  }

  private void asTime(Term value, boolean zoned, Scope scope) {
    if (value.expr() instanceof Expr.Parameter(int number) && !scope.context.nested()) {
      effects.times.parameters.add(number - 1);
    } else if (value.expr() instanceof Expr.Constant constant) {
      effects.times.hasStyledDate |=
          !scope.context.nested() && RelativeTimes.needsStyle(constant.source());
      if (RelativeTimes.isInTime(constant.source())) {
        effects.doubts.add(Doubt.VOLATILE);
      } else if (zoned && RelativeTimes.lacksZone(constant.source())) {
        effects.times.hasZonedTime |= !scope.context.nested();
        effects.times.callsZonedTime |= scope.context.nested();
      }
    } else if (!value.is(Trait.VARIES)
        && (value.symbol().matches("row|array") || value.type().isText())) {
      value.operands().forEach(operand -> asTime(operand, zoned, scope));
    }
  }

  /** Takes a constant or a trigger's argument, which may become a time. */
  void noteString(String text) {
    if (RelativeTimes.isAlone(text)) {
      effects.doubts.add(Doubt.VOLATILE);
    }
    effects.times.noteText(text);
  }

  private Term constant(Expr.Constant constant) {
    if (constant.isString()) {
      noteString(constant.source());
    }
    return Term.fixed(
        constant, constant.source(), ValueType.PLAIN.with(Scale.ofConstant(constant.source())));
  }

  /** A generated column may be computed as it is read. */
  private Term column(Term term, Scope scope) {
    if (term.field() instanceof Term.Field(Source source, String column)
        && source.table != null
        && source.table.isDerived(column)) {
      BadRowFinder.mayFail(term, scope);
    }
    return term;
  }

  private Term cast(Expr.Cast cast, Scope scope) {
    Term operand = of(cast.operand(), ValueType.PLAIN.as(cast), scope);
    ValueType type = Overloads.ofCast(analysis.schema, cast, operand.type());
    analysis.routines.call("::" + cast.type());
    analysis.routines.call("::" + cast.spelling());
    convert(operand, type, scope);
    texts.cast(operand, type);
    effects.session.mayNameTemporarySchema |= type.is(Trait.OBJECT_ID);
    Term term = Term.of(cast, cast.spelling(), List.of(operand), type);
    new ConcatenationFinder(effects.concatenations).note(term, scope, analysis.schema);
    if (!type.isText()) {
      BadRowFinder.mayFail(term, scope);
    }
    return term;
  }

  private Term operator(Expr.Operator operator, Scope scope) {
    String symbol = operator.symbol();
    List<Term> operands =
        KEEPS_NAMES.matcher(symbol).matches()
            ? operator.operands().stream().map(it -> ofObject(it, scope)).toList()
            : all(operator.operands(), scope);
    if (symbol.startsWith(".")) {
      analysis.builtins.field(symbol.substring(1));
      return analysis.calls.field(operator, symbol.substring(1), operands.getFirst(), scope);
    }
    boolean own = analysis.calls.operator(symbol, scope);
    boolean isTest = TESTS.matcher(symbol).matches();
    if (PASSES_TYPE.matcher(symbol).matches()) {
      noteComparison(operands, scope);
    }
    ValueType type = Term.typeFrom(operands).with(Scales.ofOperator(symbol, operands));
    if (symbol.equals("#=") && operands.size() == 2) {
      texts.unpack(operands.getLast());
    }
    if (type.is(Trait.TIME)) {
      boolean zoned = operands.stream().map(Term::type).allMatch(Terms::mayBeZoned);
      operands.forEach(operand -> asTime(operand, zoned, scope));
    }
    if (usesObjectId(symbol, operands)) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
    if (own) {
      type = type.with(Trait.UNTYPED);
    } else if (isTest) {
      type = type.as(16);
    } else if (GIVE_TEXT.contains(symbol)) {
      type = type.as(25);
    } else if (symbol.startsWith("collate") && !symbol.matches("collate.* (C|POSIX|default)")) {
      type = type.with(Trait.LOOSE);
    } else if (symbol.equals("/") && !operands.stream().allMatch(Terms::mayBeInteger)) {
      type = type.with(Trait.LOOSE);
    }
    if (!isTest) {
      type = Overloads.of(analysis.schema, symbol, operands).result(type);
    }
    Term term = Term.of(operator, symbol, operands, type);
    BadRowFinder.operator(effects.badRows, term, own, scope);
    analysis.approximate.note(term);
    new ConcatenationFinder(effects.concatenations).note(term, scope, analysis.schema);
    return term;
  }

  private static boolean mayBeInteger(Term term) {
    return term.type().oid() != ValueType.NUMERIC;
  }

  private Term subquery(Expr.Subquery subquery, Scope scope) {
    ResultFacts rows = analysis.run(subquery.query(), scope, Command.Locking.NONE);
    analysis.columnNames.note(subquery, rows);
    ValueType type = rows.valueType();
    switch (subquery.kind()) {
      case ONE_VALUE -> {
        if (!rows.isOneRow()) {
          scope.risk.mayFail(true);
        }
      }
      case ARRAY -> analysis.choices.openUnless(rows.order() == ResultFacts.Order.FIXED);
      case EXISTS -> type = type.as(16);
      case SET -> {}
    }
    Term term = Term.fixed(subquery, "subquery " + analysis.nextNumber(), type.with(Trait.QUERY));
    return analysis.results.noteSubquery(term.over(rows.correlated()), rows);
  }
}
