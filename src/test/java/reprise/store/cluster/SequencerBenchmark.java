package reprise.store.cluster;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.ByteWriter;
import reprise.store.kv.Ledger;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;

/**
 * Prints the time that a sequencer takes to decide and encode a replayed commit of two rows, with
 * the tickets of three snapshots. There is no disk, network or row cache.
 */
final class SequencerBenchmark {
  private static final int COMMITS = 2_000_000;
  private static final int REQUESTS_PER_COMMIT = 10;
  private static final int COMMITS_PER_SAVE = 50_000;
  private static final long UNSAVED_REQUESTS = 2_000_000;
  private static final long BUDGET = 1 << 30;
  private static final List<String> TABLES =
      IntStream.range(0, 400).mapToObj(i -> "t" + i).toList();

  private final SplittableRandom random = new SplittableRandom(1);
  private final ByteWriter entry = new ByteWriter();
  private final Ledger ledger = new Ledger(record -> StoreRecords.write(record, entry), BUDGET);

  public static void main(String[] arguments) {
    for (int round = 0; round < 3; round++) {
      long began = System.nanoTime();
      new SequencerBenchmark().run();
      System.out.printf("%d ns a commit%n", (System.nanoTime() - began) / COMMITS);
    }
  }

  private void run() {
    ledger.takeOver("benchmark");
    long attempt = ledger.beginAttempt("benchmark", true, "", 0);
    var runAhead = new RunAhead(attempt, BUDGET);
    for (long commit = 1; commit <= COMMITS; commit++) {
      long position = commit * REQUESTS_PER_COMMIT;
      for (int before = 3; before > 0; before--) {
        ledger.snapshotFor(new Ticket(attempt, position - before, false), ledger.timestamp());
      }
      var writes = new WriteSet(Stream.generate(this::write).limit(2).toList());
      long snapshot = Math.max(1, ledger.timestamp() - 300);
      ledger.commit(snapshot, writes, 0, new Ticket(attempt, position, false));
      runAhead.committed(position, writes);
      entry.truncate(0);
      if (commit % COMMITS_PER_SAVE == 0) {
        runAhead.advance(position - UNSAVED_REQUESTS, position);
        ledger.forgetBelow(attempt, position - UNSAVED_REQUESTS);
        ledger.collect(snapshot);
      }
    }
  }

  private WriteSet.TableWrites write() {
    byte[] key = new ByteWriter(8).int64(random.nextInt(25_000)).array();
    return new WriteSet.TableWrites(
        TABLES.get(random.nextInt(TABLES.size())),
        WriteSet.Scope.ROWS,
        List.of(new WriteSet.Change(key, new byte[100])));
  }
}
