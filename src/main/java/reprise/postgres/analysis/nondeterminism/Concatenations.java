package reprise.postgres.analysis.nondeterminism;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.Schema;
import reprise.postgres.analysis.catalog.Table;
import reprise.postgres.analysis.walk.Scope;
import reprise.postgres.analysis.walk.Source;
import reprise.postgres.analysis.walk.Term;
import reprise.postgres.analysis.walk.ValueType;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** The strings that a statement or its code puts together, each as its parts in their order. */
public final class Concatenations {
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

  sealed interface Part {}

  /** A variable, or another value that may be any text. */
  record Unknown() implements Part {}

  /** Letters alone lose their double quotes, as in a template of {@code to_char}. */
  record Text(String lowerCase) implements Part {
    Text {
      lowerCase = lowerCase.toLowerCase(Locale.ROOT);
      if (lowerCase.chars().allMatch(it -> it == '"' || Character.isLetter(it))) {
        lowerCase = lowerCase.replace("\"", "");
      }
    }
  }

  record Stored(Table table, long columns) implements Part {}

  private record Argument(int index) implements Part {}

  /** Only the outermost. */
  private final IdentityHashMap<Expr, List<Part>> all = new IdentityHashMap<>(0);

  private final Set<Expr> castToTime = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Whether it makes text that cannot be followed. */
  boolean rewritesLetters;

  /** Whether it casts such text to a time. */
  boolean castsRewritten;

  /** Takes an operator, a call or a cast, after its operands. */
  public void note(Term term, Scope scope, Schema schema) {
    List<Term> operands = term.operands();
    String name = term.expr() instanceof Expr.Call call ? call.name() : term.symbol();
    rewritesLetters |= rewritesLetters(term, schema);
    if (name.equals("to_char") && !operands.isEmpty()) {
      all.put(term.expr(), take(operands.getLast(), scope));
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
    all.put(term.expr(), parts);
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

  public void noteCastToTime(Term value, Schema schema) {
    castsRewritten |= rewritesLetters(value, schema);
    if (all.containsKey(value.expr())) {
      castToTime.add(value.expr());
    }
  }

  /** With that execution's arguments as text. */
  List<List<Part>> in(Exchange call) {
    return all.isEmpty() ? List.of() : all.values().stream().map(it -> bind(it, call)).toList();
  }

  /** Likewise, those that it casts to a time. */
  List<List<Part>> castIn(Exchange call) {
    return castToTime.isEmpty()
        ? List.of()
        : castToTime.stream().map(it -> bind(all.getOrDefault(it, List.of()), call)).toList();
  }

  private static List<Part> bind(List<Part> parts, Exchange call) {
    return parts.stream()
        .map(it -> it instanceof Argument(int index) ? argument(call, index) : it)
        .toList();
  }

  private List<Part> take(Term value, Scope scope) {
    List<Part> inner = all.remove(value.expr());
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
        && StoredTimes.mayHoldText(value.type())) {
      parts.add(new Unknown());
    }
    return parts;
  }

  private static Part argument(Exchange call, int index) {
    byte[] value = index >= 0 && index < call.arguments.size() ? call.arguments.get(index) : null;
    String text = value == null ? "" : new String(value, ISO_8859_1);
    return new Text(call.statement.inline() ? Tokens.of(text).string(0) : text);
  }
}
