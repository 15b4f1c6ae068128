package reprise.host.deploy;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import reprise.model.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.core.io.JsonStringEncoder;
import tools.jackson.databind.JsonNode;
import tools.jackson.dataformat.toml.TomlMapper;

/** A table of a TOML file, read strictly: every complaint names the file and the key. */
record TomlTable(String place, JsonNode values) {
  private static final TomlMapper MAPPER = new TomlMapper();
  static final String BYTE_ORDER_MARK = "^\uFEFF";

  /** What N stands for in the name of a key: a number from 2. */
  private static final String NUMBER = "[1-9]\\d{1,2}|[2-9]";

  private static final String SYNTAX =
      "Each line is `key = value` or a header such as [[node]], with text in straight quotes,"
          + " backslashes doubled, plain spaces, and LF or CRLF at its end.";

  static TomlTable read(Path file) {
    try {
      String text = Files.readString(file).replaceFirst(BYTE_ORDER_MARK, "");
      return new TomlTable(file.toString(), MAPPER.readTree(text));
    } catch (JacksonException error) {
      String line = error.getLocation() == null ? "" : ", line " + error.getLocation().getLineNr();
      // The line is not quoted, since it may hold a secret.
      throw Failure.badInput(
          "%s%s: %s. %s".formatted(file, line, error.getOriginalMessage(), SYNTAX));
    } catch (CharacterCodingException _) {
      throw Failure.badInput(file + " is not UTF-8 text");
    } catch (IOException error) {
      throw Failure.badInput("cannot read " + file + ": " + error);
    }
  }

  static String line(String key, String value) {
    var line = new StringBuilder(key).append(" = \"");
    JsonStringEncoder.getInstance().quoteAsString(value, line);
    return line.append("\"\n").toString();
  }

  static String spelling(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  TomlTable allowOnly(String... keys) {
    for (String key : values.propertyNames()) {
      if (!List.of(keys).contains(key.replaceFirst(NUMBER, "N"))) {
        throw problem("unknown key \"" + key + "\"; the keys are " + String.join(", ", keys));
      }
    }
    return this;
  }

  Optional<String> text(String key) {
    JsonNode value = values.get(key);
    if (value != null && !value.isString()) {
      throw problem("\"" + key + "\" must be a string in quotes");
    }
    return Optional.ofNullable(value).map(JsonNode::stringValue);
  }

  /** The texts under a key with an N in its name, by their numbers. */
  SortedMap<Integer, String> numbered(String key) {
    var texts = new TreeMap<Integer, String>();
    if (values.has(key)) {
      throw problem("in \"" + key + "\", N stands for a number from 2");
    }
    for (String name : values.propertyNames()) {
      if (name.replaceFirst(NUMBER, "N").equals(key)) {
        texts.put(Integer.valueOf(name.replaceAll("\\D", "")), text(name).orElseThrow());
      }
    }
    return texts;
  }

  Optional<Integer> number(String key, int least, int most) {
    JsonNode value = values.get(key);
    if (value != null
        && !(value.isInt() && value.intValue() >= least && value.intValue() <= most)) {
      throw problem(
          "\"%s\" must be a whole number from %d to %d%s"
              .formatted(key, least, most, value.isString() ? ", without quotes" : ""));
    }
    return Optional.ofNullable(value).map(JsonNode::intValue);
  }

  <E extends Enum<E>> Optional<E> choice(String key, E[] constants) {
    List<String> names = Arrays.stream(constants).map(TomlTable::spelling).toList();
    Optional<String> given = text(key);
    if (given.isPresent() && !names.contains(given.get())) {
      throw problem(
          "\"%s\" is \"%s\", and must be one of %s"
              .formatted(key, given.get(), String.join(", ", names)));
    }
    return given.map(name -> constants[names.indexOf(name)]);
  }

  List<TomlTable> tables(String key) {
    var tables = new ArrayList<TomlTable>();
    JsonNode array = values.path(key);
    if (!array.isArray() || !array.valueStream().allMatch(JsonNode::isObject)) {
      throw problem("expected tables that start with [[" + key + "]]");
    }
    for (JsonNode table : array) {
      tables.add(new TomlTable(place + ", " + key + " " + (tables.size() + 1), table));
    }
    return tables;
  }

  Failure missing(String key) {
    return problem("\"" + key + "\" is missing");
  }

  Failure problem(String what) {
    return Failure.badInput(place + ": " + what);
  }
}
