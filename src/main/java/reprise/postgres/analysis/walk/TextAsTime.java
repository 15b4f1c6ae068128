package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.ResultFacts;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.tables.ValueType.Trait;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Notes where computed text becomes a time, so that a word such as {@code now} reads the clock. */
record TextAsTime(Effects effects, Schema schema) {
  private static final Pattern FILLS_ROW = Pattern.compile("(jsonb?_)?populate_record.*");

  /** Their syntax names the types of their results. */
  private static final Set<String> DECLARE_TYPES =
      Tokens.words("xmltable json_table json_value json_query");

  private static final Set<String> TIME_TYPES =
      Tokens.words("date time timetz timestamp timestamptz daterange tsrange tstzrange");

  /** Whether a call's own syntax gives a result one of those types. */
  static boolean declaresAny(String function, List<Term> arguments, Set<String> types) {
    return DECLARE_TYPES.contains(function)
        && arguments.stream()
            .anyMatch(
                it ->
                    it.expr() instanceof Expr.Constant(String words)
                        && Tokens.of(words).hasAny(types));
  }

  void cast(Term operand, ValueType type) {
    if (type.is(Trait.TIME) && mayBeText(operand.type())) {
      effects.times.readsTextAsTime |=
          !(operand.expr() instanceof Expr.Constant)
              && !(operand.expr() instanceof Expr.Parameter && operand.is(Trait.ARGUMENT));
      if (!type.is(Trait.UNTYPED)) {
        noteStored(operand);
      }
    }
  }

  void call(String function, List<Term> arguments) {
    if (FILLS_ROW.matcher(function).matches() && arguments.size() > 1) {
      ValueType row = arguments.getFirst().type();
      if (row.is(Trait.TIME) || row.is(Trait.UNTYPED)) {
        unpack(arguments.get(1));
      }
    } else if (declaresAny(function, arguments, TIME_TYPES)) {
      arguments.forEach(this::unpack);
    } else if (TIME_TYPES.contains(function) && arguments.size() == 1) {
      // A cast in the form of a call.
      arguments.stream().filter(it -> it.type().isText()).forEach(this::unpack);
    }
  }

  /** Takes a document, such as JSON, of which some field becomes a time. */
  void unpack(Term document) {
    effects.times.readsTextAsTime = true;
    if (!noteColumn(document) && (document.is(Trait.STORED) || document.is(Trait.ROUTINE))) {
      effects.times.unpacksAnyText |=
          document.operands().isEmpty()
              || (document.expr() instanceof Expr.Call call && isOwn(call));
      document.operands().forEach(this::unpack);
    }
  }

  /** PL/pgSQL converts text to the type of a variable or of its result with no cast. */
  void assign(Code.Step step, ResultFacts rows, Code code, Scope.Context context) {
    List<ValueType> values = List.copyOf(rows.columns().values());
    List<Expr.Name> targets = step.targets();
    boolean returns = step.use() == Code.Use.RETURN || step.use() == Code.Use.RETURN_NEXT;
    effects.times.readsTextAsTime |= returns && rows.valueType().isText();
    for (int i = 0; i < values.size() && values.size() == targets.size(); i++) {
      effects.times.readsTextAsTime |=
          (values.get(i).isText() || values.get(i).is(Trait.UNTYPED))
              && mayBeTime(targets.get(i).parts(), code, context);
    }
  }

  private boolean mayBeTime(List<String> target, Code code, Scope.Context context) {
    Table firing = context.triggeredBy();
    if (firing != null && target.size() == 2 && target.getFirst().equals("new")) {
      ValueType column = firing.typeOf(target.getLast());
      return column.is(Trait.TIME) || column.oid() == 0;
    }
    List<Tokens> declared =
        code.types().stream()
            .filter(it -> target.equals(List.of(it.getKey())))
            .map(it -> it.getValue())
            .toList();
    return declared.isEmpty()
        || declared.stream()
            .anyMatch(
                it -> it.hasAny(TIME_TYPES) || !(ValueType.isNamedIn(it) || it.is(0, "record")));
  }

  private static boolean mayBeText(ValueType type) {
    return type.isText() || !type.is(Trait.TIME) || type.is(Trait.UNTYPED);
  }

  /** Notes the stored text that a value comes from. */
  private void noteStored(Term value) {
    new ConcatenationFinder(effects.concatenations).noteCastToTime(value, schema);
    if (noteColumn(value)) {
      return;
    }
    // A routine may read the text itself.
    effects.times.castsAnyText |=
        value.operands().isEmpty()
            ? value.is(Trait.VARIES) || value.is(Trait.QUERY)
            : value.expr() instanceof Expr.Call call && isOwn(call);
    value.operands().forEach(this::noteStored);
  }

  /** Tells whether the value is a table's column. */
  private boolean noteColumn(Term value) {
    if (value.field() instanceof Term.Field(Source source, String column)
        && source.table != null
        && !source.table.hasKind("v")) {
      effects.times.castColumns.merge(
          source.table, source.table.maskOrAll(List.of(column)), (a, b) -> a | b);
      return true;
    }
    return false;
  }

  private boolean isOwn(Expr.Call call) {
    return !schema.routines(call.name()).isEmpty();
  }
}
