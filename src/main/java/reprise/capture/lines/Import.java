package reprise.capture.lines;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.BlockInfo;
import reprise.capture.BlockMerge;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.StreamWriter;
import reprise.capture.block.Block;
import reprise.capture.block.BlockBuilder;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Makes a capture of stamps from lines in any order. It is a merge sort, whose sorted runs lie in a
 * scratch folder of the vault.
 */
public final class Import {
  public static final String BACKEND = "import";
  private static final String STREAM = "import";
  private static final int PIECE_BYTES = 8 << 20;
  private static final int PIECES_UNDER_WAY = 6;

  /** The merge holds one block of each run, so a larger file gets smaller blocks. */
  private static final int MERGED_REQUESTS = 1 << 18;

  private static final int MIN_RUN_BLOCK = 128;
  private static final int MAX_RUN_BLOCK = 4096;

  /** One piece of the file, sorted. */
  private record Run(List<BlockInfo> blocks, Map<String, byte[]> blobs) {}

  private final Env env;
  private final Vault vault;
  private final String folder;
  private final String scratch;
  private final Progress progress;
  private final List<BlockInfo> runBlocks = new ArrayList<>();
  private final Deque<CompletableFuture<?>> sorting = new ArrayDeque<>();

  /** Sessions are numbered afresh, since those of a file may be negative. */
  private final Long2LongOpenHashMap sessions = new Long2LongOpenHashMap();

  private @Nullable Request previous;
  private int runs;

  private Import(Env env, Vault vault, String folder, Progress progress) {
    this.env = env;
    this.vault = vault;
    this.folder = folder;
    this.progress = progress;
    scratch = folder + "/sorting";
    sessions.defaultReturnValue(-1);
  }

  /** {@code size} is the input's, or 0 if that is unknown. A failure leaves nothing behind. */
  public static CompletableFuture<Manifest> run(
      Env env, Vault vault, String name, InputStream input, long size, Progress progress) {
    return run(env, vault, name, new Pieces(input, PIECE_BYTES), size, progress);
  }

  static CompletableFuture<Manifest> run(
      Env env, Vault vault, String name, Pieces pieces, long size, Progress progress) {
    return new Captures(env, vault)
        .create(
            name, folder -> new Import(env, vault, folder, progress).write(pieces, size), progress);
  }

  private CompletableFuture<Captures.Written> write(Pieces pieces, long size) {
    var opening = new CaptureSource.Opening(BACKEND, "", env.wallMicros(), 0, TableDigests.NONE);
    var stream = new StreamWriter(env, vault, folder, STREAM);
    return Futures.repeat(() -> sortNext(pieces, size))
        .thenCompose(_ -> merge(stream))
        .thenCompose(_ -> stream.seal())
        .exceptionallyCompose(error -> vault.delete(scratch).thenCompose(_ -> failedFuture(error)))
        .thenCompose(_ -> vault.delete(scratch))
        .thenApply(
            _ ->
                new Captures.Written(
                    opening,
                    new CaptureSource.Closing(
                        List.of(STREAM),
                        env.wallMicros(),
                        TableDigests.NONE,
                        List.of(),
                        List.of())));
  }

  /**
   * Waits for pieces in the file's order, so that an error is always that of the first bad line.
   */
  private CompletableFuture<Boolean> sortNext(Pieces pieces, long size) {
    if (sorting.size() == PIECES_UNDER_WAY) {
      return sorting.remove().thenApply(_ -> true);
    }
    return env.offload(pieces::next)
        .exceptionallyCompose(
            error -> Futures.forEach(sorting, 1, run -> run).thenCompose(_ -> failedFuture(error)))
        .thenCompose(
            piece -> {
              progress.update("reading", pieces.readBytes(), size, "");
              if (piece.isEmpty()) {
                return Futures.forEach(sorting, 1, run -> run).thenApply(_ -> false);
              }
              runs++;
              long expectedRuns = Math.max(runs, size / PIECE_BYTES);
              int blockSize =
                  Math.clamp(MERGED_REQUESTS / expectedRuns, MIN_RUN_BLOCK, MAX_RUN_BLOCK);
              sorting.add(env.offload(() -> sort(piece.get(), blockSize)).thenCompose(this::save));
              return completedFuture(true);
            });
  }

  private static Run sort(Pieces.Piece piece, int blockSize) {
    List<Request> requests = piece.parse();
    requests.sort(Comparator.comparing(Request::key));
    var run = new Run(new ArrayList<>(), new HashMap<>());
    for (int from = 0; from < requests.size(); from += blockSize) {
      var builder = new BlockBuilder();
      requests.subList(from, Math.min(requests.size(), from + blockSize)).forEach(builder::add);
      Block block = builder.finish();
      String key = piece.firstLine() + "/" + from;
      run.blocks.add(BlockInfo.of(key, block));
      run.blobs.put(key, block.bytes());
    }
    return run;
  }

  private CompletableFuture<Done> save(Run run) {
    runBlocks.addAll(run.blocks);
    return vault.putRecomputable(scratch, run.blobs);
  }

  private CompletableFuture<Done> merge(StreamWriter stream) {
    long lines = runBlocks.stream().mapToLong(BlockInfo::requests).sum();
    return BlockMerge.run(
        env,
        runBlocks,
        key ->
            vault
                .get(scratch, key)
                .thenApply(
                    block ->
                        block.orElseThrow(
                            () ->
                                Failure.failed(
                                    "the recorders lost the import's working data: run it again"))),
        (firstId, batch) -> {
          progress.update("sorting", firstId - 1, lines, "");
          return stream.appendAll(batch.stream().map(this::settle).toList());
        });
  }

  /** Checks that the timestamp is new, and gives the request its session's number. */
  private Request settle(Request line) {
    if (previous != null && previous.key().major() == line.key().major()) {
      throw Failure.badInput(
          "line "
              + Math.max(previous.startMicros(), line.startMicros())
              + ": \"ts\" must be unique, and line "
              + Math.min(previous.startMicros(), line.startMicros())
              + " has "
              + line.key().major()
              + " too");
    }
    previous = line;
    long known = sessions.putIfAbsent(line.session(), sessions.size());
    return new Request(
        line.key(),
        known < 0 ? sessions.size() - 1 : known,
        line.kind(),
        line.opens(),
        line.closes(),
        0,
        line.call(),
        line.touches(),
        line.reads(),
        line.outcome(),
        line.check());
  }
}
