package reprise.workload;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.model.Statement;

/** One of a workload's tables, and the statements on it. Parameters appear in their order. */
final class WorkloadTable {
  private static final int LOAD_BATCH = 250;

  final String name;
  final Statement read;
  final Statement range;
  final Statement scan;
  final Statement update;
  final Statement insert;
  final Statement delete;

  /** Keys that were deleted, which the next inserts use again, so that the table keeps its size. */
  final Queue<Long> holes = new ConcurrentLinkedQueue<>();

  private final Statement create;
  private final Workload workload;
  private final int number;

  WorkloadTable(Workload workload, int number) {
    this.workload = workload;
    this.number = number;
    name = String.format(Locale.ROOT, "t%03d", number);
    create = sql("CREATE TABLE # (id bigint PRIMARY KEY, quantity bigint NOT NULL, note text)");
    read = sql("SELECT quantity, note FROM # WHERE id = $1");
    range = sql("SELECT id, quantity, note FROM # WHERE id BETWEEN $1 AND $2 ORDER BY id");
    scan = sql("SELECT count(*), sum(quantity) FROM #");
    update = sql("UPDATE # SET quantity = quantity + $1 WHERE id = $2");
    insert = sql("INSERT INTO # VALUES ($1, $2, $3) ON CONFLICT DO NOTHING");
    delete = sql("DELETE FROM # WHERE id = $1");
  }

  /** The statements that create the table and insert the rows that it starts with. */
  Stream<Query> loading() {
    int rows = workload.rows();
    Statement full = insertOf(LOAD_BATCH);
    Stream<Query> inserts =
        IntStream.iterate(0, done -> done < rows, done -> done + LOAD_BATCH)
            .mapToObj(
                done -> {
                  int count = Math.min(LOAD_BATCH, rows - done);
                  return new Query(
                      count == LOAD_BATCH ? full : insertOf(count), firstRows(done + 1, count));
                });
    return Stream.concat(Stream.of(new Query(create, List.of())), inserts);
  }

  private List<Object> firstRows(long firstKey, int count) {
    var values = new ArrayList<Object>(3 * count);
    long tableSeed = Hashes.of(workload.seed(), number);
    for (long key = firstKey; key < firstKey + count; key++) {
      values.addAll(row(key, Hashes.of(tableSeed, key)));
    }
    return values;
  }

  private Statement insertOf(int rows) {
    return sql(
        IntStream.range(0, rows)
            .mapToObj(row -> "$" + (3 * row + 1) + ", $" + (3 * row + 2) + ", $" + (3 * row + 3))
            .collect(joining("), (", "INSERT INTO # VALUES (", ")")));
  }

  /** A row whose values follow from {@code entropy}. */
  List<Object> row(long key, long entropy) {
    return List.of(
        key,
        (long) Math.floorMod(entropy, 1000),
        Notes.of(entropy, workload.mix().sentencesInARow()));
  }

  private Statement sql(String text) {
    return Statement.plain(text.replace("#", name));
  }
}
