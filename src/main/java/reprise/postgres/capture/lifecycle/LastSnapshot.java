package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.analysis.footprint.RowBalance;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.production.LastWrite;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.SubclassFlags;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.capture.production.TableScans;
import reprise.postgres.capture.production.TableScans.Inventory;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.capture.roster.ClockWitnesses;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.changes.logical.RowRecording;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CatalogVersions;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.describe.MadeDefinitions;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.LateDigests;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/**
 * Takes a capture's last snapshot, and reads all that a stop needs under it. If a client changes a
 * table before that is read, it takes a later snapshot and reads that table first.
 */
final class LastSnapshot {
  /** After this many tries, such a table is left out of the final state. */
  private static final int STRICT_TRIES = 7;

  /** The same, where the tries take long. */
  private static final int SLOW_STRICT_TRIES = 3;

  /** It waits for the row changes about as long as reading the written rows would take. */
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(100);

  private static final int TABLES_FOR_A_LOOK = 4;
  private static final int MOST_LOOKS = 100;

  static final String HAS_CLOSED_LARGE_OBJECTS =
      Database.script(LastSnapshot.class, "closed-large-objects.sql");

  private final CaptureStart start;
  private final OffLoop loop;
  private final ServerUrl url;
  private final LateScans planners;
  private final Vault vault;
  private final String folder;
  private final boolean logged;
  private final SnapshotAttempts tries;
  private final Optional<StartNotes> startNotes;
  private final int mostRows;

  /** The latest that a try has read. */
  private @Nullable Inventory inventory;

  /** That of the latest try, if it has left tables for later. */
  private @Nullable LateScan late;

  private CompletableFuture<Done> ended = Futures.done();

  /** Without a copy of the rows, it reads only unlogged tables. */
  LastSnapshot(CaptureStart start, ServerUrl url, LateScans planners) {
    this.planners = planners;
    this.start = start;
    this.url = url;
    logged = start.beginning().hasRows();
    loop = start.loop;
    vault = start.vault;
    folder = start.folder;
    startNotes = StartNotes.read(loop, vault, folder);
    mostRows =
        RowRecording.mayBeWhole(loop, vault, folder) ? WrittenRows.FEW_ROWS : WrittenRows.MANY_ROWS;
    tries = SnapshotAttempts.after(startNotes, loop);
  }

  EndState take(Snapshot first, TableDigests opening, Supplier<ClockWitnesses> witnesses) {
    String database =
        startNotes.map(StartNotes::surroundings).map(Surroundings::database).orElse(null);
    if (database != null && !database.equals(url.database())) {
      throw Failure.badInput(
          "the capture is of the database %s, and production's URL names %s: put that right"
              .formatted(database, url.database()));
    }
    boolean mayBeLate = logged && RowRecording.mayBeWhole(loop, vault, folder);
    boolean isLong = mayBeLate && new SnapshotAttempts(loop).ask(url, folder, LateScan::isLong);
    boolean isFollowed = mayBeLate && LateDigests.areWanted(start);
    if (!isLong && !isFollowed) {
      return tries.repeat(
          url, folder, reader -> take(reader, first, opening, witnesses.get(), _ -> false));
    }
    // If the row changes were lost, the scan must save the written rows.
    LongPredicate putsOff = logEnd -> isFollowed || rowsReaching(logEnd, MOST_LOOKS).isPresent();
    var taken = new CompletableFuture<EndState>();
    Function<SnapshotReader, Done> work =
        reader -> {
          taken.complete(take(reader, first, opening, witnesses.get(), putsOff));
          if (late != null && !(isLong && late.handTo(planners, reader))) {
            late.run(reader);
          }
          return Done.DONE;
        };
    ended =
        CompletableFuture.supplyAsync(
                () -> tries.repeat(url, folder, it -> taken.isDone() ? Done.DONE : work.apply(it)),
                it -> Thread.ofPlatform().daemon().name("last-scan").start(it))
            .exceptionally(
                error -> {
                  taken.completeExceptionally(error);
                  return Done.DONE;
                });
    return OffLoop.await(taken);
  }

  /** Completes once its {@link LateScan}, if any, has let production go. It never fails. */
  CompletableFuture<Done> ended() {
    return ended;
  }

  private WrittenRows writtenRows() {
    return new WrittenRows(loop, vault, GatewayControl.rawFolder(folder), mostRows);
  }

  private EndState take(
      SnapshotReader reader,
      Snapshot first,
      TableDigests opening,
      ClockWitnesses witnesses,
      LongPredicate putsOff) {
    Database present = reader.present();
    Set<Long> contended = TableScans.families(present, tries.contended, logged);
    Map<String, SurvivingRows.Wanted> wanted =
        inventory == null ? Map.of() : SurvivingRows.wanted(new Schema(inventory.catalog()));
    List<LastWrite> lastWrites = LastWrite.since(first.clock(), present);
    reader.lock(contended, tries.failures());
    long asked = loop.env().nanoTime();
    Snapshot snapshot = reader.freeze();
    long unlisted = CaptureBoundary.unlisted(present, snapshot);
    long after = CaptureBoundary.clock(present);
    Long lsn = reader.isOnAStandby() ? null : present.currentLsn();
    long logEnd = lsn == null ? Long.MAX_VALUE : present.endOfLastRecord();
    CompletableFuture<Optional<String>> misdated =
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(witnesses.doubt(Math.min(snapshot.clock(), after), asked)),
            Thread::startVirtualThread);
    var scans =
        new TableScans(
            writtenRows(),
            new TableScans.Writers(first.xmax(), snapshot.xmax() - first.xmax(), opening),
            ContentDigests::of);
    boolean lenient = tries.failures() >= (tries.isOverdue() ? SLOW_STRICT_TRIES : STRICT_TRIES);
    if (inventory != null) {
      scans.first(reader, wanted, contended, _ -> lenient);
    }
    reader.unlock();
    Surroundings.Change around =
        startNotes
            .map(StartNotes::surroundings)
            .map(it -> Surroundings.of(present).since(it))
            .orElse(null);
    Inventory last = reader.read(it -> scannable(it, reader.isOnAStandby()));
    inventory = last;
    if (!lenient) {
      reader.requireUnchanged(change -> !change.ofFile());
    }
    // After a failure, clients are likely to overtake the late scan too, which has no second try.
    late =
        tries.failures() == 0 && putsOff.test(logEnd)
            ? LateScan.of(start, reader, snapshot, last)
            : null;
    TableDigests digests =
        scans.all(
            reader,
            late == null ? last : late.rest(last),
            _ -> lenient,
            tables ->
                decodedUpTo(logEnd, reader, Math.min(tables / TABLES_FOR_A_LOOK, MOST_LOOKS)));
    SubclassFlags flags =
        startNotes.map(it -> reader.read(db -> SubclassFlags.since(it.parents(), db))).orElse(null);
    CatalogVersions versions = reader.read(CatalogVersions::of);
    Fingerprint fingerprint = reader.read(Fingerprint::of);
    List<AlteredRelation> altered = reader.read(it -> AlteredRelation.since(first, it));
    MadeDefinitions made = reader.read(it -> MadeDefinitions.since(first.lowestUnseen(), it));
    if (late == null) {
      reader.thaw();
    }
    return new EndState(
        new CaptureBoundary(snapshot, last.catalog(), versions, fingerprint),
        after,
        present.serverIdentity(),
        digests,
        catchUp(),
        OffLoop.await(misdated).orElse(null),
        startNotes.filter(it -> it.hasCrashedSince(present)).isPresent(),
        flags,
        scans.saved(),
        unlisted,
        gained(opening, digests),
        around,
        altered,
        made,
        lastWrites,
        lsn);
  }

  /**
   * The tables whose row changes are stored that far. Their written rows would serve only if those
   * were lost, and reading them takes longer the longer the window was. A short one keeps them.
   */
  private Set<String> decodedUpTo(long position, SnapshotReader reader, int looks) {
    return new ManifestChain(loop, vault, folder)
        .newest()
        .flatMap(_ -> rowsReaching(position, looks))
        .map(stored -> stored.asWhole(reader.read(RowKeys::read)).keys().tables().keySet())
        .orElse(Set.of());
  }

  private Optional<RowPrefix> rowsReaching(long position, int furtherLooks) {
    Optional<RowPrefix> stored = storedRows();
    if (furtherLooks == 0 || stored.isEmpty() || stored.get().position() >= position) {
      return stored.filter(it -> it.position() >= position);
    }
    loop.call(() -> Futures.sleep(loop.env(), BETWEEN_LOOKS));
    return rowsReaching(position, furtherLooks - 1);
  }

  /** Empty too if the recorders have lost their place. */
  private Optional<RowPrefix> storedRows() {
    try {
      return RowPrefix.of(loop, vault, folder);
    } catch (Failure damaged) {
      return Optional.empty();
    }
  }

  /** What cannot be read is left out of the final state. A standby means a gap anyway. */
  private Inventory scannable(Database database, boolean standby) {
    Inventory all = Inventory.of(database, logged);
    boolean closed = database.text(HAS_CLOSED_LARGE_OBJECTS).equals("t");
    var unscanned = new TreeMap<>(all.unscanned());
    var sources = new ArrayList<ContentDigests.Source>();
    for (ContentDigests.Source source : all.sources()) {
      if (standby || (closed && source.name().equals(ContentDigests.LARGE))) {
        unscanned.put(source.name(), ContentDigests.UNKNOWN);
      } else {
        sources.add(source);
      }
    }
    return new Inventory(all.catalog(), sources, unscanned);
  }

  private static Map<String, Long> gained(TableDigests opening, TableDigests closing) {
    var gained = new TreeMap<String, Long>();
    closing
        .tables()
        .forEach(
            (name, after) -> {
              TableDigests.Digest before =
                  opening.tables().getOrDefault(name, ContentDigests.UNKNOWN);
              if (!before.equals(after)) {
                boolean known =
                    !before.equals(ContentDigests.UNKNOWN) && !after.equals(ContentDigests.UNKNOWN);
                gained.put(name, known ? after.rows() - before.rows() : RowBalance.UNKNOWN);
              }
            });
    return gained;
  }

  private String catchUp() {
    try (var database = new Database(url)) {
      try {
        new WalCommits(loop, vault, GatewayControl.rawFolder(folder)).catchUp(database);
        return "";
      } catch (Failure failure) {
        if (failure.kind == Failure.Kind.UNREACHABLE || failure.code == Failure.Code.LINK_LOST) {
          throw failure;
        }
        return Failure.describe(failure);
      }
    }
  }
}
