package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reprise.capture.block.Block;
import reprise.capture.block.BlockBuilder;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.Request;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Stretch;

/**
 * Cuts a capture's one manifest into a chain, as a sealer might have made it. The seams are the
 * statements' own probes.
 */
final class MadeUpChain {
  private static final long FOR_OPEN_TRANSACTIONS_MICROS = 1_000_000;
  private static final Pattern ROW_PART = Pattern.compile("postgres/rows/\\d{8}.*");

  /** {@code highestXid} is among its records and their probes. */
  private record RawBlock(String key, long horizon, long latest, long highestXid) {}

  private record Seam(Snapshot snapshot, long after) {}

  private final CaptureStart start;
  private final SegmentManifest whole;
  private final String raw;
  private final Snapshot first;
  private final Map<String, List<RawBlock>> streams = new LinkedHashMap<>();
  private final TreeMap<Long, Seam> seams = new TreeMap<>();

  /** By when a transaction began, its ID. */
  private final TreeMap<Long, Long> xids = new TreeMap<>();

  private MadeUpChain(CaptureStart start, SegmentManifest whole) {
    this.start = start;
    this.whole = whole;
    raw = GatewayControl.rawFolder(start.folder);
    first = start.moment().snapshot();
  }

  /** It stores the raw streams again, in blocks of at most that many records. */
  static List<SegmentManifest> of(
      CaptureStart start, SegmentManifest whole, Duration segment, int blockRecords) {
    var chain = new MadeUpChain(start, whole);
    whole.streams().forEach(it -> chain.read(it, segment.toNanos() / 1000, blockRecords));
    return chain.manifests();
  }

  static SegmentManifest with(SegmentManifest it, RowLog.Seal rows) {
    return new SegmentManifest(
        it.number(),
        it.seam(),
        it.after(),
        it.bound(),
        it.nextXid(),
        it.streams(),
        rows,
        it.walParts(),
        it.jumps(),
        it.definitions(),
        it.mends(),
        it.obstacle(),
        it.last());
  }

  private void read(Stretch stream, long segmentMicros, int blockRecords) {
    var blocks = new ArrayList<RawBlock>();
    var began = new HashMap<Long, Long>();
    for (String key : stream.blocks()) {
      List<Request> stored = Block.decode(start.loop.require(start.vault, raw, key));
      for (List<Request> part :
          stored.stream()
              .gather(Gatherers.windowFixed(Math.min(blockRecords, stored.size())))
              .toList()) {
        var block = new BlockBuilder();
        part.forEach(block::add);
        String name = key + "." + blocks.size();
        start.loop.put(start.vault, raw, name, block.finish().bytes());
        List<Exchange> records = Exchange.splitReaders(Exchange.allOf(part));
        long highest = 0;
        for (Exchange it : records) {
          xids.merge(
              began.computeIfAbsent(it.session, _ -> it.start) / 1000 * 1000, it.xid, Math::max);
          if (!it.isAmidTransaction()) {
            began.remove(it.session);
          }
          highest = Math.max(highest, Math.max(it.xid, it.before == null ? 0 : it.before.xmax()));
          noteSeam(it, segmentMicros);
        }
        blocks.add(new RawBlock(name, records.getLast().horizon, records.getLast().start, highest));
      }
    }
    streams.put(stream.stream(), blocks);
  }

  private void noteSeam(Exchange record, long segmentMicros) {
    Snapshot probe = record.before;
    if (probe != null
        && record.start > first.clock() + segmentMicros
        && probe.clock() < whole.seam().clock()
        && probe.clock() - record.start < segmentMicros / 4) {
      seams.putIfAbsent(
          (record.start - first.clock()) / segmentMicros,
          new Seam(new Snapshot(probe.xmax(), probe.running(), record.start), probe.clock()));
    }
  }

  private List<SegmentManifest> manifests() {
    var chain = new ArrayList<SegmentManifest>();
    RowLog.Seal rows = Objects.requireNonNull(whole.rows());
    long[] rowParts = lowestXidsOfRowParts();
    long[] walParts = whole.walParts().stream().mapToLong(this::lowestXidOfWalPart).toArray();
    var given = new HashMap<String, Integer>();
    int walGiven = 0;
    long bound = 0;
    Seam previous = new Seam(first, first.clock());
    for (Seam seam : seams.values()) {
      if (seam.snapshot.clock() <= previous.after
          || seam.snapshot.finished() < previous.snapshot.finished()) {
        continue;
      }
      previous = seam;
      var stretches = new ArrayList<Stretch>();
      for (var stream : streams.entrySet()) {
        List<RawBlock> blocks = stream.getValue();
        int from = given.getOrDefault(stream.getKey(), 0);
        int to = from;
        while (to < blocks.size() && (to == 0 || awaits(blocks.get(to - 1), seam))) {
          bound = Math.max(bound, blocks.get(to++).highestXid);
        }
        given.put(stream.getKey(), to);
        stretches.add(stretch(stream.getKey(), from, to));
      }
      bound = Math.max(bound, seam.snapshot.xmax());
      int wal = Math.max(walGiven, partsUpTo(walParts, bound));
      chain.add(
          new SegmentManifest(
              chain.size(),
              seam.snapshot,
              seam.after,
              seam.snapshot,
              xids.headMap(seam.after).values().stream().reduce(seam.snapshot.xmax() - 1, Math::max)
                  + 1,
              stretches,
              new RowLog.Seal(partsUpTo(rowParts, bound), rows.keys(), "", rows.takeovers()),
              whole.walParts().subList(walGiven, wal),
              whole.jumps(),
              chain.isEmpty() ? whole.definitions() : null,
              whole.mends(),
              null,
              false));
      walGiven = wal;
    }
    chain.add(
        new SegmentManifest(
            chain.size(),
            whole.seam(),
            whole.after(),
            whole.bound(),
            whole.nextXid(),
            streams.keySet().stream()
                .map(it -> stretch(it, given.getOrDefault(it, 0), streams.get(it).size()))
                .toList(),
            rows,
            whole.walParts().subList(walGiven, walParts.length),
            whole.jumps(),
            whole.definitions(),
            whole.mends(),
            null,
            true));
    return chain;
  }

  private static boolean awaits(RawBlock last, Seam seam) {
    return last.horizon <= seam.after && last.latest < seam.after + FOR_OPEN_TRANSACTIONS_MICROS;
  }

  private Stretch stretch(String stream, int from, int to) {
    List<RawBlock> blocks = streams.get(stream);
    boolean ends = to == blocks.size();
    return new Stretch(
        stream,
        blocks.subList(from, to).stream().map(RawBlock::key).toList(),
        to,
        ends ? Long.MAX_VALUE : blocks.get(to - 1).horizon,
        ends);
  }

  private static int partsUpTo(long[] lowestXids, long xid) {
    return IntStream.range(0, lowestXids.length).filter(i -> lowestXids[i] <= xid).max().orElse(-1)
        + 1;
  }

  private long[] lowestXidsOfRowParts() {
    return start.loop.call(() -> start.vault.keys(start.folder, "postgres/rows/")).stream()
        .filter(ROW_PART.asMatchPredicate())
        .mapToLong(
            key -> {
              ByteReader ids =
                  Packing.unpack(
                      new ByteReader(start.loop.require(start.vault, start.folder, key)));
              long lowest = Long.MAX_VALUE;
              while (ids.hasMore()) {
                lowest = Math.min(lowest, first.widen(ids.int32()));
              }
              return lowest;
            })
        .toArray();
  }

  private long lowestXidOfWalPart(String key) {
    var lowest = new LongAccumulator(Math::min, Long.MAX_VALUE);
    new WalCommits(start.loop, start.vault, raw)
        .only(List.of(key))
        .forEach(it -> lowest.accumulate(first.widen(it.xid())));
    return lowest.get();
  }
}
