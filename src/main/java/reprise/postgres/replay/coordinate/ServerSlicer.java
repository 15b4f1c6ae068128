package reprise.postgres.replay.coordinate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import reprise.capture.Manifest;
import reprise.capture.Segments;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.Contents;
import reprise.postgres.replay.database.OldRestores;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.replay.database.TableMapping;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.prepare.Disturbances;
import reprise.postgres.replay.verdict.LostFindings;
import reprise.postgres.replay.verdict.Notifications;
import reprise.postgres.replay.verdict.RerunRows;
import reprise.postgres.replay.verdict.RunFinisher;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.advance.Templates;
import reprise.postgres.state.cut.Crossing;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.cut.GrowingCuts;
import reprise.postgres.state.cut.Redefinition;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.describe.Usage;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.LateDigests;
import reprise.postgres.state.stored.StoredCapture;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.Slicer;
import reprise.replay.Slicer.Resuming.Comparison;
import reprise.replay.TestDatabase;
import reprise.replay.TestDatabase.FinalState;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Brings a test server's databases to cuts. A slice gets a new database, or one that an earlier
 * slice has left with production's rows. It works out its own digests there, so a {@link Cut} has
 * only positions.
 */
final class ServerSlicer implements Slicer.Resuming, Slicer.Following {
  private static final Logger LOG = RelayedLog.logger(ServerSlicer.class);

  /** The note of a run that has found its capture's cuts to be sound. */
  private static final String PROVED = "cuts-proved";

  /** A smaller base is copied in a moment, and the copy has no dead rows. */
  private static final long LARGE_BASE_ROWS = 200_000;

  private static final long LARGE_CLONE_BYTES = 64 << 20;

  /** By server and run, so that the slices of one command look for it once. */
  private static final Map<String, CompletableFuture<CutProof>> PROOFS = new ConcurrentHashMap<>();

  /** A longer capture takes longer to load than any base to copy. */
  private static final long LONG_CAPTURE = 1_000_000;

  private static final int CUTS_AT_ONCE = 8;

  /** A database that has been restored for a cut, and production's digests at later positions. */
  private record Ready(Cut cut, Left held, Map<Long, Optional<TableDigests>> forecasts) {
    AdvancingDatabase approach() {
      return held.approach;
    }
  }

  /**
   * A database with production's rows.
   *
   * @param token that of the last slice in it, which ended with those rows, or empty
   */
  private record Left(String database, AdvancingDatabase approach, String token) {}

  /** Runs a schema change again in a second database. */
  private interface Rerun {
    void run(Database scratch, Redefinition change, Redefiner redefiner);
  }

  private final TestServer server;
  private final OffLoop loop;
  private final Cluster cluster;

  private final Runs runs;
  private @Nullable RemoteSeat remote;
  private @Nullable GrowingCuts growing;
  private volatile @Nullable Cuts opened;

  /** The newest database, if no slice has run on it. */
  private volatile @Nullable Ready unused;

  /** The database of the latest slice, until the next restore. */
  private volatile @Nullable String begun;

  private volatile @Nullable Left left;

  /** On a gateway, the database that it has last loaded for a slice. */
  private volatile @Nullable String made;

  private volatile boolean hasGoneOn;

  /** It spares one restore. A try that then fails may have left it half prepared. */
  private boolean reused;

  ServerSlicer(TestServer server, OffLoop loop, Cluster cluster, Vault vault) {
    this.server = server;
    this.loop = loop;
    this.cluster = cluster;

    runs = new Runs(loop.env(), vault);
  }

  @Override
  public CompletableFuture<List<Long>> allowedCuts(Manifest capture, List<Long> positions) {
    return loop.env()
        .offload(
            () -> {
              Cuts cuts = open(capture);
              return atOnce(
                  positions.size(),
                  i ->
                      cuts.allowed(
                          i == 0 || i == positions.size() - 1
                              ? positions.get(i)
                              : cuts.pastLongTransaction(
                                  positions.get(i - 1), positions.get(i), positions.get(i + 1))));
            });
  }

  /** Each may read a part of the index. */
  private static <T> List<T> atOnce(int count, Function<Integer, T> work) {
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.mapConcurrent(CUTS_AT_ONCE, work))
        .toList();
  }

  @Override
  public CompletableFuture<List<Cut>> cuts(
      Manifest capture, List<Long> positions, Progress progress) {
    return server
        .checkReady(capture)
        .thenCombine(
            server.onServer(
                database -> {
                  Cuts cuts = open(capture);
                  RowUse.requireAllowed(database);
                  return cutsAt(cuts, positions);
                }),
            (_, all) -> all);
  }

  private static List<Cut> cutsAt(Cuts cuts, List<Long> positions) {
    List<Cut> wanted =
        atOnce(
            positions.size(),
            i ->
                cutAt(
                    positions.get(i),
                    i == 0
                        ? positions.getFirst()
                        : Crossing.endOf(
                            new Slice(positions.get(i - 1), positions.get(i) - 1), cuts.index)));
    var all = new LinkedHashMap<Long, Cut>();
    wanted.forEach(cut -> all.put(cut.position(), cut));
    wanted.forEach(cut -> all.computeIfAbsent(cut.comparedAt(), end -> cutAt(end, end)));
    return List.copyOf(all.values());
  }

  @Override
  public CompletableFuture<Published> soFar(Manifest recording, long lastPlanned) {
    return loop.env()
        .offload(
            () -> {
              CaptureStart start = server.startOf(recording);
              Acceptance.requireRowsBeforeStop(start);
              if (opened == null) {
                // The last slices then run while production is scanned.
                LateDigests.ask(start);
              }
              GrowingCuts.Prefix prefix = readOn(start);
              Manifest soFar = recording.upTo(prefix.end() - 1, prefix.taints());
              var cuts = new Cuts(start, soFar, prefix);
              opened = cuts;
              // Only the stopped capture can give the requests that a later slice runs again.
              long redefined =
                  cuts.index.redefinitions().stream()
                      .mapToLong(it -> it.steps().getFirst())
                      .min()
                      .orElse(Long.MAX_VALUE);
              var held = new ArrayList<String>();
              if (redefined <= lastPlanned) {
                held.add(redefined + ": the schema changes there, so the rest waits for the stop");
              }
              long last =
                  cuts.allowed(cuts.beforeOpen(Math.min(lastPlanned, redefined - 1)), held::add);
              return new Published(soFar, last, held.isEmpty() ? "" : held.getLast());
            });
  }

  @Override
  public CompletableFuture<Long> cutNear(Manifest capture, long position) {
    return loop.env().offload(() -> open(capture).allowed(position, _ -> {}));
  }

  @Override
  public CompletableFuture<List<Cut>> cutsOf(Manifest capture, Slice slice) {
    return loop.env().offload(() -> cutsAt(open(capture), slice.cuts()));
  }

  @Override
  public CompletableFuture<List<Long>> stillAllowed(Manifest capture, List<Long> positions) {
    return loop.env().offload(() -> positions.stream().filter(open(capture)::stands).toList());
  }

  @Override
  public CompletableFuture<Boolean> comparesInLastSlice(Manifest stopped) {
    return loop.env().offload(() -> Notifications.areRecorded(server.stored(stopped)));
  }

  @Override
  public CompletableFuture<FinalState> doubtCuts(Manifest stopped, String run) {
    return remote == null ? proveHere(stopped, run) : remote.prove(stopped, run);
  }

  CompletableFuture<FinalState> proveHere(Manifest stopped, String run) {
    return runs.info(run)
        .thenCompose(info -> server.onServer(any -> proof(any.url(), open(stopped), info)))
        .thenApply(proof -> proof.weigh(new FinalState(TableDigests.NONE, 0), true, true));
  }

  @Override
  public void shareOut() {
    remote = new RemoteSeat(loop.env(), cluster, server);
  }

  @Override
  public void close() {
    Optional.ofNullable(remote).ifPresent(RemoteSeat::close);
  }

  @Override
  public CompletableFuture<Cut> cutBelow(Manifest capture, Slice stretch, long judged) {
    return loop.env()
        .offload(
            () ->
                // Nothing tells which of the notifications that were heard are from before a cut.
                stretch.from() == 1 && Notifications.areRecorded(server.stored(capture))
                    ? 1
                    : Math.max(
                        stretch.from(), open(capture).below(Math.min(judged, stretch.until() - 1))))
        .thenApply(cut -> cutAt(cut, cut));
  }

  @Override
  public CompletableFuture<Comparison> compareLost(
      Manifest capture, String lost, String next, long furthest) {
    ReplayAttempt.Ticket before = ReplayAttempt.Ticket.parse(lost);
    ReplayAttempt.Ticket after = ReplayAttempt.Ticket.parse(next);
    return runs.info(after.run())
        .thenCompose(
            info ->
                server.onServer(
                    any -> {
                      Cuts cuts = open(capture);
                      Usage usage = server.stored(capture).whole.needs().usage();
                      return new LostRows(cuts, before, after, Math.min(cuts.end, furthest + 1))
                          .compare(any.url(), info.asyncCommit() || usage.setsCommitMode());
                    }));
  }

  @Override
  public CompletableFuture<List<Uncertainty>> keepFindingsOfLost(Manifest capture, String attempt) {
    return server.atEnd(
        capture,
        attempt,
        (finish, database) -> {
          long start = LostRows.startOf(finish.ticket());
          Cuts cuts = open(capture);
          return new LostFindings(finish, database)
              .keep(start == 1 ? _ -> true : cuts.commitsBetween(start, cuts.end));
        });
  }

  private static Cut cutAt(long position, long comparedAt) {
    return new Cut(position, position - 1, TableDigests.NONE, new TreeMap<>(), comparedAt);
  }

  @Override
  public CompletableFuture<Integer> mostAtOnce(Manifest capture) {
    return server
        .answers()
        .thenCompose(
            answers ->
                answers
                    ? server.onServer(database -> roomOn(database, capture))
                    : CompletableFuture.completedFuture(1));
  }

  /** A slice needs what the capture does, and a few connections for the replay's own work. */
  private int roomOn(Database database, Manifest capture) {
    Needs needs = server.stored(capture).whole.needs();
    long cores = database.number("SELECT current_setting('max_parallel_workers')");
    long room =
        fitting(
            database,
            cores,
            "max_connections",
            "current_setting('superuser_reserved_connections')::int + count(datid) FROM"
                + " pg_stat_activity",
            Math.max(needs.connections(), cores) + 4);
    room =
        fitting(
            database,
            room,
            "max_prepared_transactions",
            "count(*) FROM pg_prepared_xacts",
            needs.preparedTransactions());
    long sharing =
        cluster.testDatabases().stream()
            .filter(
                it -> ServerUrl.of(it, Node.Side.TEST).address().equals(database.url().address()))
            .count();
    return Math.clamp(room / sharing, 1, Cluster.MOST_SEATS);
  }

  /** How many of the wanted slices fit under one of the server's limits, beside what is taken. */
  private static long fitting(Database server, long wanted, String limit, String taken, long each) {
    long free =
        server.number("SELECT current_setting('%s')::int - (SELECT %s)".formatted(limit, taken));
    if (each == 0 || free / each >= wanted) {
      return wanted;
    }
    LOG.warn(
        "the test server's {} leaves room for {} slices at once: each needs {}",
        limit,
        Math.max(1, free / each),
        each);
    return free / each;
  }

  /** Without an adopted clone, the restore says what to do. */
  @Override
  public CompletableFuture<Long> firstCut(Manifest capture, boolean restoring) {
    if (!capture.opening().digests().tables().containsValue(ContentDigests.UNKNOWN)) {
      return CompletableFuture.completedFuture(1L);
    }
    return server.onServer(
        database ->
            (restoring
                    ? new Templates(cluster).adopted(database, server.stored(capture).start)
                    : new Restored(cluster).newest(database))
                .flatMap(
                    name -> {
                      try (var base = new Database(database.url().withDatabase(name))) {
                        return BaseState.read(base, server.stored(capture).start);
                      }
                    })
                .map(BaseState::position)
                .orElse(1L));
  }

  @Override
  public CompletableFuture<Boolean> goesOnForward(Manifest capture) {
    return loop.env()
        .offload(
            () -> open(capture).index.redefinitions().isEmpty() && isWorthGoingOn(open(capture)));
  }

  /** Whether that is quicker than a new database, for a capture that has stopped. */
  private boolean isWorthGoingOn(Cuts cuts) {
    CaptureStart start = cuts.capture.start;
    return cuts.end > LONG_CAPTURE
        || (start.beginning().hasRows()
            ? start.opening.digests().tables().values().stream()
                    .mapToLong(TableDigests.Digest::rows)
                    .sum()
                >= LARGE_BASE_ROWS
            : hasLargeClone(start));
  }

  private boolean hasLargeClone(CaptureStart start) {
    return loop.call(
        () ->
            server
                .onServer(
                    any ->
                        new Templates(cluster)
                            .adopted(any, start)
                            .filter(
                                it ->
                                    any.number("SELECT pg_database_size(?::name)", it)
                                        >= LARGE_CLONE_BYTES)
                            .isPresent())
                .exceptionally(_ -> false));
  }

  @Override
  public CompletableFuture<Optional<String>> remarkOnFailure() {
    String name = begun;
    return name == null
        ? CompletableFuture.completedFuture(Optional.empty())
        : server.onServer(
            any -> {
              try (var database = new Database(any.url().withDatabase(name))) {
                Disturbances.endEarlierSessions(database);
                return LostFindings.crashIn(database);
              }
            });
  }

  @Override
  public CompletableFuture<Done> vacate() {
    return server.dropRestores();
  }

  @Override
  public TestDatabase startingAt(Cut cut, List<Cut> known) {
    int next = known.indexOf(cut) + 1;
    return new ServerAtCut(
        server, this, cut, next < known.size() ? known.get(next).comparedAt() : Long.MAX_VALUE);
  }

  /** {@code end} is where the slice that begins there will probably have its rows compared. */
  CompletableFuture<Done> restore(
      Supplier<CompletableFuture<Done>> stillWanted,
      Manifest capture,
      Cut cut,
      long end,
      Progress progress) {
    RemoteSeat beside = remote;
    begun = null;
    return (beside == null
            ? completedFuture(false)
            : beside.restore(stillWanted, capture, cut, end))
        .thenCompose(
            done -> {
              if (done) {
                return Futures.done();
              }
              close();
              remote = null;
              return restoreHere(stillWanted, capture, cut, end, progress, () -> {});
            });
  }

  /** A gateway checks as the attempt begins. */
  CompletableFuture<Done> checkReady(Manifest capture) {
    return remote == null ? server.checkReady(capture) : Futures.done();
  }

  CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next, Cut start) {
    RemoteSeat beside = remote;
    return beside == null || !next.isFirst()
        ? server.beginAttemptAt(capture, next, start)
        : beside
            .begin(capture, next, start)
            .thenApply(
                attempt -> {
                  begun = ReplayAttempt.Ticket.parse(attempt).database();
                  return attempt;
                });
  }

  /** {@code pulse} is called while rows are loaded, and may throw. */
  CompletableFuture<Done> restoreHere(
      Supplier<CompletableFuture<Done>> stillWanted,
      Manifest capture,
      Cut cut,
      long end,
      Progress progress,
      Runnable pulse) {
    Ready last = reused ? null : unused;
    if (last != null && last.cut.equals(cut) && last.approach().isOf(capture)) {
      reused = true;
      return stillWanted.get();
    }
    unused = null;
    reused = false;
    Left held =
        Optional.ofNullable(last == null ? left : last.held)
            .filter(it -> it.approach.canReach(cut.position()))
            .orElse(null);
    left = null;
    return (held != null
            ? Futures.done()
            : dropOwn(stillWanted)
                .thenCompose(_ -> server.restoreIf(stillWanted, capture, progress)))
        .thenCompose(
            _ -> {
              progress.update(
                  "applying production's rows up to request " + cut.position(), 0, 0, "");
              return server.inNewest(
                  database -> {
                    // Only now is it sure that the newest database is not a successor's.
                    loop.call(stillWanted);
                    database.execute("SET default_transaction_read_only = off");
                    new Restored(cluster).markSpent(database, capture.name());
                    made = server.isVetted() ? database.url().database() : null;
                    Cuts cuts = open(capture);
                    var ready =
                        new Ready(
                            cut,
                            held == null ? atBase(database, cuts) : goOnIn(database, held, cuts),
                            new HashMap<>());
                    long began = loop.env().nanoTime();
                    ready.approach().rollToward(database, cut.lastCommit() + 1, pulse);
                    long loaded = loop.env().nanoTime();
                    if (cuts.redefinitions(1, cut.position()).isEmpty()) {
                      forecast(database, cuts, ready, end, pulse);
                    }
                    LOG.info(
                        "the rows before request {} took {} ms to load, and their forecast {} ms",
                        cut.position(),
                        (loaded - began) / 1_000_000,
                        (loop.env().nanoTime() - loaded) / 1_000_000);
                    unused = ready;
                    return Done.DONE;
                  });
            });
  }

  /** A restore would keep it beside the next, and the disk may not hold both. */
  private CompletableFuture<Done> dropOwn(Supplier<CompletableFuture<Done>> stillWanted) {
    String name = made;
    made = null;
    return name == null
        ? Futures.done()
        : stillWanted
            .get()
            .thenCompose(
                _ ->
                    server.onServer(
                        any -> {
                          OldRestores.dropQuietly(any, List.of(name));
                          return Done.DONE;
                        }));
  }

  private static Left atBase(Database database, Cuts cuts) {
    return new Left(
        database.url().database(),
        new AdvancingDatabase(cuts, BaseState.require(database, cuts.capture.start)),
        "");
  }

  /** It loads under the last slice's token, so that the guards show anyone else's write. */
  private Left goOnIn(Database database, Left held, Cuts cuts) {
    if (!database.url().database().equals(held.database)) {
      throw Failure.failed("another restore has replaced " + held.database);
    }
    if (!held.token.isEmpty()) {
      if (!hasGoneOn) {
        LOG.warn("going on to a later slice in {}", database.url());
      }
      hasGoneOn = true;
      database.muteEventTriggers();
      database.text("SELECT set_config('reprise.run', ?, false)", held.token);
      database.execute("DROP TABLE IF EXISTS reprise.crossing, reprise.expected");
    }
    return new Left(held.database, held.approach.in(cuts), held.token);
  }

  private static Optional<TableDigests> forecast(
      Database database, Cuts cuts, Ready ready, long end, Runnable pulse) {
    return end == cuts.end || end > cuts.reach()
        ? Optional.empty()
        : ready.forecasts.computeIfAbsent(
            end, _ -> ready.approach().forecast(database, end, pulse));
  }

  /**
   * For a database in which no write can go unnoticed any more.
   *
   * @param undisturbed whether none has since its last slice, so that its tables need no scan
   */
  void requireStart(
      Database database, Manifest capture, TableMapping layout, Cut start, boolean undisturbed) {
    if (unused == null
        && start.position() > 1
        && BaseState.require(database, server.startOf(capture)).position() == start.position()) {
      // A clone from inside the window needs no restore for its own cut.
      unused = new Ready(start, atBase(database, open(capture)), new HashMap<>());
    }
    Ready ready = unused;
    String wrong =
        "the test database does not hold production's rows before request " + start.position();
    if (ready == null || ready.cut.lastCommit() + 1 != start.position()) {
      throw Failure.failed(wrong);
    }
    TableDigests wanted = ready.approach().digests(database);
    boolean known = undisturbed && !ready.held.token.isEmpty();
    List<String> differing =
        new Contents(database, wanted, layout, layout.added(), _ -> !known).differingRows();
    if (!differing.isEmpty()) {
      throw Failure.failed(wrong + ", in " + TableDigests.some(differing));
    }
  }

  /**
   * Takes a prepared database through the schema changes before its slice. It leaves the gateways
   * what crosses the cuts, and the finish what to expect.
   */
  void begin(Database database, Manifest capture, ReplayAttempt.Ticket ticket, Slice slice) {
    Ready ready = Objects.requireNonNull(unused);
    unused = null;
    begun = ticket.database();
    Cuts cuts = open(capture);
    ready.approach().goTo(database, slice.from(), redefiner(database, cuts, ticket)::run);
    Optional<TableDigests> expected =
        forecast(database, cuts, ready, Crossing.endOf(slice, cuts.index), () -> {});
    Crossing.of(slice, cuts, RowLoad.keys(cuts, database)).saveIn(database);
    countWritesFromNow(database);
    database.execute(
        "CREATE TABLE reprise.expected AS SELECT %s::text"
            .formatted(Database.literal(expected.map(Json.MAPPER::writeValueAsString).orElse(""))));
  }

  private static void countWritesFromNow(Database database) {
    database.execute(
        "ALTER TABLE reprise.rows_run REPLICA IDENTITY FULL;"
            + " UPDATE reprise.rows_run SET began = pg_current_xact_id()::xid");
  }

  private Redefiner redefiner(Database database, Cuts cuts, ReplayAttempt.Ticket ticket) {
    database.text("SELECT set_config('reprise.run', ?, false)", ticket.token());
    return new Redefiner(loop, cluster, cuts, ticket);
  }

  @Override
  public CompletableFuture<FinalState> finishSlice(
      Manifest capture, String run, String attempt, Cut end) {
    return remote == null ? finishHere(capture, attempt) : remote.finish(capture, attempt);
  }

  CompletableFuture<FinalState> finishHere(Manifest capture, String attempt) {
    Slice slice = Objects.requireNonNull(ReplayAttempt.Ticket.parse(attempt).slice());
    return server.atEnd(capture, attempt, (finish, database) -> finish(finish, database, slice));
  }

  FinalState finish(RunFinisher finish, Database database, Slice slice) {
    Cuts cuts = open(finish.capture().manifest);
    RunInfo info = loop.call(() -> runs.info(finish.ticket().run()));
    long end = Crossing.endOf(slice, cuts.index);
    boolean early = end < cuts.end;
    if (info.triesASlice()) {
      finish.notifications().poolWithOtherSlices(runs, info);
    } else if (info.slice() != null) {
      finish.notifications().leaveOut();
    }
    TableMapping layout = early ? AdvancingDatabase.layoutAt(database, cuts, end) : null;
    boolean unknown = layout != null && end > cuts.reach();
    // A lost attempt's schema changes count too, which this one has only run on its way.
    long first = Optional.ofNullable(info.slice()).map(Slice::from).orElse(1L);
    List<Redefinition> checked =
        finish.ticket().unchanged() ? List.of() : cuts.redefinitions(first, end);
    var reruns =
        new RerunRows(
            cuts, cuts.capture.end.closing, finish.ticket().untested(), info.triesASlice());
    Rerun rerun =
        (scratch, change, redefiner) -> {
          if (checked.contains(change)) {
            countWritesFromNow(scratch);
            reruns.check(scratch, change.xid(), redefiner.run(change));
          } else {
            redefiner.run(change);
          }
        };
    TableDigests expected =
        layout != null && unknown
            ? new Contents(database, BaseState.of(database, cuts.capture).last(), layout, Set.of())
                .digests()
            : expectedAt(database, cuts, end, info, rerun, checked.isEmpty());
    reruns.untested.forEach(part -> loop.call(() -> runs.leaveUntested(info.run(), part)));
    FinalState state =
        finish
            .finalState(database, expected, layout, cuts.commitsBetween(slice.from(), end))
            .expecting(expected);
    // A capture's taints do not name the tables that it made and dropped again.
    Set<String> lasting = BaseState.of(database, cuts.capture).last().tables().keySet();
    state =
        state.doubting(
            expected.tables().keySet().stream().filter(it -> !lasting.contains(it)).toList(),
            List.of());
    if (reruns.difference().isPresent()) {
      state =
          state.leavingUntested(
              "after a transaction that changed the schema, %s: replay the capture whole"
                  .formatted(reruns.difference().get()));
    }
    if (unknown) {
      state =
          state.leavingUntested(
              "the stretch's rows were not compared, since it ends behind an obstacle: "
                  + cuts.index.obstacle().orElseThrow());
    }
    if (slice.from() > first) {
      state =
          state.noting(
              String.format(
                  Locale.ROOT,
                  "After a fault of the test side, the run went on from production's rows at"
                      + " request %d.",
                  slice.from()));
    }
    if (info.triesASlice()
        && early
        && !unknown
        && state.foreignWrites() == 0
        && state.doubts().stream().noneMatch(it -> it.cause() == Uncertainty.Cause.TEST_DISTURBED)
        && expected.differences(state.digests()).isEmpty()
        && (info.plan().growing() || isWorthGoingOn(cuts))
        && keepsSchema(database, cuts, end)) {
      BaseState base = BaseState.require(database, cuts.capture.start);
      left =
          new Left(
              database.url().database(),
              new AdvancingDatabase(cuts, base, end, expected),
              finish.ticket().token());
    }
    return (slice.from() > 1 || early)
            && !cuts.capture.isPrefix()
            && (finish.hasMismatch() || hasWrongRows(cuts.capture, expected, state))
        ? proof(database.url(), cuts, info)
            .weigh(state, slice.from() == 1 || info.triesASlice(), early)
        : state;
  }

  /** The next preparation would take a change for the user's. */
  private static boolean keepsSchema(Database database, Cuts cuts, long end) {
    return cuts.redefinitions(1, end).isEmpty()
        && (!cuts.capture.whole.needs().changesSchema()
            || new AsRestored(database).hasSameSchema());
  }

  private static boolean hasWrongRows(
      StoredCapture capture, TableDigests expected, FinalState state) {
    return expected.differences(state.digests()).stream()
        .anyMatch(
            table ->
                !state.doubtful().contains(table)
                    && !capture.end.closing.taints(table, Uncertainty.END, Uncertainty.END));
  }

  private TableDigests expectedAt(
      Database database, Cuts cuts, long end, RunInfo info, Rerun rerun, boolean mayForecast) {
    if (end == cuts.end) {
      return BaseState.of(database, cuts.capture).last();
    }
    String forecast = database.text("TABLE reprise.expected");
    return forecast.isEmpty() || !mayForecast
        ? inScratchAt(cuts, end, info, rerun, (scratch, approach) -> approach.digests(scratch))
        : Json.MAPPER.readValue(forecast, TableDigests.class);
  }

  /** The proof needs workers, and their pool replaces only those that wait for a future. */
  private CutProof proof(ServerUrl url, Cuts cuts, RunInfo info) {
    String key = url.address() + " " + info.wholeRun();
    var own = new CompletableFuture<CutProof>();
    for (CompletableFuture<CutProof> other; (other = PROOFS.putIfAbsent(key, own)) != null; ) {
      if (other.handle((_, error) -> error == null).join()) {
        return other.join();
      }
    }
    try {
      own.complete(
          loop.call(() -> runs.anyHasNote(cuts.capture.start.folder, PROVED))
              ? CutProof.SOUND
              : prove(cuts, info));
      return own.join();
    } finally {
      if (!own.isDone()) {
        PROOFS.remove(key, own);
        own.cancel(false);
      }
    }
  }

  private CutProof prove(Cuts cuts, RunInfo info) {
    LOG.warn(
        "the run has differences: checking that the capture's row changes lead to production's last"
            + " rows");

    CutProof proof =
        inScratchAt(
            cuts,
            cuts.reach(),
            info,
            (_, change, redefiner) -> redefiner.run(change),
            (scratch, approach) ->
                CutProof.of(scratch, cuts, BaseState.of(scratch, cuts.capture), approach));
    if (proof.equals(CutProof.SOUND)) {
      loop.call(() -> runs.note(info.wholeRun(), PROVED));
    }
    return proof;
  }

  /** Works in another database at that position, and drops it again. */
  private <T> T inScratchAt(
      Cuts cuts,
      long position,
      RunInfo info,
      Rerun rerun,
      BiFunction<Database, AdvancingDatabase, T> work) {
    TestServer scratch = server.onSeat(cluster.seat() + Cluster.MOST_SEATS + 1);
    try {
      loop.call(() -> scratch.restore(cuts.capture.manifest, Progress.NONE));
      return loop.call(
          () ->
              scratch.inNewest(
                  database -> {
                    var approach = atBase(database, cuts).approach;
                    if (cuts.redefinitions(1, position).isEmpty()) {
                      approach.rollToward(database, position, () -> {});
                    } else {
                      Redefiner redefiner =
                          redefiner(
                              database,
                              cuts,
                              new Preparation(scratch, database, cuts.capture.manifest, info.run())
                                  .run(UUID.randomUUID().toString(), null));
                      approach.goTo(database, position, it -> rerun.run(database, it, redefiner));
                    }
                    return work.apply(database, approach);
                  }));
    } finally {
      loop.call(scratch::dropRestores);
    }
  }

  /** Refused unless the capture can be cut. */
  synchronized Cuts open(Manifest capture) {
    Cuts known = opened;
    if (known == null || !known.isOf(capture)) {
      CaptureStart start = server.startOf(capture);
      known =
          capture.state() == Manifest.State.RECORDING
              ? new Cuts(start, capture, readOn(start))
              : new Cuts(server.stored(capture));

      opened = known;
    }
    return known;
  }

  private synchronized GrowingCuts.Prefix readOn(CaptureStart start) {
    if (growing == null) {
      int generation =
          loop.call(() -> new Segments(loop.env(), start.vault, start.folder).generation());
      growing = new GrowingCuts(start, new Generation(generation));
    }
    return growing
        .readOn()
        .orElseThrow(
            () ->
                Failure.refused(
                    start.name()
                        + " has no cuts before its stop, since an earlier release orders it"));
  }
}
