package reprise.postgres.objects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import reprise.postgres.raw.Exchange;
import reprise.postgres.syntax.Expr;
import reprise.postgres.text.Tokens;

/** The strings that a statement or its code puts together, each as its parts in their order. */
final class Concatenations {
  /** These leave the letters of their only argument as they are, but for their case. */
  private static final Set<String> KEEP_LETTERS = Tokens.words("lower upper initcap");

  sealed interface Part {}

  record Text(String lowerCase) implements Part {
    Text {
      lowerCase = lowerCase.toLowerCase(Locale.ROOT);
    }
  }

  record Stored(Table table, long columns) implements Part {}

  private record Argument(int index) implements Part {}

  /** Only the outermost. A part that is computed in another way is taken to be empty. */
  private final IdentityHashMap<Expr, List<Part>> all = new IdentityHashMap<>(0);

  private final Set<Expr> castToTime = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Takes an operator or a call, after its operands. */
  void note(Term term, Scope scope) {
    List<Term> operands = term.operands();
    String name = term.expr() instanceof Expr.Call call ? call.name() : term.symbol();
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

  void noteCastToTime(Term value) {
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
    }
    return parts;
  }

  private static Part argument(Exchange call, int index) {
    byte[] value = index >= 0 && index < call.arguments.size() ? call.arguments.get(index) : null;
    String text = value == null ? "" : new String(value, ISO_8859_1);
    return new Text(call.statement.inline() ? Tokens.of(text).string(0) : text);
  }
}
