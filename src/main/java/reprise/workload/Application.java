package reprise.workload;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** What all of a workload's clients share: its tables, its skews and its pace. */
final class Application {
  static final double STEP_MICROS = 1000;
  static final double LONG_STEP_MICROS = 25_000;

  final Workload workload;
  final List<WorkloadTable> tables;

  /** The mean pause between a session's transactions that gives the workload's rate. */
  final double thinkMicros;

  private final Zipf coldTables;
  private final Zipf keys;

  Application(Workload workload) {
    this.workload = workload;
    tables =
        IntStream.range(0, workload.tables())
            .mapToObj(n -> new WorkloadTable(workload, n))
            .toList();
    coldTables = new Zipf(workload.tables() - 1, 1.0);
    keys = new Zipf(workload.rows(), 0.9);
    Mix mix = workload.mix();
    double cycle = 1e6 * workload.sessions() * mix.requestsPerTransaction() / workload.rate();
    double busy =
        mix.meanStatements() * STEP_MICROS
            + mix.longShare() * Mix.LONG_STATEMENTS * (LONG_STEP_MICROS - STEP_MICROS);
    thinkMicros = Math.max(0, cycle - (1 - mix.autocommitShare()) * busy);
  }

  WorkloadTable hotTable() {
    return tables.getFirst();
  }

  WorkloadTable coldTable(RandomGenerator random) {
    return tables.get(coldTables.draw(random));
  }

  long key(RandomGenerator random) {
    return keys.draw(random);
  }
}
