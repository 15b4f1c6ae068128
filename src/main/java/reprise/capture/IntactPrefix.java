package reprise.capture;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

  /** The first bit is for the first commit after the base. */
  private final BitSet commits = new BitSet();

  private final Map<Long, List<Request>> open = new HashMap<>();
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
        capture.gaps().stream().min(Comparator.comparingLong(IntactPrefix::begin)).orElseThrow();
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
                      progress.update("reading blocks", blocks.size(), keys.size(), "");
                      return survey(key);
                    }))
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
    if (requests.stream().anyMatch(this::isBeforeTheGap)) {
      blocks.add(
          new BlockInfo(
              key, requests.getFirst().key(), requests.getLast().key(), requests.size(), 0));
    }
    requests.stream().filter(it -> !isBeforeTheGap(it)).forEach(this::leaveOut);
    requests.stream()
        .filter(it -> it.key().minor() == 0 && isBeforeTheGap(it))
        .forEach(it -> commits.set(Math.toIntExact(it.key().major() - base - 1)));
  }

  private List<Request> wholeTransactions(List<Request> batch) {
    long lastCommit = base + commits.nextClearBit(0);
    var kept = new ArrayList<Request>();
    for (Request request : batch) {
      if (request.opens()) {
        open.put(request.session(), new ArrayList<>());
      }
      List<Request> transaction =
          request.closes() ? open.remove(request.session()) : open.get(request.session());
      if (transaction == null) {
        continue;
      }
      transaction.add(request);
      if (request.closes() && request.key().major() <= lastCommit && isBeforeTheGap(request)) {
        kept.addAll(transaction);
        ended = Math.max(ended, end(request));
      } else if (request.closes()) {
        leaveOut(transaction.getFirst());
      }
    }
    return kept;
  }

  private void leaveOut(Request request) {
    firstLeftOut = Math.min(firstLeftOut, capture.opening().wallMicros() + request.startMicros());
  }

  /** No request that began before this time is known to be left out. */
  private long wholeUntil() {
    open.values().forEach(transaction -> leaveOut(transaction.getFirst()));
    return Math.min(ended, firstLeftOut);
  }

  private boolean isBeforeTheGap(Request request) {
    return end(request) < begin(firstGap) - SKEW_MICROS;
  }

  private long end(Request request) {
    return capture.opening().wallMicros() + request.startMicros() + request.outcome().micros();
  }

  /** A commit that is lacking has no date, and shows by its timestamp. */
  private static long begin(Gap gap) {
    return gap.code() == Cause.UNRECORDED_COMMIT ? Long.MAX_VALUE : gap.fromMicros();
  }
}
