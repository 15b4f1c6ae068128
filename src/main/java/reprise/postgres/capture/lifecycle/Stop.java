package reprise.postgres.capture.lifecycle;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.capture.Gap;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.Orderers;
import reprise.postgres.capture.chain.SiftedWal;
import reprise.postgres.capture.chain.StopNotice;
import reprise.postgres.capture.chain.StoppedStreams;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.roster.ClockWitnesses;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.capture.roster.Roster;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.changes.wal.ServingNotice;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.base.Passwords;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.describe.FailedBypasses;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.Sequences;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/**
 * Ends a capture: takes its last snapshot, has the gateways seal their raw streams, and gets the
 * {@link FinalOrder} of those. The recorders agree on each stage's result, so stops may be
 * repeated, and may race.
 */
final class Stop {
  private static final Logger LOG = LoggerFactory.getLogger(Stop.class);
  private static final String ANSWERS = "postgres/answers";
  static final String CLOSING = "postgres/closing";
  private static final Codec<CaptureSource.Closing> CLOSING_CODEC =
      Codec.json(CaptureSource.Closing.class);

  final CaptureStart start;
  private final OffLoop loop;
  private final ServerUrl url;
  private final Vault vault;
  private final Gateways gateways;
  private final Orderers orderers;
  private final LateScans scans;
  private final TrialRestore rehearsal;
  private final String folder;
  private final CaptureSource.Opening opening;
  private final Progress progress;
  private final List<Gap> gaps = new ArrayList<>();
  private @Nullable LastSnapshot lastSnapshot;

  Stop(
      CaptureStart start,
      ServerUrl url,
      Gateways gateways,
      Orderers orderers,
      LateScans scans,
      TrialRestore rehearsal,
      Progress progress) {
    this.start = start;
    loop = start.loop;
    this.url = url;
    vault = start.vault;
    this.gateways = gateways;
    this.orderers = orderers;
    this.scans = scans;
    this.rehearsal = rehearsal;
    folder = start.folder;
    opening = start.opening;
    this.progress = progress;
  }

  CaptureSource.Closing run() {
    CaptureSource.Closing closing = once(CLOSING, CLOSING_CODEC, this::closeUnlessOvertaken);
    if (closing.gaps().isEmpty()) {
      loop.call(() -> vault.delete(GatewayControl.rawFolder(folder)));
      new Checkpoints(start).deleteAll();
    }
    return closing;
  }

  /** It may still read production once it has {@linkplain #run run}. */
  CompletableFuture<Done> ended() {
    return lastSnapshot == null ? Futures.done() : lastSnapshot.ended();
  }

  /** The stop that wins deletes the raw streams under the others. */
  private CaptureSource.Closing closeUnlessOvertaken() {
    try {
      return close();
    } catch (RuntimeException error) {
      if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
        throw error;
      }
      return agreedClosing(start).orElseThrow(() -> error);
    }
  }

  static Optional<CaptureSource.Closing> agreedClosing(CaptureStart start) {
    return start
        .loop
        .call(() -> Agreement.chosen(start.vault, start.folder, CLOSING))
        .map(CLOSING_CODEC::decode);
  }

  private CaptureSource.Closing close() {
    gateways.requireAllKnown();
    Beginning beginning = start.beginning();
    EndState ending = once(End.KEY, EndState.CODEC, this::end);
    var roster = Roster.of(loop, vault, gateways, folder, beginning);
    Roster.Answers answers =
        once(
            ANSWERS,
            Codec.json(Roster.Answers.class),
            () -> roster.stop(ending.misdated() != null, () -> hasUnreadNotice(ending)));
    once(Sequences.KEY, Sequences.CODEC, () -> visit(reader -> reader.read(Sequences::of)));
    long end = ending.moment().snapshot().clock();
    BiConsumer<Cause, String> gap =
        (code, cause) ->
            gaps.add(
                new Gap(
                    instant(opening.wallMicros()),
                    instant(Math.max(end, opening.wallMicros())),
                    code,
                    cause));
    if (!ending.server().equals(opening.database())) {
      gap.accept(
          Cause.PRODUCTION_LOST,
          "PostgreSQL was restarted or replaced, so some commits may not be recorded");
    } else if (Boolean.TRUE.equals(ending.crashed())) {
      gap.accept(
          Cause.PRODUCTION_LOST,
          "PostgreSQL recovered from a crash, which empties unlogged tables and may lose commits");
    }
    if (gaps.isEmpty() || !visit(SnapshotReader::isOnAStandby)) {
      // After a crash or a failover, that LSN may be of another history.
      endRowChanges(gaps.isEmpty() ? ending.lsn() : null);
    }
    List<String> names = Objects.requireNonNullElse(answers.streams(), roster.streams());
    Remains.save(
        loop,
        vault,
        folder,
        names,
        () -> gaps.isEmpty() ? null : ask(it -> Remains.servingSince(it, opening.wallMicros())));
    List<RawBlocks> streams = roster.sealedStreams(answers, opening, end, gaps::add);
    if (gaps.isEmpty() && ending.misdated() != null) {
      gap.accept(Cause.DISORDER, ending.misdated());
    }
    if (gaps.isEmpty()) {
      try {
        return order(
            ending,
            names,
            streams,
            it -> gap.accept(Cause.UNRECORDED_COMMIT, Objects.requireNonNull(it.gap())));
      } catch (Failure failure) {
        if (failure.kind != Failure.Kind.REFUSED) {
          throw failure;
        }
        gap.accept(Cause.DISORDER, Failure.describe(failure));
      }
    }
    return new CaptureSource.Closing(List.of(), end, ending.digests(), gaps, List.of());
  }

  private boolean hasUnreadNotice(EndState ending) {
    return !ending.unread().isEmpty()
        && StartNotes.read(loop, vault, folder)
            .map(StartNotes::notices)
            .filter(before -> !before.equals(ask(ServingNotice::tally)))
            .isPresent();
  }

  /**
   * The gateways record on until this is saved. So a stop that is killed before then has ended
   * nothing, and the next one takes a later snapshot.
   */
  private EndState end() {
    Beginning beginning = start.beginning();
    report("digesting production's tables", 0, 0);
    var last = new LastSnapshot(start, url, scans);
    lastSnapshot = last;
    Supplier<ClockWitnesses> witnesses =
        () ->
            new ClockWitnesses(
                loop, vault, gateways, folder, Roster.streamsOf(loop, vault, folder, beginning));
    return new StopNotice(loop, vault, folder)
        .during(() -> last.take(beginning.moment().snapshot(), opening.digests(), witnesses));
  }

  void endRowChanges() {
    endRowChanges(null);
  }

  private void endRowChanges(@Nullable Long lsn) {
    report("reading the row changes", 0, 0);
    if (!start.beginning().hasRows()) {
      once(RecoveryLimit.KEY, RecoveryLimit.CODEC, () -> ask(RecoveryLimit::write));
    }
    if (gateways
        .rowChanges(vault, folder)
        .end(
            lsn,
            new ManifestChain(loop, vault, folder).newest().map(SegmentManifest::rows).orElse(null),
            () -> visit(it -> it.read(RowKeys::read)))
        .isPresent()) {
      once(OrderingPass.MENDS, OrderingPass.MENDS_CODEC, rehearsal::allowsMending);
    }
  }

  /** Writes the capture's stream. {@code gap} hears of a write that it cannot hold. */
  CaptureSource.Closing order(
      EndState ending,
      List<String> names,
      List<RawBlocks> streams,
      Consumer<BypassCheck.Finding> gap) {
    SavedOrder.Order order =
        new FinalOrder(
                start,
                ending,
                gateways,
                orderers,
                () -> ask(Passwords::keptBy),
                (phase, done, total, _) -> report(phase, done, total))
            .of(WholeManifest.of(start, ending, names, streams));
    return conclude(order, ending, names, streams, gap);
  }

  /** Searches for what the order lacks, and saves what a replay must know of it. */
  CaptureSource.Closing conclude(
      SavedOrder.Order order,
      EndState ending,
      List<String> names,
      List<RawBlocks> streams,
      Consumer<BypassCheck.Finding> gap) {
    Ordering.Summary summary = order.summary();
    report("looking for writes that bypassed the gateways", 0, 0);
    var stopped = new StoppedStreams(new ManifestChain(loop, vault, folder), names, streams);
    WalCommits trail = new SiftedWal(start, order.generation()).trail();
    BypassCheck.Finding bypass =
        ask(
            database ->
                new BypassCheck(
                        database,
                        work ->
                            visit(
                                reader -> {
                                  work.accept(reader);
                                  return Done.DONE;
                                }),
                        summary.recordedXids(),
                        summary.reach(),
                        ending,
                        stopped::texts,
                        order.decodedTables())
                    .find(trail, start.beginning()));
    if (bypass.gap() != null) {
      gap.accept(bypass);
    }
    var finder = new FailedBypassFinder(summary.recordedXids(), ending, stopped);
    List<String> tried = bypass.gap() == null ? finder.tables(trail, this) : List.of();
    Optional<CaptureSource.Closing> agreed = agreedClosing(start);
    if (agreed.isPresent()) {
      // What it has read of the raw folder may not have been whole, so it saves nothing.
      return agreed.get();
    }
    order.generation().saveAsLast(start);
    loop.put(vault, folder, Needs.KEY, Needs.CODEC.encode(summary.needs()));
    if (!tried.isEmpty()) {
      once(FailedBypasses.KEY, FailedBypasses.CODEC, () -> new FailedBypasses(tried));
    }
    RowUse use = summary.rows();
    if (use != null && gaps.isEmpty()) {
      use.save(loop, vault, folder);
      use.note().forEach(LOG::warn);
    }
    return new CaptureSource.Closing(
        List.of(order.stream()),
        ending.moment().snapshot().clock(),
        ending.digests(),
        gaps,
        summary.caveats(),
        null,
        Stream.concat(bypass.doubts().stream(), summary.taints().stream()).toList(),
        null,
        summary.placedReads());
  }

  /** Reads production briefly, under a new snapshot. */
  <T> T visit(Function<SnapshotReader, T> work) {
    return SnapshotAttempts.after(StartNotes.read(loop, vault, folder), loop)
        .repeat(
            url,
            folder,
            reader -> {
              reader.freeze();
              return work.apply(reader);
            });
  }

  /** As {@link SnapshotAttempts#ask}. */
  <T> T ask(Function<Database, T> work) {
    return new SnapshotAttempts(loop).ask(url, folder, work);
  }

  private void report(String phase, long done, long total) {
    loop.env().execute(() -> progress.update(phase, done, total, ""));
  }

  private <T> T once(String key, Codec<T> codec, Supplier<T> work) {
    return loop.once(vault, folder, key, codec, work);
  }

  private static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
