package reprise.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import reprise.capture.BlockInfo;
import reprise.capture.Captures;
import reprise.capture.ChangeBlock;
import reprise.capture.Manifest;
import reprise.capture.ReplayedChanges;
import reprise.capture.block.BlockReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.plan.input.BlockFetch;
import reprise.plan.input.MergedBlocks;
import reprise.plan.input.Ranks;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Finds what production's commits changed, by their request IDs. */
public final class RowChanges {
  private static final int READS_AT_ONCE = 8;
  private static final int BYTES_AT_ONCE = 16 << 20;
  private static final int GUESSED_BYTES = 8 << 20;

  /**
   * Where all of a capture's row changes are.
   *
   * @param byId whether commits are numbered by their request IDs, and not by their timestamps
   */
  public record Index(String folder, boolean byId, List<ChangeBlock> blocks) {}

  private record Opened(Ranks ranks, Index index) {}

  /** How much a capture's commits wrote. It is known too where their rows were not kept. */
  public final class Sizes {
    private final Manifest capture;
    private final Opened it;

    private Sizes(Manifest capture, Opened it) {
      this.capture = capture;
      this.it = it;
    }

    public List<ChangeBlock> blocks() {
      return it.index.blocks;
    }

    public long requests() {
      return it.ranks.requests();
    }

    public CompletableFuture<Long> lastCommitBefore(long position) {
      return RowChanges.this.lastCommitBefore(capture, it, position);
    }

    /** The position of the commit with that number. */
    public CompletableFuture<Long> positionOf(long number) {
      if (it.index.byId) {
        return completedFuture(number);
      }
      var key = new OrderKey(number, 0);
      long[] found = {it.ranks.surelyBefore(key)};
      return keys(
              capture,
              it,
              found[0] + 1,
              it.ranks.possiblyUpTo(key),
              (id, major, minor) -> {
                if (major < number || (major == number && minor == 0)) {
                  found[0] = id;
                }
              })
          .thenApply(_ -> found[0]);
    }
  }

  private interface KeyVisitor {
    void visit(long id, long major, long minor);
  }

  private final Env env;
  private final Captures captures;
  private final ReplayedChanges replayed;
  private String openedFolder = "";
  private @Nullable CompletableFuture<Opened> opened;

  /** It remembers where the blocks are of the last capture that it was asked about. */
  public RowChanges(Env env, Vault vault) {
    this.env = env;
    captures = new Captures(env, vault);
    replayed = new ReplayedChanges(env, vault);
  }

  public CompletableFuture<Boolean> exist(Manifest capture) {
    return find(capture).thenApply(Optional::isPresent);
  }

  /** Refused if the capture has none. */
  public CompletableFuture<Index> index(Manifest capture) {
    return open(capture).thenApply(Opened::index);
  }

  /** The positions that bound slices of equal length, from 1 to one past the last request. */
  public CompletableFuture<List<Long>> evenCuts(Manifest capture, int slices) {
    return captures
        .blocks(capture)
        .thenApply(Ranks::new)
        .thenApply(
            ranks ->
                LongStream.rangeClosed(0, slices)
                    .map(cut -> 1 + cut * ranks.requests() / slices)
                    .distinct()
                    .boxed()
                    .toList());
  }

  public CompletableFuture<Sizes> sizes(Manifest capture) {
    return captures
        .blocks(capture)
        .thenCompose(
            blocks -> {
              var ranks = new Ranks(blocks);
              return find(capture)
                  .thenCompose(
                      kept ->
                          kept.isPresent()
                              ? completedFuture(kept.get())
                              : sizesAlone(capture, blocks, ranks))
                  .thenApply(index -> new Sizes(capture, new Opened(ranks, index)));
            });
  }

  /**
   * An earlier release noted no sizes once it had given row changes up. Then each block of
   * requests, which spans a second of one gateway at most, is taken to have written much.
   */
  private CompletableFuture<Index> sizesAlone(
      Manifest capture, List<BlockInfo> requests, Ranks ranks) {
    return captures
        .changeSizes(capture)
        .thenApply(
            noted ->
                noted.stream().anyMatch(block -> !block.isKept())
                    ? new Index(capture.folder(), false, noted)
                    : new Index(
                        capture.folder(),
                        true,
                        requests.stream()
                            .map(block -> ranks.possiblyUpTo(block.highest()))
                            .distinct()
                            .map(end -> ChangeBlock.givenUp(end, end, GUESSED_BYTES))
                            .toList()));
  }

  /** The number up to which commits come before this position. */
  public CompletableFuture<Long> lastCommitBefore(Manifest capture, long position) {
    return open(capture).thenCompose(it -> lastCommitBefore(capture, it, position));
  }

  private CompletableFuture<Long> lastCommitBefore(Manifest capture, Opened it, long position) {
    if (position < 1 || position > it.ranks.requests() + 1) {
      throw Failure.badInput("capture " + capture.name() + " has no request " + position);
    }
    long[] last = {position - 1};
    return it.index.byId || position == 1
        ? completedFuture(last[0])
        : keys(capture, it, last[0], last[0], (_, major, _) -> last[0] = major)
            .thenApply(_ -> last[0]);
  }

  /** By request ID, the rows of each commit from {@code from} up to but without {@code to}. */
  public CompletableFuture<SortedMap<Long, byte[]>> between(Manifest capture, long from, long to) {
    return between(capture, from, to, Long.MAX_VALUE);
  }

  /** The same, but refused if the blocks that hold them take over {@code mostBytes}. */
  public CompletableFuture<SortedMap<Long, byte[]>> between(
      Manifest capture, long from, long to, long mostBytes) {
    return index(capture)
        .thenCompose(
            index ->
                numbers(capture, from, to)
                    .thenCompose(
                        numbers -> {
                          List<ChangeBlock> blocks = holding(index, numbers);
                          if (blocks.stream().mapToLong(ChangeBlock::plainBytes).sum()
                              > mostBytes) {
                            throw Failure.refused("those commits wrote too much to be held");
                          }
                          return read(index, numbers);
                        }));
  }

  /** By request ID, the number of each commit from {@code from} up to but without {@code to}. */
  public CompletableFuture<Long2LongOpenHashMap> numbers(Manifest capture, long from, long to) {
    var numbers = new Long2LongOpenHashMap();
    return open(capture)
        .thenCompose(
            it ->
                keys(
                    capture,
                    it,
                    Math.max(1, from),
                    Math.min(to - 1, it.ranks.requests()),
                    (id, major, minor) -> {
                      if (minor == 0) {
                        numbers.put(id, it.index.byId ? id : major);
                      }
                    }))
        .thenApply(_ -> numbers);
  }

  /** By request ID, the rows of the commits with these {@link #numbers}. */
  public CompletableFuture<SortedMap<Long, byte[]>> read(
      Index index, Long2LongOpenHashMap numbers) {
    var ids = new Long2LongOpenHashMap(numbers.size());
    numbers.forEach((id, number) -> ids.put((long) number, (long) id));
    List<ChangeBlock> blocks = holding(index, numbers);
    int largest = blocks.stream().mapToInt(ChangeBlock::plainBytes).max().orElse(1);
    var found = new TreeMap<Long, byte[]>();
    return Futures.forEach(
            blocks,
            Math.clamp(BYTES_AT_ONCE / largest, 1, READS_AT_ONCE),
            block ->
                captures
                    .readBlock(index.folder, block.key())
                    .thenCompose(stored -> env.offload(() -> pick(stored, ids)))
                    .thenAccept(found::putAll))
        .thenApply(
            _ -> {
              if (found.size() != ids.size()) {
                throw Failure.failed("the capture's row changes lack some of its commits");
              }
              return found;
            });
  }

  private static List<ChangeBlock> holding(Index index, Long2LongOpenHashMap numbers) {
    var wanted = numbers.values().longStream().summaryStatistics();
    return index.blocks.stream()
        .filter(block -> block.overlaps(wanted.getMin() - 1, wanted.getMax()))
        .toList();
  }

  private static Map<Long, byte[]> pick(byte[] stored, Long2LongOpenHashMap ids) {
    var picked = new HashMap<Long, byte[]>();
    ChangeBlock.read(
        stored,
        byte[]::new,
        (number, _, rows) -> {
          if (ids.containsKey(number)) {
            picked.put(ids.get(number), rows.raw(rows.remaining()));
          }
        });
    return picked;
  }

  /** The visitor runs on another thread. */
  private CompletableFuture<Done> keys(
      Manifest capture, Opened it, long first, long last, KeyVisitor visitor) {
    if (first > last) {
      return Futures.done();
    }
    Ranks.Slice slice = it.ranks.slice(first, last);
    return BlockFetch.of(captures, capture.folder(), slice, BlockReader.Need.STAMPS)
        .thenCompose(
            blocks ->
                env.offload(
                    () -> {
                      MergedBlocks.visit(
                          slice,
                          blocks,
                          (_, heads, _) ->
                              (id, at) -> visitor.visit(id, heads.major()[at], heads.minor()[at]));
                      return Done.DONE;
                    }));
  }

  private CompletableFuture<Opened> open(Manifest capture) {
    if (opened == null
        || opened.isCompletedExceptionally()
        || !openedFolder.equals(capture.folder())) {
      openedFolder = capture.folder();
      opened =
          captures
              .blocks(capture)
              .thenApply(Ranks::new)
              .thenCombine(
                  find(capture),
                  (ranks, index) -> new Opened(ranks, index.orElseThrow(() -> lacking(capture))));
    }
    return opened;
  }

  private CompletableFuture<Optional<Index>> find(Manifest capture) {
    return captures
        .changes(capture)
        .thenCompose(
            own ->
                own.isPresent()
                    ? completedFuture(Optional.of(new Index(capture.folder(), false, own.get())))
                    : replayed
                        .find(capture)
                        .thenApply(
                            kept -> kept.map(it -> new Index(it.folder(), true, it.blocks()))));
  }

  private static Failure lacking(Manifest capture) {
    return Failure.refused(
        "capture %s has no row changes, so it cannot be cut yet. It gets them from one whole replay that is consistent: reprise replay %s --speed max"
            .formatted(capture.name(), capture.name()));
  }
}
