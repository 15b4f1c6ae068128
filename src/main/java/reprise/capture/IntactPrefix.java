package reprise.capture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import reprise.capture.CaptureSource.Closing;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.block.Block;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Copies the whole transactions that come before a capture's first gap, and before the first commit
 * that it lacks. It is for streams whose commits have consecutive timestamps.
 */
public final class IntactPrefix {
  private static final String STREAM = "salvaged";
  private static final int BLOCKS_AT_ONCE = 8;

  /** A gap is dated by its gateway's clock, and a request by the start's. */
  private static final long SKEW_MICROS = 100_000;

  private final Env env;
  private final Captures captures;
  private final Manifest capture;
  private final StreamWriter writer;
  private final long base;
  private final Gap firstGap;
  private final List<BlockInfo> blocks = new ArrayList<>();

  /** Every block that could be read, by its key. */
  private final Map<String, Surveyed> surveyed = new TreeMap<>();

  /**
   * {@code commits} are the timestamps of those before the gap, and {@code begun} is its earliest
   * request's time.
   */
  private record Surveyed(
      BlockInfo info, boolean reachesBeforeTheGap, long[] commits, long begun) {}

  /** The first bit is for the first commit after the base. */
  private final BitSet commits = new BitSet();

  private final Map<Long, List<Request>> open = new HashMap<>();

  /** When each session's latest transaction ended. */
  private final Map<Long, Long> idleSince = new HashMap<>();

  private long ended;
  private long firstLeftOut = Long.MAX_VALUE;

  /** {@code base} is the timestamp of the base's snapshot. */
  public IntactPrefix(Env env, Vault vault, Manifest capture, long base, String folder) {
    this.env = env;
    this.capture = capture;
    this.base = base;
    captures = new Captures(env, vault);
    writer = new StreamWriter(env, vault, folder, STREAM);
    firstGap =
        capture.gaps().stream().min(Comparator.comparingLong(IntactPrefix::dateOf)).orElseThrow();
    ended = capture.opening().wallMicros();
  }

  public CompletableFuture<Closing> copy(Progress progress) {
    return captures
        .vault()
        .keys(capture.folder(), CaptureLayout.BLOCKS)
        .thenCompose(
            keys ->
                Futures.forEach(
                    keys,
                    BLOCKS_AT_ONCE,
                    key -> {
                      progress.update("reading blocks", surveyed.size(), keys.size(), "");
                      return survey(key);
                    }))
        .thenRun(this::chooseBlocks)
        .thenCompose(
            _ ->
                BlockMerge.run(
                    env,
                    blocks,
                    key -> captures.readBlock(capture.folder(), key),
                    (id, batch) -> {
                      progress.update("copying requests", id, capture.requests(), "");
                      return writer.appendAll(wholeTransactions(batch));
                    }))
        .thenCompose(_ -> writer.seal())
        .thenApply(
            _ ->
                new Closing(
                    List.of(STREAM),
                    ended,
                    TableDigests.NONE,
                    List.of(),
                    List.of(),
                    (long) commits.nextClearBit(0),
                    List.of(),
                    Salvaged.endingAt(capture, wholeUntil(), firstGap)));
  }

  /** A block that was never confirmed may be listed, and absent. */
  private CompletableFuture<?> survey(String key) {
    return captures
        .vault()
        .get(capture.folder(), key)
        .thenCompose(blob -> env.offload(() -> blob.map(Block::decode)))
        .thenAccept(found -> found.ifPresent(requests -> note(key, requests)));
  }

  private void note(String key, List<Request> requests) {
    requests.stream().filter(it -> !isBeforeTheGap(it)).forEach(it -> leaveOut(begin(it)));
    surveyed.put(
        key,
        new Surveyed(
            new BlockInfo(
                key, requests.getFirst().key(), requests.getLast().key(), requests.size(), 0),
            requests.stream().anyMatch(this::isBeforeTheGap),
            requests.stream()
                .filter(it -> it.key().minor() == 0 && isBeforeTheGap(it))
                .mapToLong(it -> it.key().major())
                .toArray(),
            requests.stream().mapToLong(this::begin).min().orElseThrow()));
  }

  /** Times may be wrong, so a stream also ends at the first block that it lacks. */
  private void chooseBlocks() {
    var counts = new HashMap<String, Long>();
    surveyed.forEach(
        (key, block) -> {
          String stream = CaptureLayout.BLOCKS + CaptureLayout.streamOf(key);
          if (!key.equals(CaptureLayout.numbered(stream, counts.merge(stream, 1L, Long::sum)))) {
            leaveOut(block.begun);
          } else if (block.reachesBeforeTheGap) {
            blocks.add(block.info);
            LongStream.of(block.commits).forEach(it -> commits.set(bitOf(it)));
          }
        });
  }

  private int bitOf(long commit) {
    return Math.toIntExact(commit - base - 1);
  }

  private List<Request> wholeTransactions(List<Request> batch) {
    var kept = new ArrayList<Request>();
    long lastCommit = base + commits.nextClearBit(0);
    for (Request request : batch) {
      if (request.opens()) {
        Optional.ofNullable(open.put(request.session(), new ArrayList<>()))
            .ifPresent(unended -> leaveOut(begin(unended.getFirst())));
      }
      List<Request> transaction =
          request.closes() ? open.remove(request.session()) : open.get(request.session());
      if (transaction == null) {
        // A gateway holds a transaction's first request back until its end.
        if (isBeforeTheGap(request)) {
          leaveOut(idleSince.getOrDefault(request.session(), capture.opening().wallMicros()));
        }
        if (request.key().minor() == 0 && request.key().major() <= lastCommit) {
          commits.clear(bitOf(request.key().major()));
          lastCommit = request.key().major() - 1;
        }
        continue;
      }
      transaction.add(request);
      if (!request.closes()) {
        continue;
      }
      idleSince.put(request.session(), end(request));
      if (request.key().major() <= lastCommit && isBeforeTheGap(request)) {
        kept.addAll(transaction);
        ended = Math.max(ended, end(request));
      } else {
        leaveOut(begin(transaction.getFirst()));
      }
    }
    return kept;
  }

  private void leaveOut(long wallMicros) {
    firstLeftOut = Math.min(firstLeftOut, wallMicros);
  }

  private long begin(Request request) {
    return capture.opening().wallMicros() + request.startMicros();
  }

  /** No request that began before this time is known to be left out. */
  private long wholeUntil() {
    open.values().forEach(transaction -> leaveOut(begin(transaction.getFirst())));
    return Math.min(ended, firstLeftOut);
  }

  private boolean isBeforeTheGap(Request request) {
    return end(request) < dateOf(firstGap) - SKEW_MICROS;
  }

  private long end(Request request) {
    return begin(request) + request.outcome().micros();
  }

  /** A commit that is lacking has no date, and shows by its timestamp. */
  private static long dateOf(Gap gap) {
    return gap.code() == Cause.UNRECORDED_COMMIT ? Long.MAX_VALUE : gap.fromMicros();
  }
}
