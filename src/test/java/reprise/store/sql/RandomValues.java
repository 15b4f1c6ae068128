package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import reprise.model.ByteWriter;
import reprise.pgtypes.PgType;

/** Seeded values, from small pools so that they meet, written as literals or as parameters. */
final class RandomValues {
  private final Random random;
  private final List<Query.Parameter> parameters = new ArrayList<>();
  boolean useParameters;

  RandomValues(Random random) {
    this.random = random;
  }

  @SafeVarargs
  final <T> T pick(T... options) {
    return options[random.nextInt(options.length)];
  }

  <T> T pick(List<T> options) {
    return options.get(random.nextInt(options.size()));
  }

  boolean oneIn(int n) {
    return random.nextInt(n) == 0;
  }

  /** Those made since the last call. */
  List<Query.Parameter> takeParameters() {
    List<Query.Parameter> taken = List.copyOf(parameters);
    parameters.clear();
    return taken;
  }

  /** Valid input for the type. */
  String text(PgType type) {
    return switch (type) {
      case BOOL -> pick("t", "f", "true", "FALSE", "yes", "off", "1", " 0 ");
      case INT2, INT4, INT8 ->
          Long.toString(
              oneIn(25)
                  ? pick(type.max(), ~type.max(), type.max() / 3)
                  : random.nextInt(oneIn(5) ? 400 : 14) - 4);
      case NUMERIC ->
          oneIn(3)
              ? pick("0", "1", "1.0", "1.00", "-1.5", "2.5", "0.00", "1e2", "10000", "0.0001", ".5")
              : BigDecimal.valueOf(random.nextLong() >> pick(20, 50, 57, 60, 60), random.nextInt(7))
                  .toPlainString();
      case BPCHAR, VARCHAR, TEXT, UNKNOWN ->
          pick(
              "", "a", "b", "a ", "ab", "abc", "B", " ", "é", "😀", "\uFFFD", "it's", "a\\b", "\1",
              "x\ty", "l\nm", "q\",", "\\N", "a      ");
      case BYTEA -> pick("\\x", "\\x00", "\\x0001", "\\x01", "\\xff", "\\xFF00", "a", "a\\000\\\\");
      case TIMESTAMP, TIMESTAMPTZ ->
          oneIn(12)
              ? pick("infinity", "-infinity", "epoch", "0044-03-15 12:00:00 BC", "12345-01-01")
              : pick("1999-12-31", "2020-02-29", "2021-03-14", "2021-11-07", "1970-01-01")
                  + pick(
                      "", " 01:30", "T02:30:00", " 23:59:59.9996", " 12:00:00.5+05:30", " 10:00Z");
    };
  }

  /** A literal or a parameter. It may be of unknown type, unless {@code typed}. */
  String constant(PgType type, boolean typed) {
    return constant(type, typed, true);
  }

  String constant(PgType type, boolean typed, boolean nullable) {
    String text = nullable && oneIn(20) ? null : text(type);
    if (useParameters && !oneIn(3)) {
      return parameter(type, text, typed || oneIn(2));
    }
    if (text != null && type.family == PgType.Family.NUMBER && !oneIn(6)) {
      return text;
    }
    if (text != null && type == PgType.BOOL && oneIn(2)) {
      return pick("true", "false");
    }
    String literal = text == null ? "null" : quote(text);
    String name = type.name().toLowerCase(Locale.ROOT);
    if (!typed && !oneIn(5)) {
      return literal;
    }
    return pick(
        literal + "::" + name,
        "cast(" + literal + " as " + name + ")",
        text == null ? "null::" + name : name + " " + literal);
  }

  private String quote(String text) {
    return switch (random.nextInt(8)) {
      case 0 -> "$q$" + text + "$q$";
      case 1 -> "E'" + text.replace("\\", "\\\\").replace("'", "\\'").replace("é", "\\u00e9") + "'";
      default -> "'" + text.replace("'", "''") + "'";
    };
  }

  private String parameter(PgType type, String text, boolean declared) {
    byte[] value = text == null ? null : text.getBytes(UTF_8);
    boolean binary = declared && oneIn(2);
    if (binary && value != null) {
      var out = new ByteWriter();
      type.writeBinary(type.fromText(value, () -> ZoneOffset.UTC), out);
      value = out.toArray();
    }
    parameters.add(new Query.Parameter(declared ? type.oid : 0, binary, value));
    return "$" + parameters.size();
  }
}
