package reprise.postgres.capture.chain;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * The WAL's parts without the transactions that a generation has found to be recorded. So a stop's
 * searches read what may have bypassed the gateways, and not each commit of the window.
 */
public final class SiftedWal {
  private static final String KEYS = ManifestChain.KEYS + "sifted/";

  /** A part with fewer entries is taken into the next, so that a stop mostly reads one. */
  private static final int FEW_ENTRIES = 4096;

  /** A stored part, by its key. */
  private record Sifted(String key, long position, long from, int entries) {}

  private record Sealed(long bound, String lastPart) {}

  private final CaptureStart start;
  private final String raw;
  private final String prefix;
  private final WalCommits wal;
  private final ArrayDeque<Sealed> unsifted = new ArrayDeque<>();

  public SiftedWal(CaptureStart start, Generation generation) {
    this.start = start;
    raw = GatewayControl.rawFolder(start.folder);
    prefix = KEYS + generation.number() + "/";
    wal = new WalCommits(start.loop, start.vault, raw);
  }

  /** Follows a manifest's segment, which has come up to the clock {@code until}. */
  public void add(SegmentManifest manifest, long until, RecordedXids xids) {
    if (!manifest.walParts().isEmpty()) {
      unsifted.add(new Sealed(manifest.bound().clock(), manifest.walParts().getLast()));
    }
    long reach = 0;
    while (!unsifted.isEmpty() && unsifted.element().bound < until) {
      reach = WalCommits.positionOf(unsifted.remove().lastPart);
    }
    if (reach != 0) {
      sift(reach, xids::wasCommitted, xids::mayBeRolledBack);
    }
  }

  /** The whole trail, for {@link WalCommits#forEach} and {@link WalCommits#undone} alone. */
  public WalCommits trail() {
    List<Sifted> chain = chain();
    long reached = chain.isEmpty() ? -1 : chain.getLast().position;
    return wal.only(
        Stream.concat(chain.stream().map(Sifted::key), parts(reached, Long.MAX_VALUE)).toList());
  }

  private void sift(long reach, LongPredicate committed, LongPredicate rolledBack) {
    List<Sifted> chain = chain();
    Sifted last = chain.isEmpty() ? null : chain.getLast();
    if (last != null && last.position >= reach) {
      return;
    }
    var input = new ArrayList<>(parts(last == null ? -1 : last.position, reach).toList());
    long from = last == null ? 0 : last.position;
    if (last != null && last.entries < FEW_ENTRIES) {
      input.add(last.key);
      from = last.from;
    }
    var first = start.moment().snapshot();
    long begins = from;
    wal.only(input)
        .join(
            from,
            it -> it.has(WalTransaction.Mark.CATALOG) || !committed.test(first.widen(it.xid())),
            it -> !rolledBack.test(first.widen(it.xid())),
            (position, entries) ->
                prefix + "%016x.%x.%x.%s".formatted(position, begins, entries, UUID.randomUUID()));
  }

  private Stream<String> parts(long after, long upTo) {
    return wal.keys().stream()
        .filter(key -> WalCommits.positionOf(key) > after && WalCommits.positionOf(key) <= upTo);
  }

  /** Parts that follow each other from the trail's start. None if one of those is lost. */
  private List<Sifted> chain() {
    var chain = new ArrayList<Sifted>();
    for (String key : start.loop.call(() -> start.vault.keys(raw, prefix)).reversed()) {
      long[] numbers =
          Stream.of(key.substring(prefix.length()).split("\\."))
              .limit(3)
              .mapToLong(it -> Long.parseLong(it, 16))
              .toArray();
      if (chain.isEmpty() || chain.getFirst().from == numbers[0]) {
        chain.addFirst(new Sifted(key, numbers[0], numbers[1], (int) numbers[2]));
      }
    }
    List<String> keys = chain.stream().map(Sifted::key).toList();
    return !chain.isEmpty()
            && chain.getFirst().from == 0
            && TwoCopies.among(start.loop, start.vault, raw, keys).size() == keys.size()
        ? chain
        : List.of();
  }
}
