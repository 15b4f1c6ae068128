package reprise.postgres.replay.verdict;

import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import reprise.capture.Uncertainty;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.prepare.Disturbances;

/** Keeps for a run's verdict what only a lost attempt's database shows. */
public record LostFindings(RunFinisher finish, Database database) {
  /**
   * A postmaster that has outlived a crash was not stopped, and its machine kept its power. Without
   * restart_after_crash, nothing tells those apart.
   */
  private static final String PROCESS_CRASHED =
      """
      SELECT WHERE NOT EXISTS (TABLE reprise.no_crash)
        AND (pg_postmaster_start_time() < (TABLE reprise.first_attempt)
          OR NOT current_setting('restart_after_crash')::bool)
      """;

  /** The crash of a server's process since an attempt began in this database, in words. */
  public static Optional<String> crashIn(Database database) {
    return database.rows(PROCESS_CRASHED).isEmpty()
        ? Optional.empty()
        : Optional.of(
            "a process of the test server crashed during the replay, which the workload may have"
                + " caused: see the server's log, and replay again");
  }

  /**
   * Saves them as remarks, and gives what may explain the attempt's mismatches.
   *
   * @param commits tells the IDs of production's transactions that the attempt may have had
   */
  public List<Uncertainty> keep(LongPredicate commits) {
    // A gateway whose machine is gone has closed none of them.
    Disturbances.endEarlierSessions(database);
    crashIn(database).ifPresent(this::remark);
    // A crash explains no mismatch, since no session of the attempt has run anything after one.
    database.execute("INSERT INTO reprise.no_crash DEFAULT VALUES");
    var rows = new RowFindings(finish.capture(), database, finish.ticket(), this::isTainted);
    rows.compareRows(finish.checks().overwrites, List.of(), commits);
    rows.untested.forEach(it -> remark("in an attempt that was lost, " + it));
    if (!rows.overwritten.isEmpty()) {
      remark(
          "an attempt that was lost had other rows than production's in %s, until they were overwritten: replay again"
              .formatted(TableDigests.some(rows.overwritten)));
    }
    boolean changesSchema = finish.capture().whole.needs().changesSchema();
    if (Disturbances.commitsIn(database, changesSchema) > 0) {
      remark("someone else wrote to the database of an attempt that was lost: replay again");
    }
    return finish.doubtsSoFar(database);
  }

  private boolean isTainted(String table) {
    return finish.capture().end.closing.taints(table, 1, Uncertainty.END);
  }

  private void remark(String text) {
    finish.capture().start.loop.call(() -> finish.runs().remark(finish.ticket().run(), text));
  }
}
