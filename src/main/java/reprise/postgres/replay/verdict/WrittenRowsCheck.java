package reprise.postgres.replay.verdict;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.ChangeStream;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowCursor;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.scan.TableFiles;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.LateDigests;
import reprise.postgres.state.stored.StoredCapture;

/**
 * Compares the rows that a follower writes with those that production wrote, while it runs. It
 * decodes the test server's log, so it sees each write, whatever made it. No table is read.
 *
 * <p>It keeps a checkpoint in the test database, from which a resumed run reads on.
 */
final class WrittenRowsCheck implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WrittenRowsCheck.class);
  private static final int MOST_OPEN_ROWS = 1 << 20;

  /** Production's row changes so far, and a snapshot that is no later than its last. */
  private record Known(RowLog log, Snapshot seen) {}

  /** The test database before the first request. */
  private record Begun(RowKeys keys, Map<String, TableFiles> tables) {}

  /** Its state at a mark in the test server's changes. */
  private record Checkpoint(long mark, byte[] state) {}

  private final String token;
  private final RowKeys keys;
  private final Map<String, TableFiles> tables;
  private final NetDifference difference;
  private final RowCursor cursor;
  private final ChangeStream stream;
  private final CompletableFuture<Void> read;
  private final AtomicReference<@Nullable Checkpoint> unsaved = new AtomicReference<>();
  private volatile @Nullable Known known;
  private @Nullable Known exhausted;
  private long lead;
  private @Nullable WrittenRows outcome;

  /** {@code state} is a checkpoint's, or empty at the start. */
  private WrittenRowsCheck(
      CaptureStart capture, String token, Begun begun, byte[] state, ChangeStream stream) {
    this.token = token;
    this.stream = stream;
    keys = begun.keys;
    tables = new TreeMap<>(begun.tables);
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
    var in = new ByteReader(state);
    if (in.hasMore()) {
      lead = in.signed();
      cursor.readFrom(in);
      difference.readFrom(in);
    }
    read =
        CompletableFuture.runAsync(
            () -> {
              try (stream) {
                stream.read(this::take, this::checkpoint);
              }
            },
            work -> Thread.ofPlatform().daemon().name("written-rows").start(work));
  }

  /** Comes once the rows are known to be the base's. Empty if the server does not allow it. */
  static Optional<WrittenRowsCheck> begin(Database database, CaptureStart capture, String token) {
    return unlessFailing(
        () -> {
          RowKeys keys = RowKeys.read(database);
          var begun = new Begun(keys, TableFiles.decodedIn(database, keys));
          database.execute(
              "CREATE UNLOGGED TABLE IF NOT EXISTS reprise.written_rows (token text, begun text,"
                  + " mark bigint, state bytea); TRUNCATE reprise.written_rows");
          ChangeStream stream = ChangeStream.begin(database.url(), token);
          try {
            database.rows(
                "INSERT INTO reprise.written_rows VALUES (?, ?, 0, '') RETURNING 1",
                token,
                Json.MAPPER.writeValueAsString(begun));
            LateDigests.ask(capture);
          } catch (Failure failure) {
            stream.drop(database);
            throw failure;
          }
          return Optional.of(new WrittenRowsCheck(capture, token, begun, new byte[0], stream));
        });
  }

  /** Takes over from the command that drove the attempt before. Empty if that had none. */
  static Optional<WrittenRowsCheck> resume(ServerUrl url, CaptureStart capture, String token) {
    return unlessFailing(
        () -> {
          try (var database = new Database(url)) {
            if (database.text("SELECT to_regclass('reprise.written_rows')").isEmpty()) {
              return Optional.empty();
            }
            // From here on, the slot's place stays at or before the checkpoint's.
            ChangeStream.takeFromReader(database, token);
            return database
                .rows(
                    "SELECT begun, mark, encode(state, 'hex') FROM reprise.written_rows"
                        + " WHERE token = ?",
                    token)
                .stream()
                .findAny()
                .map(
                    saved ->
                        new WrittenRowsCheck(
                            capture,
                            token,
                            Json.MAPPER.readValue(saved.get(0), Begun.class),
                            HexFormat.of().parseHex(saved.get(2)),
                            ChangeStream.resume(database, token, Long.parseLong(saved.get(1)))));
          }
        });
  }

  private static Optional<WrittenRowsCheck> unlessFailing(
      Supplier<Optional<WrittenRowsCheck>> work) {
    try {
      return work.get();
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

  /** Saves the latest checkpoint, so that the server can free its WAL, and asks for the next. */
  void saveCheckpoint(Database database) {
    if (read.isDone()) {
      stream.dropUnlessTaken(database);
      return;
    }
    Checkpoint latest = unsaved.getAndSet(null);
    if (latest != null) {
      // A command that has lost the run may still be here.
      database.rows(
          "UPDATE reprise.written_rows SET mark = ?, state = ? WHERE mark < ? AND token = ?"
              + " RETURNING 1",
          latest.mark,
          latest.state,
          latest.mark,
          token);
      stream.confirm(latest.mark);
    }
    stream.mark(database);
  }

  /** Comes after the last request. */
  synchronized WrittenRows outcome(Database database, StoredCapture stopped) {
    if (outcome == null) {
      try {
        outcome = compare(database, stopped);
      } catch (RuntimeException error) {
        LOG.warn("the written rows could not be compared: {}", Failure.describe(error));
        outcome = WrittenRows.UNKNOWN;
      }
      stream.drop(database);
    }
    return outcome;
  }

  @Override
  public void close() {
    stream.close();
  }

  private WrittenRows compare(Database database, StoredCapture stopped) {
    Map<String, List<String>> late = stopped.end.late().map(LateDigests::tables).orElse(Map.of());
    RowLog log = stopped.whole.rowLog().orElse(null);
    if (late.isEmpty() || log == null) {
      return WrittenRows.UNKNOWN;
    }
    stream.markEnd(database);
    OffLoop.await(read);
    while (cursor.advance(log, stopped.end.moment().snapshot(), true, this::takeProductions)) {}
    Set<String> unproved = difference.tables();
    Set<String> sure = difference.surelyDiffering();
    Map<String, TableFiles> now = TableFiles.decodedIn(database, RowKeys.read(database));
    var equal = new TreeSet<String>();
    var differing = new TreeSet<String>();
    tables.forEach(
        (name, files) -> {
          TableFiles last = now.get(name);
          if (last != null
              && last.version().equals(files.version())
              && files.leaves().equals(late.get(name))
              && files.leaves().stream()
                  .allMatch(
                      it -> Objects.equals(keys.tables().get(it), log.keys.tables().get(it)))) {
            if (Collections.disjoint(unproved, files.leaves())) {
              equal.add(name);
            } else if (files.leaves().stream().filter(unproved::contains).count() == 1
                && !Collections.disjoint(sure, files.leaves())) {
              // With two, a row may only lie in another partition.
              differing.add(name);
            }
          }
        });
    return new WrittenRows(equal, differing);
  }

  private void checkpoint(long mark) {
    var out = new ByteWriter().signed(lead);
    cursor.writeTo(out);
    difference.writeTo(out);
    unsaved.set(new Checkpoint(mark, out.toArray()));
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
