package reprise.postgres.state.advance;

import java.time.Duration;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;
import reprise.runtime.Futures;

/**
 * Production's commits, as far as a clone may have them. The suppliers may refuse.
 *
 * @param log has every commit that {@code last} sees
 */
record KnownCommits(Supplier<RowLog> log, Snapshot last, Supplier<Cuts> cuts) {
  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration LOOK = Duration.ofMillis(250);

  static KnownCommits of(StoredCapture capture) {
    return new KnownCommits(
        () ->
            capture
                .whole
                .rowLog()
                .orElseThrow(
                    () ->
                        Failure.refused(
                            capture.start.name()
                                + " has lost its row changes, so no clone can be brought to its"
                                + " start: capture again")),
        capture.end.moment().snapshot(),
        () -> new Cuts(capture));
  }

  /**
   * Those up to now. It only reads production's catalog. That production is still the captured
   * server proves what the stop's signature does: no clone has taken its place.
   */
  static KnownCommits soFar(CaptureStart capture, Database production) {
    if (!production.serverIdentity().equals(capture.opening.database())) {
      throw Failure.refused(
          "production was restarted or replaced, so %s will have a gap".formatted(capture.name()));
    }
    Snapshot now = CaptureBoundary.freeze(production);
    production.execute("COMMIT");
    long logged = production.endOfLastRecord();
    RowKeys keys = RowKeys.read(production);
    return new KnownCommits(
        () -> await(capture, logged).asLog(capture.loop, capture.vault, capture.folder, keys),
        now,
        () -> {
          throw untilTheStop(capture, "the clone is from inside the capture");
        });
  }

  private static RowPrefix await(CaptureStart capture, long position) {
    for (long look = 0; look < PATIENCE.dividedBy(LOOK); look++) {
      RowPrefix stored = RowPrefix.of(capture.loop, capture.vault, capture.folder).orElseThrow();
      if (stored.position() >= position) {
        return stored;
      }
      capture.loop.call(() -> Futures.sleep(capture.loop.env(), LOOK));
    }
    throw untilTheStop(capture, "the row changes are lost, or over a minute behind production");
  }

  private static Failure untilTheStop(CaptureStart capture, String why) {
    return Failure.refused(
        "%s: adopt it after 'reprise capture stop %s'".formatted(why, capture.name()));
  }
}
