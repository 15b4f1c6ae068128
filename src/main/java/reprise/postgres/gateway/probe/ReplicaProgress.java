package reprise.postgres.gateway.probe;

import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import reprise.pgwire.Backend;

/** How far a gateway's replica has come, by all its probes. Any loop may call it. */
public final class ReplicaProgress {
  /**
   * The server's routines that refuse what only a standby cannot do. Messages may be translated.
   */
  private static final Set<String> REFUSING =
      Set.of(
          "PreventCommandDuringRecovery",
          "GetNewTransactionId",
          "GetNewObjectId",
          "GetSerializableTransactionSnapshot",
          "InitTempTableNamespace",
          "LockAcquireExtended",
          "check_XactIsoLevel",
          "check_transaction_isolation",
          "check_transaction_read_only",
          "get_relation_info");

  /**
   * What a probe finds on a replica beside its snapshot, of which only the bounds are right.
   *
   * @param replayed its replay LSN, or 0 once it is promoted
   * @param drained whether it had received no more than that
   * @param lastCommit the primary's clock in the last commit that it had replayed
   */
  public record Point(long replayed, boolean drained, long lastCommit, long xmin) {}

  private final AtomicLong replayed = new AtomicLong();
  private final AtomicLong lastCommit = new AtomicLong();

  public void note(long position, long commitMicros) {
    if (position > replayed.get()) {
      replayed.accumulateAndGet(position, Math::max);
      lastCommit.accumulateAndGet(commitMicros, Math::max);
    }
  }

  /** A replica that was restarted may be behind what it had shown. */
  public void forget() {
    replayed.set(0);
    lastCommit.set(0);
  }

  /** No snapshot that is taken from now on sees less. */
  public long replayed() {
    return replayed.get();
  }

  public long lastCommit() {
    return lastCommit.get();
  }

  public static boolean isOnlyAStandbys(Backend.Report error) {
    return REFUSING.contains(error.fields().getOrDefault('R', ""))
        || (error.sqlState().equals("55000") && "xlogfuncs.c".equals(error.fields().get('F')));
  }
}
