package reprise.capture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;

/**
 * Stores commits' row changes in blocks. Use it on one loop only.
 *
 * <p>It has a buffer of its own, so it never costs a capture a request. If that overflows it gives
 * up, and readers find too few commits. It then still notes their sizes, which a replay needs.
 */
public final class ChangeWriter {
  /** The commit that reaches this size ends its block. */
  public static final int BLOCK_BYTES = 1 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ChangeWriter.class);

  /** A replay knows only its size, and each row costs the store some eighty bytes. */
  private static final int BLOCK_ROWS = 16_384;

  private static final Duration CUT_AFTER = Duration.ofSeconds(5);

  /** One commit may fill the buffer, and its block must fit in a message. */
  private static final long LARGEST_BUFFER_BYTES = 200 << 20;

  private final Env env;
  private final String prefix;
  private final BiFunction<String, byte[], CompletableFuture<Done>> put;
  private final long bufferBytes;
  private final List<ChangeBlock> confirmed = new ArrayList<>();
  private ChangeBlock.@Nullable Builder open;
  private @Nullable ChangeBlock unkept;
  private Env.Timer timer = () -> {};
  private CompletableFuture<Done> uploads = Futures.done();
  private long blocks;
  private long rowsInBlock;
  private long heldBytes;
  private long storedBytes;
  private boolean givenUp;

  /** {@code put} stores a blob under a key, and fails only for good. */
  public ChangeWriter(
      Env env, String stream, BiFunction<String, byte[], CompletableFuture<Done>> put) {
    this.env = env;
    this.put = put;
    prefix = CaptureLayout.CHANGES + stream;
    bufferBytes = Math.min(LARGEST_BUFFER_BYTES, HeapShare.CAPTURED_CHANGES.of(env));
  }

  /** Copies a commit's {@code count} rows in, which take about {@code bytes}. It never waits. */
  public <T> void add(long number, int hash, T rows, Codec<T> codec, int count, long bytes) {
    rowsInBlock += count;
    if (heldBytes + bytes > bufferBytes) {
      giveUp("they do not fit in the buffer of " + (bufferBytes >> 20) + " MiB");
    }
    if (givenUp) {
      noteSize(number, bytes);
      return;
    }
    if (open == null) {
      open = new ChangeBlock.Builder();
      timer = env.schedule(CUT_AFTER, this::cut);
    }
    open.add(number, hash, rows, codec);
    if (open.size() >= BLOCK_BYTES || rowsInBlock >= BLOCK_ROWS) {
      cut();
    }
  }

  /** For a producer that can wait: completes once there is room for more. */
  public CompletableFuture<Done> room() {
    return heldBytes < bufferBytes / 4 ? Futures.done() : uploads;
  }

  /** Completes with the blocks, kept ones only if durable, once no other can become so. */
  public CompletableFuture<List<ChangeBlock>> flush() {
    cut();
    if (unkept != null) {
      confirmed.add(unkept);
      unkept = null;
    }
    return uploads.thenApply(_ -> List.copyOf(confirmed));
  }

  /** The size of the durable blocks. */
  long storedBytes() {
    return storedBytes;
  }

  private void noteSize(long number, long bytes) {
    unkept =
        unkept == null
            ? ChangeBlock.givenUp(number, number, bytes)
            : ChangeBlock.givenUp(
                Math.min(unkept.lowest(), number),
                Math.max(unkept.highest(), number),
                unkept.plainBytes() + bytes);
    if (unkept.plainBytes() >= BLOCK_BYTES || rowsInBlock >= BLOCK_ROWS) {
      rowsInBlock = 0;
      confirmed.add(unkept);
      unkept = null;
    }
  }

  private void cut() {
    if (open == null) {
      return;
    }
    timer.cancel();
    rowsInBlock = 0;
    ChangeBlock block = open.describe(CaptureLayout.numbered(prefix, ++blocks));
    heldBytes += block.plainBytes();
    CompletableFuture<byte[]> encoded =
        env.offload(open::encode)
            .thenApply(
                bytes -> {
                  heldBytes += bytes.length - block.plainBytes();
                  return bytes;
                });
    open = null;
    uploads = uploads.thenComposeAsync(_ -> encoded, env).thenCompose(it -> upload(block, it));
    Futures.detach(env, uploads);
  }

  private CompletableFuture<Done> upload(ChangeBlock block, byte[] bytes) {
    return put.apply(block.key(), bytes)
        .handle(
            (_, error) -> {
              heldBytes -= bytes.length;
              if (error == null) {
                confirmed.add(block);
                storedBytes += bytes.length;
              } else {
                confirmed.add(
                    ChangeBlock.givenUp(block.lowest(), block.highest(), block.plainBytes()));
                giveUp(Failure.describe(error));
              }
              return Done.DONE;
            });
  }

  private void giveUp(String why) {
    if (!givenUp) {
      LOG.warn("no more row changes are kept in {}: {}", prefix, why);
    }
    givenUp = true;
  }
}
