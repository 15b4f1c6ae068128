package reprise.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;

/**
 * One session's behaviour, whatever drives it. A driver calls {@link #begin}, then {@link #next}
 * and {@link #answered} for each statement, commits unless it is {@link #autocommit}, and calls
 * {@link #ended}. It pauses after each request for as long as the client says.
 */
final class Client {
  private static final long HOT_KEY = 1;

  private record Place(WorkloadTable table, long key) {}

  private final Application application;
  private final Mix mix;
  private final SplittableRandom random;
  private final List<Place> deleted = new ArrayList<>();
  private final List<Place> refilled = new ArrayList<>();
  private @Nullable Place deleting;
  private @Nullable Place refilling;
  private boolean autocommit;
  private boolean writer;
  private double stepMicros;
  private int statementsLeft;

  /** A digest of all that the session has read. It decides the values that the session writes. */
  private long seen;

  Client(Application application, int number) {
    this.application = application;
    this.mix = application.workload.mix();
    this.random = new SplittableRandom(Hashes.of(application.workload.seed(), number));
  }

  /** Draws a transaction of at most that many requests, and returns how many it has. */
  int begin(long mostRequests) {
    boolean isLong = random.nextDouble() < mix.longShare();
    int statements =
        isLong
            ? Mix.LONG_STATEMENTS
            : random.nextInt(mix.fewestStatements(), mix.mostStatements() + 1);
    autocommit = random.nextDouble() < mix.autocommitShare() || statements >= mostRequests;
    writer = !autocommit && random.nextDouble() < mix.writerShare();
    stepMicros = isLong ? Application.LONG_STEP_MICROS : Application.STEP_MICROS;
    statementsLeft = autocommit ? 1 : statements;
    return autocommit ? 1 : statements + 1;
  }

  boolean autocommit() {
    return autocommit;
  }

  boolean hasNext() {
    return statementsLeft > 0;
  }

  Query next() {
    statementsLeft--;
    deleting = null;
    refilling = null;
    boolean hot = random.nextDouble() < mix.hotChance();
    boolean write =
        writer && random.nextDouble() < (hot ? mix.hotWriteChance() : mix.coldWriteShare);
    WorkloadTable table = hot ? application.hotTable() : application.coldTable(random);
    if (hot && mix != Mix.HOT_TABLE) {
      return write ? update(table, HOT_KEY) : new Query(table.read, List.of(HOT_KEY));
    }
    long key = application.key(random);
    double kind = random.nextDouble();
    if (write) {
      return kind < Mix.INSERT_OR_DELETE_SHARE ? insertOrDelete(table, key) : update(table, key);
    }
    if (kind < mix.scanShare()) {
      return new Query(table.scan, List.of());
    }
    return kind < mix.scanShare() + mix.rangeShare()
        ? new Query(table.range, List.of(key, key + mix.rangeKeys() - 1))
        : new Query(table.read, List.of(key));
  }

  /** {@code digest} is any hash of the returned rows. */
  void answered(long rowCount, long digest) {
    seen = Hashes.of(seen, digest);
    if (deleting != null && rowCount > 0) {
      deleted.add(deleting);
    } else if (refilling != null && rowCount == 0) {
      deleted.add(refilling); // The snapshot is older than the delete, so the hole remains.
    }
  }

  /** The transaction may end early, after an error. */
  void ended(boolean committed) {
    (committed ? deleted : refilled).forEach(hole -> hole.table.holes.add(hole.key));
    deleted.clear();
    refilled.clear();
    statementsLeft = 0;
  }

  /** The pause before the transaction's next request. */
  long stepMicros() {
    return (long) (stepMicros * (0.2 + 0.8 * random.nextExponential()));
  }

  /** The pause before a transaction. */
  long thinkMicros() {
    return (long) (application.thinkMicros * random.nextExponential());
  }

  /** Whether to start a new session before the next transaction. */
  boolean reconnects() {
    return random.nextDouble() < mix.churn();
  }

  private Query update(WorkloadTable table, long key) {
    return new Query(table.update, List.of(1L + Math.floorMod(seen, 16), key));
  }

  private Query insertOrDelete(WorkloadTable table, long key) {
    Long hole = table.holes.poll();
    if (hole == null) {
      deleting = new Place(table, key);
      return new Query(table.delete, List.of(key));
    }
    refilling = new Place(table, hole);
    refilled.add(refilling);
    return new Query(table.insert, table.row(hole, seen));
  }
}
