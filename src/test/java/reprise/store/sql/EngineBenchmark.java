package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.sqltext.Template;
import reprise.store.sql.syntax.StoreParser;

/**
 * Prints the CPU time of common statements, each in a transaction of its own. The table is small
 * and in memory, so the time is mostly the engine's.
 */
final class EngineBenchmark implements RowSink {
  private static final int ROWS = 1000;
  private static final int REPEATS = 1_000_000;

  private final StoreSession store = new StoreSession();
  private OutcomeBuilder outcome = new OutcomeBuilder();
  private long checksum;

  public static void main(String[] arguments) {
    new EngineBenchmark().run();
  }

  @Override
  public void row(byte[] body, int offset, int length) {
    outcome.row(body, offset, length);
  }

  @Override
  public void sortKey(long hash) {
    outcome.sortKey(hash);
  }

  private void run() {
    store.rows("create table t (id bigint primary key, v bigint, filler text)");
    store.run(
        Query.copy(
            "copy t from stdin",
            IntStream.range(0, ROWS)
                .mapToObj(i -> i + "\t12345\t" + "x".repeat(84) + "\n")
                .collect(Collectors.joining())));
    store.begin();
    var read = Statement.plain("select * from t where id = $1");
    var update = Statement.plain("update t set v = v + $2 where id = $1");
    var range = Statement.plain("select id, v from t where id between $1 and $2 order by id");
    var insert = Statement.plain("insert into t values ($1, $2, 'filler')");
    byte[][] numbers =
        IntStream.range(0, 3 * ROWS).mapToObj(i -> ("" + i).getBytes(UTF_8)).toArray(byte[][]::new);
    for (int round = 0; round < 3; round++) {
      time("point read", i -> execute(read, List.of(numbers[i])));
      time("point update", i -> execute(update, List.of(numbers[i], numbers[7])));
      time("10-key range", i -> execute(range, List.of(numbers[i], numbers[i + 9])));
      time("insert", i -> execute(insert, List.of(numbers[ROWS + i], numbers[7])));
      time(
          "point read with literals",
          i -> {
            Template template = Template.of("select * from t where id = " + i);
            execute(template.statement(), template.arguments());
          });
      time("parse, uncached", _ -> checksum += StoreParser.statement(update.text()).hashCode());
      System.out.println("checksum " + checksum);
    }
  }

  private void execute(Statement statement, List<byte[]> arguments) {
    outcome = new OutcomeBuilder();
    Transaction transaction = store.engine.begin(store.snapshot);
    checksum +=
        transaction.execute(statement, arguments, store, this, new ArrayList<>()).join().rowCount();
    if (transaction.hasWrites()) {
      checksum += transaction.writeSet().tables().size() + transaction.writes().size();
    }
  }

  private static void time(String name, IntConsumer work) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int i = 0; i < REPEATS; i++) {
      work.accept(i * 31 % ROWS);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
    System.out.printf("%-26s %5d ns%n", name, nanos / REPEATS);
  }
}
