package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Futures;

/**
 * Keeps a start's snapshot from falling between the two phases of an unrecorded transaction. No
 * pause can wait for those, since it holds second phases back too. So the gateways record ahead of
 * the snapshot, and the start waits for what was prepared before that.
 */
final class PreparedTransactions {
  private static final Duration POLL = Duration.ofMillis(10);

  /** Their transaction manager may be gone, so they get only this share of the patience. */
  private static final int SHARE = 4;

  private static final String PREPARED =
      """
      SELECT transaction FROM pg_prepared_xacts
      WHERE database = current_database() AND prepared > clock_timestamp() - interval '1 minute'
      """;

  private final OffLoop loop;
  private final Gateways gateways;
  private final Database database;
  private final Duration patience;
  private boolean met;
  private boolean awaited;

  PreparedTransactions(OffLoop loop, Gateways gateways, Database database, Duration patience) {
    this.loop = loop;
    this.gateways = gateways;
    this.database = database;
    this.patience = patience.dividedBy(SHARE);
  }

  /** Call it ahead of a pause. It does nothing unless some have been seen. */
  void await(Runnable recordEarly) {
    if (awaited || (!met && list().isEmpty())) {
      return;
    }
    awaited = true;
    recordEarly.run();
    LoggerFactory.getLogger(PreparedTransactions.class)
        .warn("waiting for prepared transactions to end");
    long deadline = System.nanoTime() + patience.toNanos();
    waitWhile(
        deadline,
        () ->
            gateways.oldest().stream().anyMatch(it -> it.kind() == GatewayControl.Kind.UNRECORDED));
    var unrecorded = new HashSet<>(list());
    waitWhile(deadline, () -> list().stream().anyMatch(unrecorded::contains));
  }

  /** Call it in a pause, which fails if the transactions that it has drained were only prepared. */
  void requireNoneUnrecorded() {
    if (!awaited && !list().isEmpty()) {
      met = true;
      throw Failure.failed(Failure.Code.HOLD_FAILED, "a transaction was between its two phases");
    }
  }

  private List<String> list() {
    return database.column(PREPARED);
  }

  private void waitWhile(long deadline, BooleanSupplier obstacle) {
    while (System.nanoTime() - deadline < 0 && obstacle.getAsBoolean()) {
      loop.call(() -> Futures.sleep(loop.env(), POLL));
    }
  }
}
