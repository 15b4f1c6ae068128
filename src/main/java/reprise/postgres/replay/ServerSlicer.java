package reprise.postgres.replay;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.Digests;
import reprise.postgres.base.End;
import reprise.postgres.cuts.Crossing;
import reprise.postgres.cuts.CutIndex;
import reprise.postgres.cuts.NetChanges;
import reprise.postgres.cuts.Span;
import reprise.postgres.objects.Catalog;
import reprise.postgres.raw.Heard;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowLog;
import reprise.postgres.rows.RowUse;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Brings a test server's databases to cuts. Each slice gets a new database. */
final class ServerSlicer implements Slicer {
  private static final Logger LOG = LoggerFactory.getLogger(ServerSlicer.class);

  private record Opened(Manifest capture, CutIndex index, RowIndex rows) {}

  private final TestServer server;
  private final OffLoop loop;
  private final Vault vault;
  private volatile @Nullable Opened opened;

  /** The cut that the newest database holds, if no slice has run on it. */
  private volatile @Nullable Cut unused;

  ServerSlicer(TestServer server, OffLoop loop, Vault vault) {
    this.server = server;
    this.loop = loop;
    this.vault = vault;
  }

  @Override
  public CompletableFuture<List<Long>> allowedCuts(Manifest capture, List<Long> positions) {
    return loop.env()
        .offload(
            () -> {
              CutIndex index = indexOf(capture);
              long end = endOf(capture);
              return positions.stream().map(it -> it == end ? it : allowed(index, it)).toList();
            });
  }

  private static long allowed(CutIndex index, long wished) {
    // A transaction's snapshot, or a try, may have a step before its first request.
    long cut =
        index.across(wished).stream()
            .filter(it -> it.opening() == wished)
            .mapToLong(Span::first)
            .reduce(wished, Math::min);
    Uncertainty obstacle = index.obstacle().orElse(null);
    if (obstacle != null && obstacle.first() < cut) {
      cut = obstacle.first();
      LOG.warn("the cut at request {} moves back to {}: {}", wished, cut, obstacle.detail());
    }
    Optional<CutIndex.Pin> pin = index.pinAt(cut);
    pin.ifPresent(
        it ->
            LOG.warn(
                "the cut at request {} moves back to {}: up to request {}, a session has {}",
                wished,
                it.first(),
                it.last(),
                it.what()));
    return pin.map(CutIndex.Pin::first).orElse(cut);
  }

  /** It takes one database through all the cuts to the capture's end. */
  @Override
  public CompletableFuture<List<Cut>> cuts(
      Manifest capture, List<Long> positions, Progress progress) {
    return restoreBase(capture, progress)
        .thenCompose(
            _ -> server.inNewest(database -> scan(database, capture, positions, progress)));
  }

  private List<Cut> scan(
      Database database, Manifest capture, List<Long> positions, Progress progress) {
    Opened it = open(capture);
    var ends = new HashMap<Long, Long>();
    for (int i = 1; i < positions.size(); i++) {
      var slice = new Slice(positions.get(i - 1), positions.get(i) - 1);
      ends.put(positions.get(i), Crossing.endOf(slice, it.index));
    }
    long last = endOf(capture);
    var stops = new TreeSet<>(positions);
    stops.addAll(ends.values());
    stops.add(last);
    Optional<Uncertainty> obstacle = it.index.obstacle();

    long latest = positions.stream().filter(cut -> cut < last).reduce(1L, Math::max);
    if (obstacle.isPresent() && obstacle.get().first() < latest) {
      throw Failure.refused(
          "a stretch must end before request %d, or with the capture: %s"
              .formatted(obstacle.get().first(), obstacle.get().detail()));
    }
    Catalog captured = Beginning.read(loop, vault, capture.folder()).moment().catalog();
    var layout = new Layout(captured, Catalog.read(database));
    TableDigests closing = Objects.requireNonNull(capture.closing()).digests();
    TableDigests others = obstacle.isPresent() ? capture.opening().digests() : closing;
    var roll = new RollForward(database, capture.folder(), it.index, it.rows);
    var digests = new HashMap<>(Map.of(last, closing));
    for (long stop : stops.headSet(last)) {
      loop.env().execute(() -> progress.update("finding the cuts", stop, last, ""));
      roll.to(stop);
      digests.put(
          stop,
          withRowsOf(new Contents(database, others, layout, layout.added()).digests(), others));
    }
    if (obstacle.isPresent()) {
      roll.skipWhatFails();
    }
    roll.to(last);
    List<String> differing =
        new Contents(database, closing, layout, layout.added()).differingRows();
    verify(capture, it.rows, roll.commits, obstacle.isPresent() ? List.of() : differing);
    List<String> unverified =
        stops.headSet(last).stream()
            .flatMap(stop -> others.differences(Objects.requireNonNull(digests.get(stop))).stream())
            .filter(differing::contains)
            .distinct()
            .toList();
    var cuts = new HashMap<Long, Cut>();
    digests.forEach(
        (stop, rows) ->
            cuts.put(
                stop,
                new Cut(
                    stop,
                    stop - 1,
                    rows,
                    new TreeMap<>(),
                    ends.getOrDefault(stop, stop),
                    unverified)));
    var all = new ArrayList<Cut>();
    positions.forEach(position -> all.add(Objects.requireNonNull(cuts.get(position))));
    cuts.keySet().removeAll(positions);
    all.addAll(cuts.values());
    return all;
  }

  private void verify(Manifest capture, RowIndex rows, long applied, List<String> differing) {
    Snapshot first = Beginning.read(loop, vault, capture.folder()).moment().snapshot();
    Snapshot last = End.read(loop, vault, capture.folder()).moment().snapshot();
    long commits =
        LongStream.range(first.lowestUnseen(), last.xmax())
            .filter(xid -> last.sees(xid) && rows.has(xid))
            .count();
    if (commits != applied) {
      throw Failure.failed(
          "the capture's row changes have %d commits, and its requests account for %d: replay it whole"
              .formatted(commits, applied));
    }
    if (!differing.isEmpty()) {
      throw Failure.failed(
          "on this server the capture's row changes do not lead to production's last rows in %s: replay it whole"
              .formatted(TableDigests.some(differing)));
    }
  }

  /** Nothing before a cut has changed a materialized view or a sequence's definition. */
  private static TableDigests withRowsOf(TableDigests found, TableDigests others) {
    var digests = new TreeMap<>(others.tables());
    for (Map.Entry<String, TableDigests.Digest> table : found.tables().entrySet()) {
      if (!table.getKey().startsWith(Digests.VIEW)
          && !table.getKey().startsWith(Digests.SEQUENCE)) {
        digests.put(table.getKey(), table.getValue());
      }
    }
    return new TableDigests(digests);
  }

  @Override
  public TestDatabase startingAt(Cut cut, List<Cut> known) {
    return new ServerAtCut(server, this, cut);
  }

  CompletableFuture<Done> restore(Manifest capture, Cut cut, Progress progress) {
    if (cut.equals(unused)) {
      unused = null;
      return CompletableFuture.completedFuture(Done.DONE);
    }
    return restoreBase(capture, progress)
        .thenCompose(
            _ ->
                server.inNewest(
                    database -> {
                      Opened it = open(capture);
                      new RollForward(database, capture.folder(), it.index, it.rows)
                          .to(cut.lastCommit() + 1);
                      unused = cut;
                      return Done.DONE;
                    }));
  }

  private CompletableFuture<Done> restoreBase(Manifest capture, Progress progress) {
    unused = null;
    return server
        .onServer(
            database -> {
              indexOf(capture);
              RowUse.requireAllowed(database);
              return Done.DONE;
            })
        .thenCompose(_ -> server.restore(capture, progress))
        .thenCompose(_ -> server.markSpent(capture));
  }

  /** Verifies a slice's start, and leaves the gateways what crosses its cuts. */
  void begin(Database database, Manifest capture, Layout layout, Cut start, Slice slice) {
    unused = null;
    List<String> differing =
        new Contents(database, start.digests(), layout, layout.added()).differingRows();
    if (!differing.isEmpty()) {
      throw Failure.failed(
          "the test database does not hold production's rows before request %d, in %s"
              .formatted(start.position(), TableDigests.some(differing)));
    }
    Opened it = open(capture);
    Crossing.of(slice, it.index, it.rows).saveIn(database);
  }

  @Override
  public CompletableFuture<TestDatabase.FinalState> finishSlice(
      Manifest capture, String run, String attempt, Cut end) {
    long from = Objects.requireNonNull(Attempt.Ticket.parse(attempt).slice()).from();
    return server.atEnd(
        capture,
        attempt,
        (finish, database) -> {
          CutIndex index = indexOf(capture);
          var commits = LongOpenHashSet.toSet(index.commits(from, end.position()));
          boolean early = index.obstacle().isPresent() && end.position() < endOf(capture);
          TestDatabase.FinalState state =
              finish.finalState(database, end.digests(), early, commits::contains);
          if (end.unverified().isEmpty()) {
            return state;
          }
          // In a sliced run, the slice before this one confirms the cut by coming to the same rows.
          boolean confirmed =
              from == 1 || loop.call(() -> new Runs(loop.env(), vault).info(run)).triesASlice();
          return state.doubting(
              early ? end.unverified() : List.of(),
              confirmed ? List.of() : List.of(unverified(end)));
        });
  }

  private static Uncertainty unverified(Cut cut) {
    return Uncertainty.whole(
        Uncertainty.Cause.UNVERIFIED_CUT,
        "nothing confirms the rows that the stretch began with in %s: replay the capture whole, or in slices"
            .formatted(TableDigests.some(cut.unverified())));
  }

  /** The cut after the last request. */
  private long endOf(Manifest capture) {
    return loop.call(() -> new RowChanges(loop.env(), vault).evenCuts(capture, 1)).getLast();
  }

  private Opened open(Manifest capture) {
    Opened known = opened;
    if (known == null || !known.capture.folder().equals(capture.folder())) {
      CutIndex index = indexOf(capture);
      RowLog log = RowLog.open(loop, vault, capture.folder()).orElseThrow();
      Snapshot first = Beginning.read(loop, vault, capture.folder()).moment().snapshot();
      known = new Opened(capture, index, new RowIndex(log, first));
      opened = known;
    }
    return known;
  }

  /** Refused unless the capture can be cut. */
  private CutIndex indexOf(Manifest capture) {
    String folder = capture.folder();
    if (RowUse.read(loop, vault, folder).isEmpty()) {
      throw NetChanges.noCut(
          RowLog.whyLost(loop, vault, folder)
              .map(why -> "its row changes were lost: " + why)
              .orElse(
                  "it has no row changes: it was started with --no-row-changes, or production did"
                      + " not allow them. docs/postgres-row-changes.md lists what they need"));
    }
    CutIndex index =
        CutIndex.open(loop, vault, folder)
            .orElseThrow(
                () -> NetChanges.noCut("an earlier release stopped it, and noted no cuts"));
    Optional<Uncertainty> obstacle =
        index.obstacle().filter(it -> !index.hasWorkBefore(it.first()));
    if (obstacle.isPresent()) {
      throw NetChanges.noCut(obstacle.get().detail());
    }
    if (!loop.call(() -> vault.keys(folder, Heard.KEYS)).isEmpty()) {
      throw NetChanges.noCut("its sessions got notifications, which only a whole replay compares");
    }
    return index;
  }
}
