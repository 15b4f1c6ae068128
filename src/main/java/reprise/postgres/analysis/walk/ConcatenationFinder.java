package reprise.postgres.analysis.walk;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Concatenations;
import reprise.postgres.analysis.effects.Concatenations.Argument;
import reprise.postgres.analysis.effects.Concatenations.Part;
import reprise.postgres.analysis.effects.Concatenations.Stored;
import reprise.postgres.analysis.effects.Concatenations.Text;
import reprise.postgres.analysis.effects.Concatenations.Unknown;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** Follows how strings are put together, for a statement's {@link Concatenations}. */
record ConcatenationFinder(Concatenations found) {
  /** These leave the letters of their only argument as they are, but for their case. */
  private static final Set<String> KEEP_LETTERS = Tokens.words("lower upper initcap");

  /** These are followed, pass values on whole, or give no letters. Any other may spell a word. */
  private static final Pattern MAKE_NO_WORDS =
      Pattern.compile(
          "concat(_ws)?|to_char|coalesce|nullif|greatest|least|min|max|mode|percentile_.*|lag|lead|.*_value"
              + "|.*json.*|array_(?!to_).*|unnest|cardinality|generate_.*|grouping|quote_.*|text"
              + "|current_.*|(session_)?user|set_config|pg_.*|txid_.*|has_.*|(next|curr|last|set)val"
              + "|now|age|extract|(date|make|justify)(_.*)?|.*time.*|to_(date|number|hex|reg.*)"
              + "|.*range.*|.*uuid.*|md5|sha[0-9]+|hash.*|.*length|(str)?pos(ition)?|starts_with"
              + "|.*to_ts(vector|query)|setweight|.*rank.*|row_number|ntile|count|sum|avg|every"
              + "|(bool|bit|stddev|var)(_.*)?|random.*|abs|round|trunc|floor|ceil(ing)?|sign|mod|div"
              + "|sqrt|exp|ln|log|pow(er)?");

  /** These make no word unless they are told which letters to take off. */
  private static final Set<String> TRIMS = Tokens.words("trim btrim ltrim rtrim");

  /** A length that may cut a text down to a word. */
  private static final Pattern SHORT_LENGTH = Pattern.compile("\\( [1-9] \\)");

  /** Takes an operator, a call or a cast, after its operands. */
  void note(Term term, Scope scope, Schema schema) {
    List<Term> operands = term.operands();
    String name = term.expr() instanceof Expr.Call call ? call.name() : term.symbol();
    found.rewritesLetters |= rewritesLetters(term, schema);
    if (name.equals("to_char") && !operands.isEmpty()) {
      found.all.put(term.expr(), take(operands.getLast(), scope));
    }
    boolean separated = name.equals("concat_ws");
    if (operands.size() < 2 || !(separated || name.equals("||") || name.equals("concat"))) {
      return;
    }
    List<Part> separator = separated ? take(operands.getFirst(), scope) : List.of();
    int first = separated ? 1 : 0;
    List<Part> parts = take(operands.get(first), scope);
    for (Term operand : operands.subList(first + 1, operands.size())) {
      parts.addAll(separator);
      parts.addAll(take(operand, scope));
    }
    found.all.put(term.expr(), parts);
  }

  /** A routine that can be read is followed instead. */
  private static boolean rewritesLetters(Term term, Schema schema) {
    if (term.expr() instanceof Expr.Cast cast) {
      return term.type().isText() && SHORT_LENGTH.matcher(cast.spelling()).find();
    }
    if (!(term.expr() instanceof Expr.Call call)) {
      return false;
    }
    String name = call.name();
    List<Expr> arguments = call.arguments();
    List<Catalog.Routine> own = schema.routines(name);
    if (TRIMS.contains(name)) {
      return arguments.size() > 1;
    }
    return !(arguments.isEmpty()
        || KEEP_LETTERS.contains(name)
        || MAKE_NO_WORDS.matcher(name).matches()
        || (!own.isEmpty() && own.stream().allMatch(Catalog.Routine::isReadable)));
  }

  void noteCastToTime(Term value, Schema schema) {
    found.castsRewritten |= rewritesLetters(value, schema);
    if (found.all.containsKey(value.expr())) {
      found.castToTime.add(value.expr());
    }
  }

  private List<Part> take(Term value, Scope scope) {
    List<Part> inner = found.all.remove(value.expr());
    if (inner != null) {
      return inner;
    }
    if (value.operands().size() == 1
        && (value.expr() instanceof Expr.Cast
            || (value.expr() instanceof Expr.Call call && KEEP_LETTERS.contains(call.name())))) {
      return take(value.operands().getFirst(), scope);
    }
    var parts = new ArrayList<Part>();
    if (value.expr() instanceof Expr.Constant constant) {
      parts.add(new Text(constant.string()));
    } else if (value.expr() instanceof Expr.Parameter(int number) && !scope.context.nested()) {
      parts.add(new Argument(number - 1));
    } else if (value.field() instanceof Term.Field(Source source, String column)
        && source.table != null) {
      parts.add(new Stored(source.table, source.table.maskOrAll(List.of(column))));
    } else if ((value.is(ValueType.Trait.VARIES) || !value.operands().isEmpty())
        && value.type().mayHoldText()) {
      parts.add(new Unknown());
    }
    return parts;
  }
}
