package reprise.postgres.capture.lifecycle;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.TableScans;
import reprise.postgres.capture.production.TableScans.Inventory;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanBatch;
import reprise.postgres.state.scan.ScanSession;
import reprise.postgres.state.scan.TableFiles;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.LateDigests;
import reprise.vault.Agreement;

/** Takes a stop's {@link LateDigests}, under its last snapshot and beside the rest of its work. */
final class LateScan {
  private static final Logger LOG = LoggerFactory.getLogger(LateScan.class);

  /** The tables that have had an update or a delete. A session reports those seconds later. */
  private static final String EVER_CHANGED =
      """
      SELECT %s FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'r' AND pg_stat_get_tuples_updated(c.oid) + pg_stat_get_tuples_deleted(c.oid) > 0
      """
          .formatted(ContentDigests.NAME);

  private static final String PAGES =
      "SELECT coalesce(sum(relpages), 0) FROM pg_class WHERE relkind IN ('r', 't') AND oid >="
          + " 16384";
  private static final long MANY_PAGES = 32_768;

  private final CaptureStart capture;
  private final LateDigests digests;
  private final Snapshot snapshot;
  private final Inventory inventory;
  private volatile boolean useless;

  private LateScan(CaptureStart capture, Snapshot snapshot, Inventory inventory) {
    this.capture = capture;
    this.snapshot = snapshot;
    this.inventory = inventory;
    digests = new LateDigests(capture, snapshot);
  }

  /** Takes on the tables whose last rows follow from their row changes, in case it is killed. */
  static LateScan of(
      CaptureStart capture, SnapshotReader reader, Snapshot snapshot, Inventory all) {
    long first = capture.moment().snapshot().lowestUnseen();
    Map<String, TableFiles> steady =
        reader.read(
            database -> {
              long window = database.number("SELECT age('%d'::xid8::xid)".formatted(first));
              RowKeys keys = RowKeys.read(database);
              var unrepeatable = new HashSet<>(database.column(EVER_CHANGED));
              unrepeatable.removeIf(it -> keys.obstacle(it, RowChange.Kind.UPDATE).isEmpty());
              Map<String, TableFiles> decoded = TableFiles.decodedIn(database, keys);
              decoded
                  .values()
                  .removeIf(
                      it ->
                          it.age() <= window
                              || it.leaves().isEmpty()
                              || !Collections.disjoint(it.leaves(), unrepeatable));
              return decoded;
            });
    List<ContentDigests.Source> sources =
        all.sources().stream().filter(it -> steady.containsKey(it.name())).toList();
    var scan = new LateScan(capture, snapshot, new Inventory(all.catalog(), sources, Map.of()));
    var leaves = new TreeMap<String, List<String>>();
    sources.forEach(it -> leaves.put(it.name(), requireNonNull(steady.get(it.name())).leaves()));
    scan.digests.promise(leaves);
    return scan;
  }

  /** For a reader that has adopted the snapshot of the stop that made the promise. */
  static LateScan asPromised(CaptureStart capture, SnapshotReader reader, Snapshot snapshot) {
    Set<String> promised = new LateDigests(capture, snapshot).tables().keySet();
    Inventory all = reader.read(it -> Inventory.of(it, true));
    List<ContentDigests.Source> sources =
        all.sources().stream().filter(it -> promised.contains(it.name())).toList();
    return new LateScan(capture, snapshot, new Inventory(all.catalog(), sources, Map.of()));
  }

  /** Whether a scan of the database takes longer than the rest of a stop. */
  static boolean isLong(Database production) {
    return production.number(PAGES) > MANY_PAGES;
  }

  boolean handTo(LateScans planners, SnapshotReader reader) {
    return !inventory.sources().isEmpty()
        && planners.handOver(capture, snapshot, reader.exported());
  }

  /** What is still to be scanned at once. */
  Inventory rest(Inventory all) {
    var unscanned = new TreeMap<>(all.unscanned());
    inventory.sources().forEach(it -> unscanned.put(it.name(), ContentDigests.UNKNOWN));
    var late = new HashSet<>(inventory.sources());
    return new Inventory(
        all.catalog(), all.sources().stream().filter(it -> !late.contains(it)).toList(), unscanned);
  }

  /** It never fails, and saves what it has read. */
  void run(SnapshotReader reader) {
    // With no writers, it gets no rows.
    var rows = new WrittenRows(capture.loop, capture.vault, capture.folder);
    Thread heart = Thread.startVirtualThread(this::beat);
    var scans =
        new TableScans(rows, new TableScans.Writers(0, 0, capture.opening.digests()), this::digest);
    var found = new TreeMap<String, TableDigests.Digest>();
    try {
      found.putAll(scans.all(reader, inventory, _ -> true).tables());
      found.values().removeIf(ContentDigests.UNKNOWN::equals);
    } catch (RuntimeException error) {
      if (!useless) {
        LOG.warn(
            "production's last scan was given up, so a restore will work its digests out: {}",
            Failure.describe(error));
      }
    }
    try {
      digests.saveScanned(new TableDigests(found));
    } catch (Failure failure) {
      LOG.warn("production's last digests are not saved: {}", Failure.describe(failure));
    } finally {
      heart.interrupt();
    }
  }

  private List<TableDigests.Digest> digest(ScanSession scan, ScanBatch batch) {
    if (useless) {
      throw Failure.refused("no capture needs it");
    }
    return ContentDigests.of(scan, batch);
  }

  private void beat() {
    try {
      for (int number = 0; !useless; number++) {
        Thread.sleep(LateDigests.BETWEEN_BEATS);
        try {
          useless = !isNeeded();
          digests.beat(number);
        } catch (Failure away) {
          LOG.info("the recorders did not hear of the last scan: {}", Failure.describe(away));
        }
      }
    } catch (InterruptedException ended) {
      // So has the scan.
    }
  }

  /** False once the capture is deleted, or another stop's snapshot has become its last. */
  private boolean isNeeded() {
    OffLoop loop = capture.loop;
    return loop.call(() -> new Captures(loop.env(), capture.vault).isLive(capture.folder))
        && loop.call(() -> Agreement.chosen(capture.vault, capture.folder, End.KEY))
            .map(it -> EndState.CODEC.decode(it).moment().snapshot().clock() == snapshot.clock())
            .orElse(true);
  }
}
