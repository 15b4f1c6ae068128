package reprise.postgres.analysis.effects;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Json;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.analysis.keys.ValueNumbers;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The keys by which a write joins a list of rows. If one is there twice, the plan decides which of
 * its rows is taken.
 *
 * @param countsItsRows whether the statement's row count is that of the list's rows which matched
 */
public record Batch(List<Key> keys, boolean countsItsRows) {
  /** One column of the list. {@code family} is null if only the server can compare its values. */
  public record Key(Cells cells, KeyValues.@Nullable Family family) {}

  /** Where a column's values are. */
  public sealed interface Cells {}

  public record Listed(List<RowReach.Value> values) implements Cells {}

  public record InArray(RowReach.Value array) implements Cells {}

  /** A field of each object in a JSON array, which a parameter gives. */
  public record InJson(int parameter, String field) implements Cells {}

  /** They differ by how they are made, as those of {@code generate_series} do. */
  public record Distinct() implements Cells {}

  public boolean namesEachRowOnce(Exchange call) {
    if (keys.stream().anyMatch(it -> it.cells instanceof Distinct)) {
      return true;
    }
    List<long[]> columns =
        keys.stream().map(it -> numbers(it, call)).flatMap(Optional::stream).toList();
    if (columns.isEmpty()) {
      return false;
    }
    int rows = columns.stream().mapToInt(it -> it.length).max().orElseThrow();
    List<long[]> whole = columns.stream().filter(it -> it.length == rows).toList();
    return (countsItsRows && !call.outcome.failed() && call.outcome.rowCount() == rows)
        || areDistinct(whole, rows);
  }

  private static boolean areDistinct(List<long[]> columns, int rows) {
    List<long[]> known =
        columns.stream()
            .filter(it -> LongStream.of(it).noneMatch(n -> n == ValueNumbers.UNKNOWN))
            .toList();
    var seen = new HashSet<Long>();
    return IntStream.range(0, rows)
        .filter(row -> known.stream().noneMatch(it -> it[row] == ValueNumbers.NULL))
        .allMatch(row -> seen.add(known.stream().mapToLong(it -> it[row]).reduce(0, Hashes::of)));
  }

  /** Empty unless it is known how many there are. */
  private static Optional<long[]> numbers(Key key, Exchange call) {
    KeyValues.Family family = key.family;
    return switch (key.cells) {
      case Listed(var values) ->
          Optional.of(
              values.stream()
                  .mapToLong(
                      it ->
                          family == null ? ValueNumbers.UNKNOWN : ValueNumbers.of(it, family, call))
                  .toArray());
      case InArray(var array) when family != null -> {
        LongStream.Builder elements = LongStream.builder();
        ValueNumbers.ofElements(array, family, call, elements);
        yield Optional.of(elements.build().toArray())
            .filter(it -> LongStream.of(it).noneMatch(n -> n == ValueNumbers.UNKNOWN));
      }
      case InJson(int parameter, String field) ->
          json(parameter, call)
              .map(
                  all ->
                      all.valueStream().mapToLong(it -> number(it.path(field), family)).toArray());
      default -> Optional.empty();
    };
  }

  private static long number(JsonNode value, KeyValues.@Nullable Family family) {
    if (value.isNull() || value.isMissingNode()) {
      return ValueNumbers.NULL;
    }
    return family == null || !value.isValueNode()
        ? ValueNumbers.UNKNOWN
        : KeyValues.ofText(family, value.asString()).orElse(ValueNumbers.UNKNOWN);
  }

  private static Optional<JsonNode> json(int index, Exchange call) {
    byte[] argument = index < call.arguments.size() ? call.arguments.get(index) : null;
    String text = argument == null ? "" : new String(argument, StandardCharsets.UTF_8);
    try {
      // The binary form of jsonb begins with its version.
      return Optional.of(
              Json.MAPPER.readTree(
                  call.statement.inline() ? Tokens.of(text).string(0) : text.trim()))
          .filter(JsonNode::isArray);
    } catch (JacksonException unreadable) {
      return Optional.empty();
    }
  }
}
