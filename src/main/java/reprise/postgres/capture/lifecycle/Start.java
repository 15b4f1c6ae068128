package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.capture.production.BaseCopy;
import reprise.postgres.capture.production.HazardFinder;
import reprise.postgres.capture.production.Overtaken;
import reprise.postgres.capture.production.RecoveryPoints;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.SubclassFlags;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.capture.production.TableScans;
import reprise.postgres.capture.production.TableScans.Inventory;
import reprise.postgres.capture.production.Target;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.changes.wal.ServingNotice;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.Standby;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.base.RowCopy;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CatalogVersions;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.Fingerprint;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.describe.SchemaOutline;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.Rivals;
import reprise.runtime.Address;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** One try at starting a capture: has the gateways record from a snapshot, and copies the base. */
final class Start {
  private static final Logger LOG = LoggerFactory.getLogger(Start.class);
  private static final int OLDEST_VERSION = 13;
  private static final int PAUSES = 3;
  private static final Duration BETWEEN_PAUSES = Duration.ofSeconds(1);

  private static final int TRIES_BEFORE_LONG_PAUSE = 3;

  /** Clients that truncate a table all the time are held back, this long at most, for its copy. */
  private static final Duration LONG_PAUSE = Duration.ofMillis(500);

  /** {@code resumed} completes once the gateways record, and let their clients go on. */
  private record Begun(Snapshot snapshot, List<String> roster, CompletableFuture<?> resumed) {}

  private final OffLoop loop;
  private final Vault vault;
  private final Gateways gateways;
  private final String folder;
  private final SnapshotReader reader;
  private final SnapshotAttempts tries;

  /** Completes once nothing is left to read that needs a lock on a contended table. */
  private final CompletableFuture<Done> urgentWork = new CompletableFuture<>();

  /** Whether the gateways record ahead of the snapshot. That outlasts a failed pause. */
  private boolean early;

  Start(
      OffLoop loop,
      Vault vault,
      Gateways gateways,
      String folder,
      SnapshotReader reader,
      SnapshotAttempts tries) {
    this.loop = loop;
    this.vault = vault;
    this.gateways = gateways;
    this.folder = folder;
    this.reader = reader;
    this.tries = tries;
  }

  /** Waits this long, at most, for the transactions that it cannot record. */
  Opening run(
      Duration patience,
      Duration mostAdded,
      boolean rowChanges,
      boolean copy,
      List<String> replicas) {
    Database database = reader.present();
    requireNoPgpool(database);
    requireFit(database);
    gateways.requireTarget(Target.of(database));
    replicas.forEach(replica -> requireFitIfUp(database, replica));
    Dump.requireEveryRow(database);
    Rivals.ofAll(database, reader.stakes, copy).requireNoneForbidden();
    gateways.callRoll();
    boolean followsLog = followLog(database);
    String noChanges =
        rowChanges
            ? gateways.rowChanges(vault, folder).begin(database, patience)
            : "they are turned off";
    if (!copy && !noChanges.isEmpty()) {
      throw Failure.refused(
          "--no-copy needs row changes, which bring a clone to the capture's start, but %s. docs/reference/postgres-row-changes.md lists what they need"
              .formatted(noChanges));
    }
    if (!replicas.isEmpty() && !noChanges.isEmpty()) {
      throw Failure.refused(
          "a replica's reads are placed by the row changes, but %s. docs/reference/postgres-row-changes.md lists what they need"
              .formatted(noChanges));
    }
    RecoveryPoint recovery = copy ? null : RecoveryPoints.set(loop, database, patience);
    List<String> processes = StartNotes.processes(database);
    String notices = ServingNotice.tally(database);
    Surroundings surroundings = Surroundings.of(database);
    reader.freeze();
    Inventory earlier = reader.read(it -> Inventory.of(it, copy));
    Hints hints = new Schema(earlier.catalog()).hints();
    Hazards hazards = reader.read(it -> HazardFinder.find(it, earlier.catalog(), hints));
    reader.thaw();
    if (followsLog) {
      new WalCommits(loop, vault, GatewayControl.rawFolder(folder))
          .noteSequences(database, hazards.sequences().positions());
    }
    Set<Long> contended = TableScans.families(database, tries.contended, copy);
    Map<String, SurvivingRows.Wanted> wanted = SurvivingRows.wanted(new Schema(earlier.catalog()));
    var base = new BaseCopy(loop, vault, folder, RowCopy.encodingOf(database));
    var survey = new GatewayControl.Survey(hints, hazards, startNow()).addingAtMost(mostAdded);
    Begun begun = beginRecording(survey.withRowChanges(noChanges.isEmpty()), patience);
    long xid = begun.snapshot.xmax();
    var scans =
        new TableScans(
            new WrittenRows(loop, vault, GatewayControl.rawFolder(folder)),
            new TableScans.Writers(
                xid, WrittenRows.haveWrapped(xid) ? WrittenRows.LOOK_AHEAD : 0, TableDigests.NONE),
            base::copyRows);
    var found = new CompletableFuture<Inventory>();
    try {
      List<Consumer<SnapshotReader>> urgent =
          List.of(
              base::copySchema,
              hand -> scans.first(hand, wanted, contended, Start::isRefreshed),
              hand -> found.complete(hand.read(it -> Inventory.of(it, copy))),
              base::copySequences);
      reader.crew().forEach(urgent, (hand, work) -> work.accept(hand));
      // The server describes some objects as they are by now. The scans check the rows.
      reader.requireUnchanged(change -> !change.ofFile());
    } finally {
      endPause(begun);
    }
    Inventory inventory = found.resultNow();
    DatabaseProperties shell = reader.read(it -> DatabaseProperties.of(it, inventory.catalog()));
    if (recovery == null) {
      base.copyOthers(reader);
    } else {
      RecoveryPoints.requireSameSchema(recovery, reader.read(SchemaOutline::of));
    }
    TableDigests digests = scans.all(reader, inventory, Start::isRefreshed);
    BaseParts parts = base.finish(reader, scans.pieces());
    new StartNotes(
            processes,
            reader.read(SubclassFlags::parents),
            scans.saved(),
            surroundings,
            reader.xids(),
            reader.stakes.trustsOwners(),
            notices)
        .save(loop, vault, folder);
    var moment =
        new CaptureBoundary(
            begun.snapshot,
            inventory.catalog(),
            reader.read(CatalogVersions::of),
            reader.read(Fingerprint::of));
    var beginning =
        new Beginning(
            Beginning.VERSION,
            moment,
            shell,
            begun.roster,
            parts,
            recovery,
            database.minorVersion());
    loop.put(vault, folder, Captures.baseKey(0), Beginning.CODEC.encode(beginning));
    return new Opening(
        Beginning.BACKEND,
        database.serverIdentity(),
        begun.snapshot.clock(),
        base.count(),
        digests);
  }

  private void endPause(Begun begun) {
    urgentWork.complete(Done.DONE);
    try {
      OffLoop.await(begun.resumed);
    } catch (Failure failure) {
      throw failure.code == Failure.Code.HOLD_FAILED
          ? new Overtaken(Failure.describe(failure))
          : failure;
    } catch (CompletionException error) {
      throw error.getCause() instanceof Overtaken overtaken ? overtaken : error;
    }
  }

  /** Returns whether it can. */
  private boolean followLog(Database database) {
    try {
      new WalCommits(loop, vault, GatewayControl.rawFolder(folder)).begin(database);
      gateways.watch(folder);
      return true;
    } catch (Failure failure) {
      LOG.warn(
          "the WAL cannot be read, so mismatches may be inconclusive: {}", failure.getMessage());
      return false;
    }
  }

  private Begun beginRecording(GatewayControl.Survey survey, Duration patience) {
    gateways.survey(survey);
    var lull = new LullFinder(loop, gateways, patience);
    var prepared = new PreparedTransactions(loop, gateways, reader.present(), patience);
    for (int failed = 0; ; ) {
      try {
        prepared.await(this::recordEarly);
        lull.await(this::recordEarly);
        return pause(prepared);
      } catch (Failure failure) {
        if (++failed == PAUSES || failure.code != Failure.Code.HOLD_FAILED) {
          gateways.abandon(folder);
          throw failure.after("the capture could not start: ");
        }
        LOG.warn("trying again: {}", failure.getMessage());
      } catch (Overtaken overtaken) {
        if (!early) {
          throw overtaken;
        }
        tries.count(overtaken);
      }
      if (early) {
        gateways.release(folder);
      } else {
        gateways.reset(folder);
      }
      reader.thaw();
      if (failed == PAUSES - 1 && !early) {
        // A young transaction never ends in a pause if it waits for its client's other session.
        gateways.survey(survey);
        recordEarly();
      }
      loop.call(() -> Futures.sleep(loop.env(), BETWEEN_PAUSES));
      gateways.survey(survey);
    }
  }

  private void recordEarly() {
    early = true;
    gateways.recordEarly(startNow());
  }

  /** Production pauses here: from the hold until the gateways are told to record. */
  private Begun pause(PreparedTransactions prepared) {
    // This rehearsal fails after an abort, so that nobody pauses in vain.
    HazardFinder.advisoryLockers(reader.present());
    long began = System.nanoTime();
    List<String> held = gateways.hold(folder);
    prepared.requireNoneUnrecorded();
    Snapshot snapshot = reader.freeze();
    var start =
        new GatewayControl.Start(
            folder, snapshot.clock(), HazardFinder.advisoryLockers(reader.present()));
    if (early) {
      // No gateway can go back to recording early, so all agree first.
      gateways.requireHold(folder);
    }
    Runnable resume =
        () -> {
          if (early) {
            // From here on, a failure takes a new recording.
            early = false;
            gateways.endEarlyRecording(start);
          } else {
            gateways.record(start);
          }
          LOG.info("production paused for {} ms", (System.nanoTime() - began) / 1_000_000);
        };
    if (tries.failures() < TRIES_BEFORE_LONG_PAUSE) {
      resume.run();
      return new Begun(snapshot, held, Futures.done());
    }
    long left = began + LONG_PAUSE.toNanos() - System.nanoTime();
    return new Begun(
        snapshot,
        held,
        urgentWork
            .completeOnTimeout(Done.DONE, left, TimeUnit.NANOSECONDS)
            .thenRunAsync(resume, Thread::startVirtualThread));
  }

  private GatewayControl.Start startNow() {
    return new GatewayControl.Start(folder, CaptureBoundary.clock(reader.present()), Set.of());
  }

  /** A restore fills materialized views afresh, so a base can do without their digests. */
  private static boolean isRefreshed(ContentDigests.Source source) {
    return source.name().startsWith(ContentDigests.VIEW);
  }

  /** One that is away may come back during the capture, and its gateway checks it then. */
  private static void requireFitIfUp(Database production, String replica) {
    try {
      Standby.requireFit(production, replica);
    } catch (Failure failure) {
      if (failure.kind != Failure.Kind.UNREACHABLE) {
        throw failure;
      }
      LOG.warn("{}", failure.getMessage());
    }
  }

  static void requireFit(Database database) {
    if (database.number("SHOW server_version_num") / 10_000 < OLDEST_VERSION) {
      throw Failure.badInput("a capture needs PostgreSQL " + OLDEST_VERSION + " or later");
    }
    if (database.text("SELECT pg_is_in_recovery()::text").equals("true")) {
      throw Failure.badInput(
          database.url()
              + " is a standby: capture from the primary, and give this URL as --replica");
    }
    if (database.text("SHOW track_counts").equals("off")) {
      throw Failure.badInput("a capture needs track_counts = on, to record sequences' values");
    }
    if (!database.text("SELECT to_regnamespace('reprise')").isEmpty()) {
      throw Failure.refused(
          "the database has a schema named reprise, which a replay needs for itself: rename it");
    }
  }

  /**
   * Pgpool-II passes on the server's own cancel keys, and stalls on a gateway's probes. Any other
   * peer fails the question, and logs that, so a server that is reached directly is not asked.
   */
  static void requireNoPgpool(Database database) {
    Address given = database.url().address();
    String reached =
        database.text("SELECT concat(host(inet_server_addr()), ' ', inet_server_port())");
    if (reached.equals(given.host() + " " + given.port())) {
      return;
    }
    try {
      // It answers only a simple query.
      Database.askAnyServer(database.url(), "SHOW pool_version");
    } catch (Failure unknownSetting) {
      return;
    }
    throw Failure.refused(
        database.url()
            + " is Pgpool-II, which would hang recorded sessions: give Reprise the server's own"
            + " address");
  }
}
