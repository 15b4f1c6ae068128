package reprise.postgres.capture.production;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.Slot;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.advance.AccessRules;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.describe.SchemaOutline;
import reprise.postgres.state.describe.XidSignature;
import reprise.postgres.state.scan.PlannedCode;
import reprise.runtime.Futures;

/**
 * Sets the point to which a clone is to be recovered. It takes up to a second, and holds up nobody.
 */
public final class RecoveryPoints {
  private static final long SECOND = 1_000_000;

  private static final String UNDECODED =
      """
      SELECT 'what was written to ' || name || ' in the last moment before the capture' FROM (
        (SELECT 'large objects' FROM pg_largeobject_metadata LIMIT 1) UNION ALL
        SELECT oid::regclass::text FROM pg_class WHERE relkind = 'r' AND relpersistence = 'p' AND relam <> 2) AS it (name)
      """;

  private static final String CHANGED_WITHOUT_KEY =
      """
      SELECT c.oid::regclass FROM pg_stat_user_tables JOIN pg_class c ON c.oid = relid
      WHERE n_tup_upd + n_tup_del > 0 AND relpersistence = 'p' AND relreplident <> 'f'
        AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = relid AND (indisprimary OR indisreplident))
      """;

  private RecoveryPoints() {}

  /** Comes after the row changes have begun, and before the first snapshot. */
  public static RecoveryPoint set(OffLoop loop, Database production, Duration patience) {
    // No clone of it could be adopted.
    PlannedCode.tablesOf(production)
        .values()
        .forEach(
            code -> {
              throw TableScans.unsafe("a table", code);
            });
    List<String> keyless = production.column(CHANGED_WITHOUT_KEY);
    if (!keyless.isEmpty()) {
      LoggerFactory.getLogger(RecoveryPoints.class)
          .warn(
              "updates and deletes in {} cannot be applied to a clone without a key or REPLICA"
                  + " IDENTITY FULL",
              TableDigests.some(keyless));
    }
    SchemaOutline outline = SchemaOutline.of(production);
    Map<String, String> access = AccessRules.hashesOf(production);
    Map<String, String> files = RecoveryPoint.filesOf(production);
    XidSignature signature = XidSignature.write(production);
    long second = CaptureBoundary.clock(production) / SECOND + 1;
    for (long left; (left = second * SECOND - CaptureBoundary.clock(production)) >= 0; ) {
      Duration rest = Duration.of(Math.min(left + 1, SECOND), ChronoUnit.MICROS);
      loop.call(() -> Futures.sleep(loop.env(), rest));
    }
    String lsn = production.text("SELECT pg_current_wal_insert_lsn()");
    // A recovery to either target ends at this commit, at the latest.
    production.flushLog();
    if (!Slot.awaitEarlierCommits(
        production, System.nanoTime() + patience.plusSeconds(1).toNanos())) {
      throw new Overtaken("a commit did not end");
    }
    return new RecoveryPoint(
        production.url().database(),
        Instant.ofEpochSecond(second),
        lsn,
        signature,
        outline,
        files,
        RecoveryLimit.rowFormsOf(production),
        production.column(UNDECODED),
        access);
  }

  /** Row changes would not bring a clone past a schema change. */
  public static void requireSameSchema(RecoveryPoint point, SchemaOutline atStart) {
    List<String> changed = point.outline().differences(atStart, false);
    if (!changed.isEmpty()) {
      throw new Overtaken(changed.getFirst() + " was made, altered or dropped");
    }
  }
}
