package reprise.postgres.analysis.keys;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;

/**
 * Gives a key column's value one number, however it was written. Where two spellings might be equal
 * and get different numbers, there is no number.
 */
public final class KeyValues {
  /** The families of types whose values can be compared without the server. */
  public enum Family {
    INTEGER,
    TEXT,
    UUID,
    DATE;

    private static final List<Family> ALL = List.of(values());

    public boolean has(long type) {
      return switch (this) {
        case INTEGER -> type == 20 || type == 21 || type == 23;
        case TEXT -> type == 25 || type == 1042 || type == 1043;
        case DATE -> type == 1082;
        case UUID -> type == 2950;
      };
    }

    /** The casts that leave a value of this family as it is. */
    public Set<String> casts() {
      return Tokens.words(
          switch (this) {
            case INTEGER -> "int int2 int4 int8 integer smallint bigint";
            case TEXT -> "text varchar";
            case DATE -> "date";
            case UUID -> "uuid";
          });
    }

    public static Optional<Family> of(Catalog.Column column) {
      for (Family family : ALL) {
        if (column.deterministic() && family.has(column.type())) {
          return Optional.of(family);
        }
      }
      return Optional.empty();
    }
  }

  /**
   * This form means the same under any DateStyle. A driver may add a zone, which a date ignores.
   */
  private static final Pattern ISO_DATE = Pattern.compile("\\d{4}-\\d\\d-\\d\\d( [+-][0-9:]+)?");

  /** A date's binary form counts from there. */
  private static final long FIRST_DAY = LocalDate.of(2000, 1, 1).toEpochDay();

  private KeyValues() {}

  public static boolean canPlace(Catalog.Column column) {
    return Family.of(column).isPresent();
  }

  /** Whether the numbers of its values have the order of those. */
  public static boolean keepsOrder(Catalog.Column column) {
    Family family = Family.of(column).orElse(null);
    return family == Family.INTEGER || family == Family.DATE || Times.has(column.type());
  }

  public static OptionalLong ofArgument(
      Family family, Exchange call, RowReach.Parameter parameter) {
    int index = parameter.index();
    byte[] value = index >= 0 && index < call.arguments.size() ? call.arguments.get(index) : null;
    Statement statement = call.statement;
    if (value == null) {
      return OptionalLong.empty();
    }
    if (statement.inline()) {
      return ofLiteral(family, new String(value, UTF_8));
    }
    long type =
        index < statement.parameterTypes().size() ? statement.parameterTypes().get(index) : 0;
    List<Integer> formats = statement.parameterFormats();
    if ((type != 0 && !family.has(type)) || (formats.size() > 1 && index >= formats.size())) {
      return OptionalLong.empty();
    }
    boolean binary = Statement.isBinary(formats, index);
    // Plain digits and UUIDs mean the same in any type that converts to theirs.
    if (type == 0
        && (binary || family == Family.TEXT || family == Family.DATE)
        && !parameter.uses().agreeOn(family)) {
      return OptionalLong.empty();
    }
    return binary ? ofBinary(family, value) : ofText(family, new String(value, ISO_8859_1));
  }

  static OptionalLong ofBinary(Family family, byte[] value) {
    if (family == Family.TEXT) {
      return ofText(family, new String(value, ISO_8859_1));
    }
    if (family == Family.DATE) {
      return value.length == Integer.BYTES
          ? OptionalLong.of(ByteBuffer.wrap(value).getInt() + FIRST_DAY)
          : OptionalLong.empty();
    }
    if (family == Family.UUID) {
      return ofText(family, HexFormat.of().formatHex(value));
    }
    return value.length == 0 || value.length > Long.BYTES
        ? OptionalLong.empty()
        : OptionalLong.of(new BigInteger(value).longValue());
  }

  /** Only a plain string or integer has a number. What a backslash means depends on a setting. */
  public static OptionalLong ofLiteral(Family family, String source) {
    if (source.startsWith("'") && source.indexOf('\\') < 0) {
      return ofText(family, Tokens.of(source).string(0));
    }
    return family == Family.INTEGER ? ofText(family, source) : OptionalLong.empty();
  }

  /** Text beyond ASCII depends on the client's encoding, so its first other character ends it. */
  public static OptionalLong ofText(Family family, String text) {
    return switch (family) {
      case DATE -> date(text);
      case INTEGER -> integer(text.strip());
      case TEXT -> {
        int ascii = 0;
        while (ascii < text.length() && text.charAt(ascii) < 0x80) {
          ascii++;
        }
        yield OptionalLong.of(Hashes.of(text.substring(0, ascii).stripTrailing()));
      }
      case UUID ->
          OptionalLong.of(
              Hashes.of(
                  text.replace("-", "")
                      .replace("{", "")
                      .replace("}", "")
                      .toLowerCase(Locale.ROOT)));
    };
  }

  private static OptionalLong date(String text) {
    try {
      return ISO_DATE.matcher(text).matches()
          ? OptionalLong.of(LocalDate.parse(text.substring(0, 10)).toEpochDay())
          : OptionalLong.empty();
    } catch (DateTimeException noSuchDay) {
      return OptionalLong.empty();
    }
  }

  private static OptionalLong integer(String text) {
    try {
      return OptionalLong.of(Long.parseLong(text));
    } catch (NumberFormatException notPlain) {
      return OptionalLong.empty();
    }
  }
}
