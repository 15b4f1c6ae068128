package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.capture.Salvaged;
import reprise.capture.SealedStream;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.block.Block;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.describe.Sequences;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.LateDigests;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * One try at a new capture from one with gaps. It repairs the raw streams, and has a {@link Stop}
 * order them. What unrecorded transactions committed is then applied from the row changes, like any
 * write that bypassed the gateways. Where that cannot be done, the new capture ends.
 */
final class Salvage {
  private static final int BLOBS_AT_ONCE = 8;
  private static final long SECOND = 1_000_000;

  /** A lost gateway's server processes keep their locks until their statements end. */
  private static final long LINGERING_MICROS = 60 * SECOND;

  /**
   * A capture ends before {@code time}, and before the commit of {@code xid} unless that is 0.
   *
   * @param onPrefix whether it is for a try with the row changes from before those were lost
   */
  record Limit(long time, long xid, Gap obstacle, boolean onPrefix) {
    Limit(long time, Gap obstacle) {
      this(time, 0, obstacle, false);
    }
  }

  private final OffLoop loop;
  private final Vault vault;
  private final Manifest capture;
  private final String raw;
  private final String folder;
  private final Progress progress;
  private final Remains remains;
  private final StoredPieces pieces;
  private final EndState ending;
  private final long began;

  Salvage(OffLoop loop, Vault vault, Manifest capture, String folder, Progress progress) {
    this.loop = loop;
    this.vault = vault;
    this.capture = capture;
    this.folder = folder;
    this.progress = progress;
    raw = GatewayControl.rawFolder(capture.folder());
    began = capture.opening().wallMicros();
    remains =
        Remains.read(loop, vault, capture.folder())
            .orElseThrow(() -> Salvaged.nothing(capture, "its stop kept no raw streams"));
    pieces = StoredPieces.among(remains.keys(), loop, vault, capture.folder());
    ending = EndState.CODEC.decode(loop.require(vault, capture.folder(), End.KEY));
  }

  /**
   * @param found the limits that earlier tries have met, the earliest last. If this one meets
   *     another, it adds that and fails with {@link CaptureSource.TryAgain}.
   */
  Closing run(Stop stop, List<Limit> found) {
    Beginning beginning = stop.start.beginning();
    boolean bridges = RowLog.open(loop, vault, capture.folder()).isPresent();
    RowPrefix prefix =
        bridges
            ? null
            : RowPrefix.of(loop, vault, capture.folder())
                .filter(it -> it.until() > began)
                .orElse(null);
    if (!bridges && prefix == null && !beginning.hasRows()) {
      throw Salvaged.nothing(capture, "it has neither a copy of the rows nor its row changes");
    }
    report("finding the gaps");
    List<StreamRepair> surveyed = repairAll(_ -> {});
    Limit known = found.isEmpty() ? firstLimit(surveyed, bridges) : found.getLast();
    Limit limit =
        prefix == null
            ? known
            : weigh(prefix, known, surveyed, !found.isEmpty() || !beginning.hasRows());
    if (limit == null && GatewayControl.SET_BACK.equals(ending.misdated())) {
      throw Salvaged.nothing(capture, GatewayControl.SET_BACK);
    }
    boolean onPrefix = limit != null && limit.onPrefix;
    EndState end = limit == null ? ending : endBefore(limit);
    report("copying row changes and other parts");
    copy(
        loop,
        vault,
        capture.folder(),
        folder,
        remains.keys().stream()
            .filter(key -> !pieces.isLost(key))
            .filter(key -> !key.equals(End.KEY) && (limit == null || !key.equals(Sequences.KEY)))
            .filter(key -> !onPrefix || !key.equals(RowLog.SEAL)));
    var late = new LateDigests(new CaptureStart(loop, vault, capture), end.moment().snapshot());
    copy(loop, vault, capture.folder(), folder, late.storedKeys().stream());
    if (prefix != null && onPrefix) {
      prefix.saveAs(loop, vault, folder, stop.visit(it -> it.read(RowKeys::read)));
      stop.endRowChanges();
    }
    loop.put(vault, folder, End.KEY, EndState.CODEC.encode(end));
    copy(
        loop,
        vault,
        raw,
        GatewayControl.rawFolder(folder),
        loop.call(() -> vault.keys(raw, "")).stream()
            .filter(key -> !SealedStream.isPart(key) && !key.startsWith(ManifestChain.KEYS)));
    report("repairing the streams");
    BitSet nearGaps = secondsNearGaps(surveyed);
    long until = limit == null ? Long.MAX_VALUE : end.after();
    LongPredicate lacksRows = xid -> onPrefix && !end.moment().snapshot().sees(xid);
    List<RawBlocks> streams = eachStream(stream -> rewrite(stream, until, nearGaps, lacksRows));
    if (Remains.read(loop, vault, capture.folder()).isEmpty()) {
      throw Salvaged.nothing(capture, "it was deleted meanwhile");
    }
    Closing closing =
        stop.order(
            end,
            remains.streams(),
            streams,
            write -> {
              String cause = Objects.requireNonNull(write.gap());
              boolean dated = write.since() < Math.min(until, end.after());
              if (!dated && (write.xid() == 0 || !end.moment().snapshot().sees(write.xid()))) {
                throw Salvaged.nothing(capture, "it is not known when " + cause);
              }
              found.add(
                  new Limit(
                      dated ? write.since() : end.after(),
                      dated ? 0 : write.xid(),
                      Gap.since(capture.opening(), end.after(), Cause.UNRECORDED_COMMIT, cause),
                      onPrefix));
              throw new CaptureSource.TryAgain();
            });
    loop.call(() -> vault.delete(GatewayControl.rawFolder(folder)));
    return closing.with(
        limit == null
            ? Salvaged.bridging(capture)
            : Salvaged.endingAt(capture, closing.wallMicros(), limit.obstacle));
  }

  /**
   * Row changes that were lost midway are used if they are {@code needed}, or cost under a tenth of
   * the capture.
   */
  private @Nullable Limit weigh(
      RowPrefix prefix, @Nullable Limit without, List<StreamRepair> surveyed, boolean needed) {
    long until = prefix.until() - EarlyEnd.MARGIN_MICROS;
    long otherwise = without == null ? ending.after() : without.time;
    if ((without != null && without.onPrefix)
        || (!needed && otherwise - until > (otherwise - began) / 10)) {
      return without;
    }
    Limit first = firstLimit(surveyed, true);
    return first != null
        ? new Limit(Math.min(until, first.time), 0, first.obstacle, true)
        : new Limit(
            Math.min(until, ending.moment().snapshot().clock()),
            0,
            Gap.since(
                capture.opening(),
                until,
                Cause.DATA_LOST,
                "the row changes that would bridge its gaps were lost"),
            true);
  }

  /** That of the first gap which has a date, and cannot be bridged. */
  private @Nullable Limit firstLimit(List<StreamRepair> surveyed, boolean bridges) {
    long firstLapse =
        lapses(surveyed).mapToLong(StreamRepair.Lapse::from).min().orElse(Long.MAX_VALUE);
    var limits = new ArrayList<Limit>();
    for (Gap gap : capture.gaps()) {
      long from =
          gap.fromMicros() > began && gap.code() != Cause.UNSEALED
              ? gap.fromMicros()
              : Long.MAX_VALUE;
      if (gap.code() == Cause.PRODUCTION_LOST) {
        limits.add(new Limit(lossOfProduction(surveyed), gap));
      } else if (gap.code() == Cause.DISORDER) {
        limits.add(new Limit(from, gap));
      } else if (!bridges) {
        limits.add(new Limit(Math.min(from, firstLapse), gap));
      }
    }
    return limits.stream()
        .filter(it -> it.time != Long.MAX_VALUE)
        .min(Comparator.comparingLong(Limit::time))
        .orElse(null);
  }

  /** A time at which the first server no longer served, and the next did not yet. */
  private long lossOfProduction(List<StreamRepair> surveyed) {
    long shown =
        Stream.concat(
                surveyed.stream()
                    .filter(it -> it.outage != Long.MAX_VALUE)
                    .map(it -> it.outage + EarlyEnd.MARGIN_MICROS),
                Stream.ofNullable(remains.servingSince())
                    .filter(since -> since > began)
                    .map(since -> since - EarlyEnd.MARGIN_MICROS))
            .min(Long::compare)
            .orElseThrow(
                () -> Salvaged.nothing(capture, "it is not known when production was lost"));
    // Those may show only a later loss. The WAL shows each, but only to the second.
    var wal = new WalCommits(loop, vault, raw);
    List<Long> restarts = wal.restarts().filter(it -> it + SECOND > began).boxed().toList();
    boolean mayHideACrash = Boolean.TRUE.equals(ending.crashed()) && !ending.unread().isEmpty();
    if (restarts.isEmpty()) {
      return mayHideACrash ? Math.min(shown, provenUptime(wal)) : shown;
    }
    return (restarts.size() > 1 || mayHideACrash) && restarts.getFirst() + SECOND < shown
        ? restarts.getFirst()
        : shown;
  }

  /** It sets no limit if no WAL was ever read. */
  private long provenUptime(WalCommits wal) {
    Snapshot last = ending.moment().snapshot();
    var xids = new LongAccumulator(Math::max, 0);
    if (!wal.forEach(commit -> xids.accumulate(last.widen(commit.xid()))).whole()) {
      return Long.MAX_VALUE;
    }
    var uptime = new ProvenUptime(began, xids.get());
    repairAll(uptime::take);
    return uptime.until() + 1;
  }

  /** Nobody has read production's rows there. */
  private EndState endBefore(Limit limit) {
    var search = new EarlyEnd(limit.time, limit.xid);
    repairAll(search::take);
    Snapshot last =
        search
            .snapshot()
            .filter(it -> it.clock() > began)
            .orElseThrow(
                () ->
                    Salvaged.nothing(
                        capture, "no request came before this: " + limit.obstacle.cause()));
    return ending.earlier(last, search.until(), capture.opening().digests());
  }

  private BitSet secondsNearGaps(List<StreamRepair> surveyed) {
    var seconds = new BitSet();
    Stream.concat(
            lapses(surveyed),
            capture.gaps().stream()
                .filter(Gap::lacksRequests)
                .map(it -> new StreamRepair.Lapse(it.fromMicros(), it.toMicros())))
        .forEach(
            it ->
                seconds.set(
                    second(it.from() - SECOND),
                    second(
                            Math.clamp(ending.after(), it.from(), Math.max(it.from(), it.to()))
                                + LINGERING_MICROS)
                        + 1));
    return seconds;
  }

  private int second(long time) {
    return (int) (Math.max(0, time - began) / SECOND);
  }

  /** A commit that {@code lacksRows} is after the end, and must not pass for one of no rows. */
  private RawBlocks rewrite(String stream, long until, BitSet nearGaps, LongPredicate lacksRows) {
    String target = GatewayControl.rawFolder(folder);
    var writer = new RawRewriter(loop, vault, target, stream);
    repair(
        stream,
        until,
        record -> {
          record.set(
              Exchange.Flag.NEAR_GAP,
              record.type == Exchange.Type.STATEMENT && nearGaps.get(second(record.start)));
          if (record.is(Exchange.Flag.COMMITS) && record.xid != 0 && lacksRows.test(record.xid)) {
            record.set(Exchange.Flag.COMMITS, false);
            record.set(Exchange.Flag.ROLLS_BACK, true);
          }
          writer.append(record);
        });
    return writer.seal();
  }

  private List<StreamRepair> repairAll(Consumer<Exchange> out) {
    return eachStream(stream -> repair(stream, Long.MAX_VALUE, out));
  }

  private StreamRepair repair(String stream, long until, Consumer<Exchange> out) {
    boolean clockWentBack =
        capture.gaps().stream().anyMatch(it -> it.cause().contains(GatewayControl.SET_BACK));
    var repair = new StreamRepair(until, clockWentBack, pieces, out);
    Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, stream));
    List<String> keys =
        sealed
            .map(SealedStream::blocks)
            .orElseGet(() -> loop.call(() -> SealedStream.storedBlocks(vault, raw, stream)));
    keys.stream()
        .gather(
            Gatherers.mapConcurrent(
                BLOBS_AT_ONCE, key -> read(key, sealed.isPresent()).map(Block::decode)))
        .forEachOrdered(block -> block.ifPresent(repair::take));
    // No later record shows that the last ones were dropped.
    repair.finish(
        sealed.filter(it -> it.gaps().stream().noneMatch(this::mayDropLastRecords)).isPresent());
    return repair;
  }

  private boolean mayDropLastRecords(Gap gap) {
    return gap.code() == Cause.OVERFLOW || gap.code() == Cause.DATA_LOST;
  }

  private <T> List<T> eachStream(Function<String, T> work) {
    return remains.streams().stream().gather(Gatherers.mapConcurrent(BLOBS_AT_ONCE, work)).toList();
  }

  /** A blob that was never confirmed may be listed, and absent. */
  static void copy(OffLoop loop, Vault vault, String from, String to, Stream<String> keys) {
    List<String> all = keys.toList();
    loop.call(
        () ->
            Futures.forEach(
                all,
                BLOBS_AT_ONCE,
                key ->
                    vault
                        .get(from, key)
                        .thenCompose(
                            blob ->
                                blob.isEmpty() ? Futures.done() : vault.put(to, key, blob.get()))));
  }

  private Optional<byte[]> read(String key, boolean confirmed) {
    return confirmed
        ? Optional.of(loop.require(vault, raw, key))
        : loop.call(() -> vault.get(raw, key));
  }

  private static Stream<StreamRepair.Lapse> lapses(List<StreamRepair> surveyed) {
    return surveyed.stream().flatMap(it -> it.lapses.stream());
  }

  private void report(String phase) {
    loop.env().execute(() -> progress.update(phase, 0, 0, ""));
  }
}
