package reprise.postgres.replay.verdict;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.ChangeStream;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowCursor;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.scan.TableFiles;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.LateDigests;
import reprise.postgres.state.stored.StoredCapture;

/**
 * Compares the rows that a follower writes with those that production wrote, while it runs. It
 * decodes the test server's log, so it sees each write, whatever made it. No table is read.
 *
 * <p>It can only prove tables equal. Any other outcome leaves them to the scans.
 */
final class WrittenRowsCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenRowsCheck.class);
  private static final int MOST_OPEN_ROWS = 1 << 20;

  /** Production's row changes so far, and a snapshot that is no later than its last. */
  private record Known(RowLog log, Snapshot seen) {}

  private final RowKeys keys;
  private final Map<String, TableFiles> tables;
  private final NetDifference difference;
  private final RowCursor cursor;
  private final ChangeStream stream;
  private final CompletableFuture<Void> read;
  private volatile @Nullable Known known;
  private @Nullable Known exhausted;
  private long lead;
  private @Nullable Set<String> proved;

  private WrittenRowsCheck(Database database, CaptureStart capture) {
    keys = RowKeys.read(database);
    tables = TableFiles.decodedIn(database, keys);
    var columns = new HashMap<String, Set<String>>();
    var captured = new HashSet<String>();
    for (Catalog.Relation table : capture.moment().catalog().relations()) {
      TableFiles files = tables.get(table.qualified());
      if (files != null) {
        Set<String> names = Set.copyOf(table.columns().stream().map(Catalog.Column::name).toList());
        files.leaves().forEach(leaf -> columns.put(leaf, names));
        captured.add(table.qualified());
      }
    }
    tables.keySet().retainAll(captured);
    difference = new NetDifference(keys, columns, MOST_OPEN_ROWS);
    cursor = new RowCursor(capture.moment().snapshot());
    stream = new ChangeStream(database.url());
    read =
        CompletableFuture.runAsync(
            () -> {
              try (stream) {
                stream.read(this::take);
              }
            },
            work -> Thread.ofPlatform().daemon().name("written-rows").start(work));
  }

  /** Comes once the rows are known to be the base's. Empty if the server does not allow it. */
  static Optional<WrittenRowsCheck> begin(Database database, CaptureStart capture) {
    try {
      var check = new WrittenRowsCheck(database, capture);
      LateDigests.ask(capture);
      return Optional.of(check);
    } catch (Failure failure) {
      LOG.warn(
          "the verdict will wait for scans of both servers, since the test server's changes cannot"
              + " be decoded: {}",
          Failure.describe(failure));
      return Optional.empty();
    }
  }

  void follow(RowLog log, Snapshot seen) {
    known = new Known(log, seen);
  }

  /** Comes after the last request. It gives the late tables that have production's last rows. */
  synchronized Set<String> provedTables(Database database, StoredCapture stopped) {
    if (proved == null) {
      try {
        proved = prove(database, stopped);
      } catch (RuntimeException error) {
        LOG.warn("the written rows could not be compared: {}", Failure.describe(error));
        proved = Set.of();
      } finally {
        close();
      }
    }
    return proved;
  }

  @Override
  public void close() {
    stream.close();
  }

  private Set<String> prove(Database database, StoredCapture stopped) {
    Map<String, List<String>> late = stopped.end.late().map(LateDigests::tables).orElse(Map.of());
    RowLog log = stopped.whole.rowLog().orElse(null);
    if (late.isEmpty() || log == null) {
      return Set.of();
    }
    stream.markEnd(database);
    OffLoop.await(read);
    while (cursor.advance(log, stopped.end.moment().snapshot(), true, this::takeProductions)) {}
    Set<String> differing = difference.tables();
    Map<String, TableFiles> now = TableFiles.decodedIn(database, RowKeys.read(database));
    var equal = new TreeSet<String>();
    tables.forEach(
        (name, files) -> {
          TableFiles last = now.get(name);
          if (last != null
              && last.version().equals(files.version())
              && files.leaves().equals(late.get(name))
              && Collections.disjoint(differing, files.leaves())
              && files.leaves().stream()
                  .allMatch(
                      it -> Objects.equals(keys.tables().get(it), log.keys.tables().get(it)))) {
            equal.add(name);
          }
        });
    return equal;
  }

  /** Production's are read just ahead of the test server's. */
  @SuppressWarnings("ReferenceEquality") // Each is made once.
  private void take(RowChange change) {
    if (difference.add(NetDifference.Side.TEST, change)) {
      lead--;
    }
    for (Known now = known; lead < 0 && now != null && now != exhausted; ) {
      if (!cursor.advance(now.log, now.seen, false, this::takeProductions)) {
        exhausted = now;
      }
    }
  }

  private void takeProductions(RowChange change) {
    if (difference.add(NetDifference.Side.PRODUCTION, change)) {
      lead++;
    }
  }
}
