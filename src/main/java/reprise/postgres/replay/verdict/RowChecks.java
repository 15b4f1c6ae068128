package reprise.postgres.replay.verdict;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.changes.logical.ChangeStream;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;

/**
 * The checks of an attempt's rows against production's row changes. A follower does their work as
 * it goes, so that its end has only the last segments' share. Any other run does it all at its end.
 */
public final class RowChecks implements AutoCloseable {
  public static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(3);

  private static final Logger LOG = LoggerFactory.getLogger(RowChecks.class);

  /** A commit after the stop comes after all others of the same row, so it can mislead no check. */
  private static final Snapshot SEES_ALL = new Snapshot(Long.MAX_VALUE, new long[0], 0);

  final Overwrites overwrites = new Overwrites();

  private final CaptureStart capture;
  private final ServerUrl url;
  private final Optional<WrittenRowsCheck> written;
  private volatile @Nullable RowLog log;

  public RowChecks(CaptureStart capture, ServerUrl url) {
    this(capture, url, Optional.empty());
  }

  private RowChecks(CaptureStart capture, ServerUrl url, Optional<WrittenRowsCheck> written) {
    this.capture = capture;
    this.url = url;
    this.written = written;
  }

  /** Comes before a follower's first request, once the rows are known to be the base's. */
  public static RowChecks begin(Database database, CaptureStart capture, String token) {
    return new RowChecks(capture, database.url(), WrittenRowsCheck.begin(database, capture, token));
  }

  /** For a follower's attempt that another command began. */
  public static RowChecks resume(ServerUrl url, CaptureStart capture, String token) {
    return new RowChecks(capture, url, WrittenRowsCheck.resume(url, capture, token));
  }

  /** Drops the slots that followers have left in these databases, which would hold the WAL. */
  public static void dropSlots(Database server, List<String> databases) {
    try {
      ChangeStream.dropSlots(server, databases);
    } catch (Failure failure) {
      LOG.warn("a follower's replication slot is not dropped: {}", Failure.describe(failure));
    }
  }

  /** Lets it read production's changes up to a seam. */
  public void follow(Snapshot seam) {
    try {
      RowPrefix.of(capture.loop, capture.vault, capture.folder)
          .map(it -> it.asLog(capture.loop, capture.vault, capture.folder, it.firstKeys()))
          .ifPresent(it -> follow(it, seam));
    } catch (Failure stopped) {
      // The stop has freed the bookmarks, and the sealed log comes next.
    }
  }

  public void follow(StoredCapture stopped) {
    stopped.whole.rowLog().ifPresent(it -> follow(it, stopped.end.moment().snapshot()));
  }

  private void follow(RowLog soFar, Snapshot seen) {
    log = soFar;
    written.ifPresent(it -> it.follow(soFar, seen));
  }

  /** Saves a checkpoint, and checks the rows that have been overwritten since the last round. */
  public void runRound() {
    RowLog soFar = log;
    try (var database = new Database(url)) {
      database.execute("SET default_transaction_read_only = off");
      written.ifPresent(it -> it.saveCheckpoint(database));
      if (soFar != null) {
        overwrites.settle(
            database, new RowLog.Window(soFar, capture.moment().snapshot(), SEES_ALL, _ -> true));
      }
    }
  }

  /** Comes after the last request. */
  WrittenRows written(Database database, StoredCapture stopped) {
    return written.map(it -> it.outcome(database, stopped)).orElse(WrittenRows.UNKNOWN);
  }

  @Override
  public void close() {
    written.ifPresent(WrittenRowsCheck::close);
  }
}
