package reprise.postgres.analysis.effects;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Tokens;

/** The strings that a statement or its code puts together, each as its parts in their order. */
public final class Concatenations {

  public sealed interface Part {}

  /** A variable, or another value that may be any text. */
  public record Unknown() implements Part {}

  /** Letters alone lose their double quotes, as in a template of {@code to_char}. */
  public record Text(String lowerCase) implements Part {
    public Text {
      lowerCase = lowerCase.toLowerCase(Locale.ROOT);
      if (lowerCase.chars().allMatch(it -> it == '"' || Character.isLetter(it))) {
        lowerCase = lowerCase.replace("\"", "");
      }
    }
  }

  public record Stored(Table table, long columns) implements Part {}

  public record Argument(int index) implements Part {}

  /** Only the outermost. */
  public final IdentityHashMap<Expr, List<Part>> all = new IdentityHashMap<>(0);

  public final Set<Expr> castToTime = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** Whether it makes text that cannot be followed. */
  public boolean rewritesLetters;

  /** Whether it casts such text to a time. */
  public boolean castsRewritten;

  /** With that execution's arguments as text. */
  public List<List<Part>> in(Exchange call) {
    return all.isEmpty() ? List.of() : all.values().stream().map(it -> bind(it, call)).toList();
  }

  /** Likewise, those that it casts to a time. */
  public List<List<Part>> castIn(Exchange call) {
    return castToTime.isEmpty()
        ? List.of()
        : castToTime.stream().map(it -> bind(all.getOrDefault(it, List.of()), call)).toList();
  }

  private static List<Part> bind(List<Part> parts, Exchange call) {
    return parts.stream()
        .map(it -> it instanceof Argument(int index) ? argument(call, index) : it)
        .toList();
  }

  private static Part argument(Exchange call, int index) {
    byte[] value = index >= 0 && index < call.arguments.size() ? call.arguments.get(index) : null;
    String text = value == null ? "" : new String(value, ISO_8859_1);
    return new Text(call.statement.inline() ? Tokens.of(text).string(0) : text);
  }
}
