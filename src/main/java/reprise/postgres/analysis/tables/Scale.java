package reprise.postgres.analysis.tables;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Serializable;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.SerializableFunction;
import reprise.model.Statement;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/**
 * How many digits a value has after its point. A {@code numeric} keeps them, so 0 and 0.00 are
 * equal and look different. The width of a {@code char(n)} acts in the same way.
 *
 * <p>Literals reach the analysis as parameters, so a scale may be a function of an execution's
 * arguments, and in a routine of its caller's.
 */
public final class Scale {
  private static final int MANY = 20_000;
  private static final int MAX_DEPTH = 64;
  private static final int MAX_SIZE = 100_000;
  private static final Pattern MODIFIER = Pattern.compile(".*?\\( (\\d{1,5})(?: , (.*?))? \\).*");
  private static final Pattern NUMBER =
      Pattern.compile("[-+]?(\\d+\\.?\\d*|\\.\\d+)([eE][-+]?\\d{1,4})?");

  /**
   * @param mixed whether two rows may have different numbers of them
   * @param decimal whether the value is known to be of a type that keeps them
   */
  private record Digits(int least, int most, boolean mixed, boolean decimal) {
    static Digits of(int digits, boolean decimal) {
      int shown = Math.clamp(digits, 0, MANY);
      return new Digits(shown, shown, false, decimal);
    }
  }

  /**
   * @param call with none, the client's arguments count as whole
   * @param width that of the {@code char} that the arguments are taken for, or 0 for numbers
   */
  private record Given(@Nullable Exchange call, Digits passed, int width) {
    Given(@Nullable Exchange call, Digits passed) {
      this(call, passed, 0);
    }
  }

  private interface Combination extends BinaryOperator<Digits>, Serializable {}

  /** An integer, or anything that is no number. */
  public static final Scale WHOLE = new Scale(Digits.of(0, false));

  public static final Scale NULL = new Scale(new Digits(MANY, 0, false, false));

  /** A value that may be a number with any digits. */
  public static final Scale UNKNOWN = new Scale(new Digits(0, MANY, false, false));

  /** A number with any digits, which are the same for all rows. */
  public static final Scale UNIFORM = new Scale(new Digits(0, MANY, false, true));

  public static final Scale MIXED = new Scale(new Digits(0, MANY, true, true));

  /** That of a routine's {@code numeric} parameters. */
  public static final Scale PASSED = new Scale(Given::passed, List.of(), false);

  private static final Given NOTHING = new Given(null, new Digits(0, MANY, false, true));

  private final SerializableFunction<Given, Digits> digits;

  /** Both are 0 for a constant. */
  private final int depth;

  private final int size;
  private final boolean mayMix;

  private Scale(Digits constant) {
    digits = _ -> constant;
    depth = 0;
    size = 0;
    mayMix = constant.mixed;
  }

  private Scale(SerializableFunction<Given, Digits> digits, List<Scale> parts, boolean mixes) {
    this.digits = digits;
    depth = 1 + parts.stream().mapToInt(it -> it.depth).max().orElse(0);
    size = (int) Math.min(MAX_SIZE, 1 + parts.stream().mapToLong(it -> it.size).sum());
    mayMix = mixes || parts.stream().anyMatch(it -> it.mayMix);
  }

  public static Scale of(int digits) {
    return new Scale(Digits.of(digits, true));
  }

  public static Scale ofConstant(String source) {
    return source.equalsIgnoreCase("null") ? NULL : new Scale(ofLiteral(source));
  }

  /** For a cast to the server's own type with that OID. */
  public static Scale ofCast(long target, String spelling, ValueType from) {
    if (target != ValueType.NUMERIC && target != ValueType.CHAR) {
      return WHOLE;
    }
    var modifier = MODIFIER.matcher(spelling);
    if (target == ValueType.CHAR) {
      return spelling.contains("varying") || !modifier.matches()
          ? WHOLE
          : of(Integer.parseInt(modifier.group(1)));
    }
    if (modifier.matches()) {
      String digits = modifier.group(2);
      return of(digits != null && digits.matches("\\d{1,5}") ? Integer.parseInt(digits) : 0);
    }
    boolean known =
        from.isInteger()
            || from.scale().isDecimal()
            || (!from.is(ValueType.Trait.VARIES) && from.oid() == 0);
    return known ? from.scale().asDecimal() : UNIFORM;
  }

  /** That of one of the client's arguments. */
  public static Scale ofArgument(int index) {
    return new Scale(given -> ofArgument(given.call, index, given.width), List.of(), false);
  }

  /** That of a number which is rounded to as many digits as an argument says. */
  public static Scale roundedTo(int index) {
    return new Scale(given -> Digits.of(valueOf(given.call, index), true), List.of(), false);
  }

  /** That of a value which is one of several. */
  public static Scale either(List<Scale> parts) {
    return combine(
        parts,
        true,
        (a, b) -> {
          int least = Math.min(a.least, b.least);
          int most = Math.max(a.most, b.most);
          boolean decimal = a.decimal || b.decimal;
          boolean differ = decimal && least < most && a.least <= a.most && b.least <= b.most;
          return new Digits(least, most, a.mixed || b.mixed || differ, decimal);
        });
  }

  /** That of the same choice, among values of a {@code char(n)} and strings. */
  Scale padded() {
    int width = digits.apply(NOTHING).most;
    return of(
        given -> digits.apply(new Given(given.call, given.passed, width)), List.of(this), false);
  }

  /** That of a sum or a difference. */
  public static Scale largest(List<Scale> parts) {
    return combine(
        parts,
        false,
        (a, b) -> {
          int least = Math.max(a.least, b.least);
          int most = Math.max(a.most, b.most);
          return new Digits(
              least, most, (a.mixed || b.mixed) && least < most, a.decimal || b.decimal);
        });
  }

  public static Scale product(List<Scale> parts) {
    return combine(
        parts,
        false,
        (a, b) ->
            new Digits(
                Math.min(MANY, a.least + b.least),
                Math.min(MANY, a.most + b.most),
                a.mixed || b.mixed,
                a.decimal || b.decimal));
  }

  /** That of a value which holds or is made from others in no known way. */
  public static Scale from(List<Scale> parts) {
    return combine(
            parts,
            false,
            (a, b) -> new Digits(0, Math.max(a.most, b.most), a.mixed || b.mixed, false))
        .map(false, it -> new Digits(0, it.most, it.mixed, false));
  }

  /**
   * That of a quotient or a root, for which the server picks the digits unless all are integers.
   * {@code varying} is true if equal results may come from different operands.
   */
  public Scale inexact(boolean varying) {
    return map(varying, it -> it.decimal ? new Digits(0, MANY, it.mixed || varying, true) : it);
  }

  /** That of the same value as a {@code numeric}. */
  public Scale asDecimal() {
    return this == WHOLE ? of(0) : map(false, it -> new Digits(it.least, it.most, it.mixed, true));
  }

  /** One that is mixed whenever this has more digits than those. */
  public Scale beyond(int limit) {
    return map(true, it -> new Digits(it.least, it.most, it.most > limit, it.decimal));
  }

  /** That of a routine's result, for a call whose {@code numeric} arguments have the other. */
  public Scale called(Scale passed) {
    return of(
        given -> digits.apply(new Given(given.call, passed.digits.apply(given))),
        List.of(this, passed),
        false);
  }

  /** Whether some execution may make it mixed. */
  public boolean mayMix() {
    return mayMix;
  }

  public boolean isDecimal() {
    return digits.apply(NOTHING).decimal;
  }

  /** Whether it has no more digits than a column with the other. */
  public boolean fitsIn(Scale column) {
    return digits.apply(NOTHING).most <= column.digits.apply(NOTHING).most;
  }

  public boolean fitsIn(int most) {
    return digits.apply(NOTHING).most <= most;
  }

  /** Whether it is the same in all executions. */
  public boolean isConstant() {
    return size == 0;
  }

  /** Whether equal values may look different. With no call, the arguments count as whole. */
  public boolean isMixed(@Nullable Exchange call) {
    return mayMix && digits.apply(new Given(call, NOTHING.passed)).mixed;
  }

  /**
   * The most digits that its routine's parameters may have, if this is to have no more than those.
   * It is negative if this always may have more, and {@link Integer#MAX_VALUE} if it never has.
   */
  public int passableWithin(int limit) {
    return digits.apply(NOTHING).most <= limit
        ? Integer.MAX_VALUE
        : IntStream.rangeClosed(0, limit)
            .filter(it -> digits.apply(new Given(null, Digits.of(it, true))).most <= limit)
            .max()
            .orElse(-1);
  }

  private Scale map(boolean mixes, SerializableFunction<Digits, Digits> rule) {
    return this == WHOLE
        ? this
        : of(given -> rule.apply(digits.apply(given)), List.of(this), mixes);
  }

  private static Scale combine(List<Scale> parts, boolean mixes, Combination rule) {
    if (parts.size() == 1) {
      return parts.getFirst();
    }
    return parts.stream().allMatch(it -> it == WHOLE)
        ? WHOLE
        : of(
            given -> parts.stream().map(it -> it.digits.apply(given)).reduce(rule).orElseThrow(),
            parts,
            mixes);
  }

  /** A formula that would take long to work out for each execution counts as unknown. */
  private static Scale of(
      SerializableFunction<Given, Digits> digits, List<Scale> parts, boolean mixes) {
    if (parts.stream().allMatch(Scale::isConstant)) {
      return new Scale(digits.apply(NOTHING));
    }
    var scale = new Scale(digits, parts, mixes);
    if (scale.depth < MAX_DEPTH && scale.size < MAX_SIZE) {
      return scale;
    }
    return !scale.isDecimal() ? UNKNOWN : scale.mayMix ? MIXED : UNIFORM;
  }

  /** A string is a number only beside one. */
  private static Digits ofLiteral(String source) {
    boolean quoted = source.length() > 1 && source.startsWith("'");
    String text = quoted ? source.substring(1, source.length() - 1) : source.replace("_", "");
    return ofText(text, !quoted && NUMBER.matcher(text).matches() && !text.matches("-?\\d{1,18}"));
  }

  private static Digits ofText(String text, boolean decimal) {
    String number = text.strip();
    return Digits.of(
        NUMBER.matcher(number).matches() ? new BigDecimal(number).scale() : 0, decimal);
  }

  private static Digits ofArgument(@Nullable Exchange call, int index, int width) {
    if (call == null || index < 0 || index >= call.arguments.size()) {
      return Digits.of(0, false);
    }
    byte[] value = call.arguments.get(index);
    if (value == null) {
      return NULL.digits.apply(NOTHING);
    }
    if (width > 0) {
      String text = new String(value, UTF_8);
      text = call.statement.inline() ? Tokens.of(text).string(0) : text;
      // Only a string that lacks the padding, or has more, looks otherwise than an equal value.
      int length = text.codePointCount(0, text.length());
      return Digits.of(length > width && !text.endsWith(" ") ? width : length, false);
    }
    List<Integer> types = call.statement.parameterTypes();
    int type = index < types.size() ? types.get(index) : 0;
    boolean decimal = type == ValueType.NUMERIC;
    if (Statement.isBinary(call.statement.parameterFormats(), index)) {
      // A numeric's header has the count of its groups of digits, their weight, a sign and a scale.
      var header = ByteBuffer.wrap(value);
      boolean fits = value.length >= 8 && value.length == 8 + 2 * header.getShort(0);
      return Digits.of(fits && (decimal || type == 0) ? header.getShort(6) : 0, decimal);
    }
    String text = new String(value, ISO_8859_1);
    return call.statement.inline() ? ofLiteral(text) : ofText(text, decimal);
  }

  private static int valueOf(@Nullable Exchange call, int index) {
    byte[] value =
        call == null || index < 0 || index >= call.arguments.size()
            ? null
            : call.arguments.get(index);
    if (call == null || value == null || value.length == 0) {
      return 0;
    }
    if (Statement.isBinary(call.statement.parameterFormats(), index)) {
      return new BigInteger(value).intValue();
    }
    String text = new String(value, ISO_8859_1).replace("'", "").strip();
    return text.matches("-?\\d{1,9}") ? Integer.parseInt(text) : MANY;
  }
}
