package reprise.postgres.replay.compare;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Statement;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.result.SteadyColumns;
import reprise.postgres.sql.text.Sums;

/**
 * Hears how far the order of rows can move a query's sums on the test server. If one of
 * production's lies beyond that, no rounding explains the difference.
 */
final class SumBounds implements Pipe.Listener {
  private static final int REAL = 700;
  private static final int DOUBLE = 701;
  private static final Set<Integer> NUMBERS = Set.of(20, 23, REAL, DOUBLE, 1700);

  /** {@code key} is a hash of its values that are in no doubt. */
  private record Row(int key, List<byte @Nullable []> values) {}

  private final Statement statement;
  private final Directions directions;
  private final int width;

  /** The second query's columns that do not tell its rows apart. */
  private final List<Integer> leftOut;

  /** Production's first rows, but for those that a row here can come to. */
  private final List<Row> missing = new ArrayList<>();

  private boolean complete;

  SumBounds(Statement statement, Directions directions) {
    this.statement = statement;
    this.directions = directions;
    width = statement.columnTypes().size();
    leftOut = new ArrayList<>(directions.confined.doubtedColumns);
    IntStream.range(width, width + Sums.ADDED * directions.confined.summedColumns.size())
        .forEach(leftOut::add);
    var keys = ByteBuffer.wrap(directions.confined.steadyRows);
    for (var rows = new ByteReader(directions.confined.firstRows); rows.hasMore(); ) {
      missing.add(new Row(keys.getInt(), Fields.values(rows)));
    }
  }

  /** Those of the second query, in which a bound has its column's. */
  List<Integer> formats() {
    List<Integer> own = statement.resultFormats();
    var all = new ArrayList<>(own);
    if (own.size() > 1) {
      directions.confined.summedColumns.forEach(
          i -> all.addAll(Collections.nCopies(Sums.ADDED, own.get(i))));
    }
    return all;
  }

  @Override
  public void reply(Frame frame) {
    if (frame.type() == 'D') {
      List<byte @Nullable []> row = Fields.values(frame.body());
      int key = SteadyColumns.hashOfNext(frame.body(), leftOut);
      missing.removeIf(it -> it.key == key && canComeTo(row, it.values));
    }
    complete |= frame.type() == 'C';
  }

  boolean lackOneOfProductions() {
    return complete && !missing.isEmpty();
  }

  private boolean canComeTo(List<byte @Nullable []> row, List<byte @Nullable []> productions) {
    return directions.confined.summedColumns.stream()
        .allMatch(column -> isWithinBounds(row, column, productions.get(column)));
  }

  private boolean isWithinBounds(List<byte @Nullable []> row, int column, byte @Nullable [] value) {
    byte[] own = row.get(column);
    if (own == null || value == null) {
      return own == null && value == null;
    }
    int place = directions.confined.summedColumns.indexOf(column);
    List<byte @Nullable []> added = row.subList(width + place * Sums.ADDED, row.size());
    byte isFloat = Objects.requireNonNull(added.get(2))[0];
    if (isFloat != 't' && isFloat != 1) {
      return Arrays.equals(own, value);
    }
    double one = number(column, added.get(0));
    double other = number(column, added.get(1));
    double productions = number(column, value);
    return !(productions < Math.min(one, other) || productions > Math.max(one, other));
  }

  /** NaN, which is within any bounds, for what cannot be read. */
  private double number(int column, byte @Nullable [] value) {
    int type = statement.columnTypes().get(column);
    if (value == null || !NUMBERS.contains(type)) {
      return Double.NaN;
    }
    if (!Statement.isBinary(statement.resultFormats(), column)) {
      return Double.parseDouble(new String(value, US_ASCII));
    }
    return switch (type) {
      case REAL -> ByteBuffer.wrap(value).getFloat();
      case DOUBLE -> ByteBuffer.wrap(value).getDouble();
      default -> Double.NaN;
    };
  }
}
