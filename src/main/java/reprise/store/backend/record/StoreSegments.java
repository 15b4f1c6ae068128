package reprise.store.backend.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.PublishedSegment;
import reprise.capture.Segments;
import reprise.capture.block.BlockReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.plan.input.Ranks;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.vault.Vault;

/**
 * Publishes the order of a store's capture while it records, for a run that follows it. A seam is a
 * commit below which no gateway has anything left to append.
 *
 * <p>It knows only the gateways of its own cluster file, and stops at a drain. If a segment has
 * missed a block, the complete capture shows that, and is planned as a whole.
 */
public final class StoreSegments {
  private static final Logger LOG = LoggerFactory.getLogger(StoreSegments.class);

  /**
   * @param timestamp that of a commit in the window, or of its base
   * @param known how many blocks of each stream the caller has been told of
   */
  public record Seam(String folder, long timestamp, Map<String, Integer> known) {}

  /** With the blocks before these, the stream has all its requests up to that commit. */
  public record Flushed(String stream, long horizon, List<BlockInfo> blocks) {}

  private final Env env;
  private final Storage storage;
  private final StoreAdmin admin;
  private final Captures captures;
  private final Segments segments;
  private final Function<Seam, CompletableFuture<List<Flushed>>> gateways;
  private final Map<String, Integer> known = new TreeMap<>();
  private final List<BlockInfo> blocks = new ArrayList<>();
  private PublishedSegment latest = PublishedSegment.before(0);
  private boolean begun;

  public <S extends Storage & StoreAdmin> StoreSegments(
      Env env,
      S store,
      Vault vault,
      String folder,
      Function<Seam, CompletableFuture<List<Flushed>>> gateways) {
    this.env = env;
    storage = store;
    admin = store;
    captures = new Captures(env, vault);
    segments = new Segments(env, vault, folder);
    this.gateways = gateways;
  }

  /** Tries for a segment at each interval, until the window has closed or a gateway has drained. */
  public CompletableFuture<Done> run(Duration interval) {
    return Futures.repeat(
        () ->
            begin()
                .thenCompose(_ -> round())
                .exceptionally(
                    error -> {
                      LOG.debug("no segment: {}", Failure.expect(error).getMessage());
                      return true;
                    })
                .thenCompose(
                    more ->
                        more
                            ? Futures.sleep(env, interval).thenApply(_ -> true)
                            : completedFuture(false)));
  }

  private CompletableFuture<?> begin() {
    return begun
        ? Futures.done()
        : segments
            .beginProposing()
            .thenCompose(_ -> segments.list(0, 0))
            .thenAccept(
                earlier -> {
                  latest = earlier.isEmpty() ? latest : earlier.getLast();
                  begun = true;
                });
  }

  private CompletableFuture<Boolean> round() {
    Instant now = Clock.of(env).instant();
    return storage
        .snapshot()
        .thenCompose(
            snapshot -> {
              storage.release(snapshot);
              return admin
                  .openFolder()
                  .thenCompose(
                      open ->
                          open.equals(segments.folder())
                              ? gateways
                                  .apply(new Seam(open, snapshot.timestamp(), known))
                                  .thenCompose(all -> take(all, now))
                              : completedFuture(false));
            });
  }

  private CompletableFuture<Boolean> take(List<Flushed> streams, Instant now) {
    for (Flushed stream : streams) {
      known.merge(stream.stream, stream.blocks.size(), Integer::sum);
      blocks.addAll(stream.blocks);
    }
    blocks.sort(Comparator.comparing(BlockInfo::lowest).thenComparing(BlockInfo::key));
    var through = new OrderKey(streams.stream().mapToLong(Flushed::horizon).min().orElseThrow(), 0);
    List<BlockInfo> begunBy =
        blocks.stream().takeWhile(it -> it.lowest().compareTo(through) <= 0).toList();
    return captures
        .hasSeals(segments.folder())
        .thenCompose(
            drained ->
                drained
                    ? completedFuture(false)
                    : countUpTo(through, begunBy)
                        .thenCompose(last -> propose(through, begunBy, last, now)));
  }

  private CompletableFuture<Long> countUpTo(OrderKey through, List<BlockInfo> begunBy) {
    return Futures.all(
            begunBy.stream()
                .map(
                    block ->
                        block.highest().compareTo(through) <= 0
                            ? completedFuture((long) block.requests())
                            : captures
                                .readBlock(segments.folder(), block.key())
                                .thenApply(
                                    bytes -> countUpTo(through, new BlockReader(bytes).heads())))
                .toList())
        .thenApply(counts -> counts.stream().mapToLong(it -> it).sum());
  }

  private static long countUpTo(OrderKey through, BlockReader.Heads heads) {
    return IntStream.range(0, heads.major().length)
        .filter(i -> new OrderKey(heads.major()[i], heads.minor()[i]).compareTo(through) <= 0)
        .count();
  }

  private CompletableFuture<Boolean> propose(
      OrderKey through, List<BlockInfo> begunBy, long last, Instant now) {
    if (last <= latest.last()) {
      return completedFuture(true);
    }
    Ranks.Slice slice = new Ranks(begunBy).slice(latest.last() + 1, last);
    return segments
        .propose(
            new PublishedSegment(
                0,
                latest.number() + 1,
                slice.first(),
                last,
                slice.skipped(),
                slice.blocks(),
                through,
                now))
        .thenApply(
            chosen -> {
              latest = chosen.orElse(latest);
              return chosen.isPresent();
            });
  }
}
