package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.keys.KeyValues.Family;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/** The {@link KeyValues} of cells and arguments that may be null, or arrays. */
public final class ValueNumbers {
  public static final long UNKNOWN = Long.MIN_VALUE;
  public static final long NULL = UNKNOWN + 1;

  /** No value has this number. */
  public static final long ABSENT = UNKNOWN + 2;

  /** The types of arrays, and those of their elements. */
  private static final Map<Integer, Integer> ELEMENTS =
      Map.of(1005, 21, 1007, 23, 1016, 20, 1009, 25, 1014, 1042, 1015, 1043, 2951, 2950);

  private ValueNumbers() {}

  /** The type of an array's elements, or 0. */
  public static int elementOf(long type) {
    return ELEMENTS.getOrDefault((int) type, 0);
  }

  public static long ofCell(Catalog.Column column, Map<String, @Nullable String> row) {
    String text = row.get(column.name());
    return text == null && !row.containsKey(column.name()) ? UNKNOWN : ofCell(column, text);
  }

  public static long ofText(String text) {
    return of(KeyValues.ofText(Family.TEXT, text));
  }

  /** All values of a column that cannot be placed count as equal, unless they are {@link Times}. */
  public static long ofCell(Catalog.Column column, @Nullable String text) {
    Family family = Family.of(column).orElse(null);
    if (text != null && Times.has(column.type())) {
      return Times.ofCell(text, column.type());
    }
    return text == null ? NULL : family == null ? 0 : of(KeyValues.ofText(family, text));
  }

  public static long of(RowReach.Value value, Family family, Exchange call) {
    String source = source(value, call);
    if (source != null) {
      return source.equalsIgnoreCase("null") ? NULL : of(KeyValues.ofLiteral(family, source));
    }
    if (!(value instanceof RowReach.Parameter parameter) || !isGiven(parameter.index(), call)) {
      return UNKNOWN;
    }
    return call.arguments.get(parameter.index()) == null
        ? NULL
        : of(KeyValues.ofArgument(family, call, parameter));
  }

  /**
   * The text of a string or an integer, if that is the same in any encoding and any type of text.
   * Otherwise null.
   */
  public static @Nullable String spelled(RowReach.Value value, Exchange call) {
    String source = source(value, call);
    long number = of(value, Family.TEXT, call);
    if (number == NULL) {
      return null;
    } else if (number == UNKNOWN) {
      boolean isInteger =
          source != null
              ? !source.startsWith("'")
              : value instanceof RowReach.Parameter(int index, _)
                  && index < call.statement.parameterTypes().size()
                  && Family.INTEGER.has(call.statement.parameterTypes().get(index));
      number = isInteger ? of(value, Family.INTEGER, call) : UNKNOWN;
      return number == UNKNOWN ? null : Long.toString(number);
    }
    String text =
        source != null
            ? Tokens.of(source).string(0)
            : new String(
                Objects.requireNonNull(call.arguments.get(((RowReach.Parameter) value).index())),
                ISO_8859_1);
    return text.endsWith(" ") || text.chars().anyMatch(it -> it >= 0x80) ? null : text;
  }

  public static void ofElements(
      RowReach.Value array, Family family, Exchange call, LongConsumer out) {
    String source = source(array, call);
    if (source != null) {
      ofArray(source.indexOf('\\') < 0 ? Tokens.of(source).string(0) : "", family, out);
    } else if (array instanceof RowReach.Parameter parameter && isGiven(parameter.index(), call)) {
      ofArgument(parameter, family, call, out);
    } else {
      out.accept(UNKNOWN);
    }
  }

  /** Of two integers, as the server's {@code + - * / %} give it. */
  public static long compute(char operator, long left, long right) {
    try {
      return of(
          OptionalLong.of(
              switch (operator) {
                case '+' -> Math.addExact(left, right);
                case '-' -> Math.subtractExact(left, right);
                case '*' -> Math.multiplyExact(left, right);
                case '/' -> left / right;
                default -> left % right;
              }));
    } catch (ArithmeticException failsThereToo) {
      return UNKNOWN;
    }
  }

  static OptionalLong known(long number) {
    return number <= ABSENT ? OptionalLong.empty() : OptionalLong.of(number);
  }

  private static long of(OptionalLong number) {
    return number.orElse(UNKNOWN) <= ABSENT ? UNKNOWN : number.getAsLong();
  }

  static boolean isGiven(int index, Exchange call) {
    int formats = call.statement.parameterFormats().size();
    return index >= 0 && index < call.arguments.size() && (formats <= 1 || index < formats);
  }

  /** Null unless the client wrote it as a literal. */
  private static @Nullable String source(RowReach.Value value, Exchange call) {
    if (value instanceof RowReach.Parameter(int index, _)
        && call.statement.inline()
        && isGiven(index, call)) {
      byte[] literal = call.arguments.get(index);
      return literal == null ? null : new String(literal, UTF_8);
    }
    return value instanceof RowReach.Literal(String source) ? source : null;
  }

  private static void ofArgument(
      RowReach.Parameter parameter, Family family, Exchange call, LongConsumer out) {
    int index = parameter.index();
    byte[] array = call.arguments.get(index);
    List<Integer> types = call.statement.parameterTypes();
    int type = index < types.size() ? types.get(index) : 0;
    if (array == null) {
      out.accept(NULL);
    } else if (type == 0
        ? family == Family.TEXT && !parameter.uses().agreeOn(family)
        : !family.has(elementOf(type))) {
      out.accept(UNKNOWN);
    } else if (Statement.isBinary(call.statement.parameterFormats(), index)) {
      ofArray(ByteBuffer.wrap(array), family, out);
    } else {
      ofArray(new String(array, ISO_8859_1), family, out);
    }
  }

  /** Reads one dimension of ASCII, in which no element needs an escape or holds a comma. */
  private static void ofArray(String text, Family family, LongConsumer out) {
    if (text.lastIndexOf('{') != 0
        || text.indexOf('}') != text.length() - 1
        || text.chars().anyMatch(it -> it == '\\' || it < ' ' || it > '~')) {
      out.accept(UNKNOWN);
      return;
    }
    String items = text.substring(1, text.length() - 1);
    for (String padded : items.isBlank() ? new String[0] : items.split(",", -1)) {
      String item = padded.strip();
      boolean quoted = item.length() > 1 && item.startsWith("\"") && item.endsWith("\"");
      String value = quoted ? item.substring(1, item.length() - 1) : item;
      if (value.contains("\"")) {
        out.accept(UNKNOWN);
      } else if (family == Family.TEXT || !item.equalsIgnoreCase("null")) {
        // Without array_nulls, NULL is that word.
        out.accept(of(KeyValues.ofText(family, value)));
      }
    }
  }

  private static void ofArray(ByteBuffer in, Family family, LongConsumer out) {
    try {
      int dimensions = in.getInt();
      in.getInt();
      if (!family.has(in.getInt())) {
        out.accept(UNKNOWN);
        return;
      }
      in.position(in.position() + 2 * Integer.BYTES * dimensions);
      while (in.hasRemaining()) {
        int length = in.getInt();
        if (length >= 0) {
          var element = new byte[Math.min(length, in.remaining())];
          in.get(element);
          out.accept(of(KeyValues.ofBinary(family, element)));
        }
      }
    } catch (BufferUnderflowException | IllegalArgumentException malformed) {
      out.accept(UNKNOWN);
    }
  }
}
