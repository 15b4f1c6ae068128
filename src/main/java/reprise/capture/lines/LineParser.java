package reprise.capture.lines;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Request.Kind;
import reprise.model.Touch;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.UnexpectedEndOfInputException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Parses one line strictly, and says what is wrong with it. */
final class LineParser {
  private static final JsonFactory JSON =
      JsonFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build();
  private static final List<String> FIELDS =
      List.of("ts", "session", "type", "objects", "touches", "kind", "snapshot_node");
  private static final int REQUIRED_FIELDS = 4;
  private static final List<String> TOUCH_FIELDS = List.of("mode", "table", "low", "high");
  private static final int REQUIRED_TOUCH_FIELDS = 2;
  private static final List<Kind> TYPES = List.of(Kind.READ, Kind.WRITE, Kind.COMMIT);
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final List<Touch.Mode> MODES = List.of(Touch.Mode.values());
  private static final int QUOTED_LENGTH = 40;

  /** Where the parser's messages turn to its own settings and positions. */
  private static final String FOR_PROGRAMMERS = " \\(start marker| \\(not recognized|: enable `";

  private final JsonParser in;

  private LineParser(JsonParser in) {
    this.in = in;
  }

  /** The bytes start with the line's first that is not blank. */
  static Line parse(byte[] bytes, int offset, int length) {
    if (bytes[offset] == '[') {
      throw Failure.badInput(
          "expected a JSON object on each line, not an array: `jq -c '.[]'` converts one");
    }
    if (bytes[offset] != '{' || (length > 1 && bytes[offset + 1] == 0)) {
      throw Failure.badInput(
          "expected a JSON object in UTF-8, such as {\"ts\": 17, \"session\": 7, \"type\":"
              + " \"commit\", \"objects\": [\"orders/42\"]}");
    }
    try (JsonParser in = JSON.createParser(ObjectReadContext.empty(), bytes, offset, length)) {
      in.nextToken();
      Line line = new LineParser(in).line();
      if (in.nextToken() != null) {
        throw Failure.badInput("there is more after the object: put one on each line");
      }
      return line;
    } catch (UnexpectedEndOfInputException _) {
      throw Failure.badInput("malformed JSON: an object must end on the line where it starts");
    } catch (JacksonException malformed) {
      throw Failure.badInput(
          "malformed JSON: " + malformed.getOriginalMessage().split(FOR_PROGRAMMERS, 2)[0]);
    }
  }

  private Line line() {
    long ts = 0;
    long session = 0;
    Kind type = Kind.READ;
    Kind kind = null;
    List<String> objects = List.of();
    List<Touch> touches = List.of();
    int seen = 0;
    for (String field = in.nextName(); field != null; field = in.nextName()) {
      seen = see(seen, field, FIELDS);
      switch (field) {
        case "ts" -> ts = integer(field);
        case "session" -> session = integer(field);
        case "type" -> type = oneOf(field, TYPES);
        case "kind" -> kind = oneOf(field, KINDS);
        case "snapshot_node" -> requireBoolean(field);
        case "objects" -> objects = array(field, () -> string("each object"));
        default -> touches = array(field, this::touch);
      }
    }
    require(seen, FIELDS, REQUIRED_FIELDS);
    return new Line(ts, session, type, kind == null ? type : kind, objects, touches, false);
  }

  private Touch touch() {
    if (in.currentToken() != JsonToken.START_OBJECT) {
      throw Failure.badInput("each touch must be an object");
    }
    Touch.Mode mode = Touch.Mode.READ;
    String table = "";
    long low = Long.MIN_VALUE;
    long high = Long.MAX_VALUE;
    int seen = 0;
    for (String field = in.nextName(); field != null; field = in.nextName()) {
      seen = see(seen, field, TOUCH_FIELDS);
      switch (field) {
        case "mode" -> mode = oneOf(field, MODES);
        case "table" -> table = string("\"table\"");
        case "low" -> low = integer(field);
        default -> high = integer(field);
      }
    }
    require(seen, TOUCH_FIELDS, REQUIRED_TOUCH_FIELDS);
    try {
      var touch = new Touch(mode, table, low, high);
      if (mode == Touch.Mode.AMEND && !touch.isWholeTable()) {
        throw new IllegalArgumentException();
      }
      return touch;
    } catch (IllegalArgumentException _) {
      throw Failure.badInput(
          "a touch's bounds are wrong: a read needs low <= high, a write needs low = high or no"
              + " bounds, and an amend or the table \"*\" takes no bounds");
    }
  }

  /** Adds the field to the set of those seen, and moves on to its value. */
  private int see(int seen, String field, List<String> fields) {
    int index = fields.indexOf(field);
    if (index < 0) {
      throw Failure.badInput(
          "unknown field " + quote(field) + ": the fields are " + String.join(", ", fields));
    }
    if ((seen & (1 << index)) != 0) {
      throw Failure.badInput(quote(field) + " is given twice");
    }
    in.nextToken();
    return seen | (1 << index);
  }

  private static void require(int seen, List<String> fields, int required) {
    int firstMissing = Integer.numberOfTrailingZeros(~seen);
    if (firstMissing < required) {
      throw Failure.badInput(quote(fields.get(firstMissing)) + " is missing");
    }
  }

  private void requireBoolean(String field) {
    if (!in.currentToken().isBoolean()) {
      throw Failure.badInput(quote(field) + " must be true or false");
    }
  }

  private long integer(String field) {
    if (in.currentToken() != JsonToken.VALUE_NUMBER_INT
        || in.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
      String given =
          in.currentToken() == JsonToken.VALUE_STRING ? quote(in.getString()) : in.getString();
      throw Failure.badInput(quote(field) + " must be an integer that fits 64 bits, not " + given);
    }
    return in.getLongValue();
  }

  private String string(String what) {
    if (in.currentToken() != JsonToken.VALUE_STRING) {
      throw Failure.badInput(what + " must be a string");
    }
    String text = in.getString();
    for (int i = 0; i < text.length(); i += Character.charCount(text.codePointAt(i))) {
      if (Character.getType(text.codePointAt(i)) == Character.SURROGATE) {
        throw Failure.badInput(what + " must be valid Unicode, and this has half a surrogate pair");
      }
    }
    return text;
  }

  private <E extends Enum<E>> E oneOf(String field, List<E> choices) {
    String text = in.getString();
    for (E choice : choices) {
      if (choice.name().equalsIgnoreCase(text)) {
        return choice;
      }
    }
    throw Failure.badInput(
        quote(field)
            + " must be one of "
            + choices.stream().map(LineWriter::word).collect(Collectors.joining(", "))
            + ", not "
            + quote(text));
  }

  private <T> List<T> array(String field, Supplier<T> item) {
    if (in.currentToken() != JsonToken.START_ARRAY) {
      throw Failure.badInput(quote(field) + " must be an array");
    }
    var items = new ArrayList<T>(4);
    while (in.nextToken() != JsonToken.END_ARRAY) {
      items.add(item.get());
    }
    return items;
  }

  private static String quote(String text) {
    return Json.MAPPER.writeValueAsString(
        text.substring(0, Math.min(text.length(), QUOTED_LENGTH)));
  }
}
