package reprise.capture;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty.Cause;
import reprise.capture.block.Block;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Gets a stream's blocks, its notes and at last its seal into the vault. */
final class StreamUpload {
  private static final int BLOCKS_UNDER_WAY = 8;
  private static final Duration NOTE_PAUSE = Duration.ofMillis(500);
  private static final Duration CONFIRM_POLL = Duration.ofMillis(50);
  static final Duration FOREVER = Duration.ofDays(3650);

  private record Waiting(long number, Batch.Encoded encoded) {}

  private record Room(long bytes, CompletableFuture<Done> made) {}

  private record Flush(long blocks, CompletableFuture<Done> confirmed) {}

  final ChangeWriter changes;

  private final Env env;
  private final Vault vault;
  private final String folder;
  private final String name;
  private final GapLog gaps;

  /** When each block that is not confirmed yet was begun. */
  private final NavigableMap<Long, Instant> unconfirmed = new TreeMap<>();

  private final PriorityQueue<Batch> encoding =
      new PriorityQueue<>(Comparator.comparingLong(Batch::bytes).reversed());
  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final List<Room> rooms = new ArrayList<>();
  private final Deque<Flush> flushes = new ArrayDeque<>();
  private final StreamTotals confirmed = new StreamTotals();
  private CompletableFuture<Done> allEncoded = Futures.done();
  private long lastBlock;
  private long lastNote;
  private long heldBytes;
  private int underWay;
  private boolean noting;
  private boolean news;
  private boolean sealing;
  private @Nullable Throwable deleted;

  StreamUpload(Env env, Vault vault, String folder, String name) {
    this.env = env;
    this.vault = vault;
    this.folder = folder;
    this.name = name;
    gaps = new GapLog(name);
    changes = new ChangeWriter(env, name, this::put);
  }

  /** The batch for the next block, which must be sent before the seal. */
  Batch begin() {
    unconfirmed.put(++lastBlock, now());
    return new Batch(lastBlock);
  }

  void send(Batch batch) {
    long number = batch.number;
    long rawBytes = batch.bytes();
    heldBytes += rawBytes;
    encoding.add(batch);
    CompletableFuture<?> queued =
        env.offload(batch::encode)
            .thenAccept(
                encoded -> {
                  encoding.remove(batch);
                  heldBytes += encoded.block().bytes().length - rawBytes;
                  waiting.add(new Waiting(number, encoded));
                  advance();
                });
    Futures.detach(env, queued);
    allEncoded = allEncoded.thenCombine(queued, (done, _) -> done);
  }

  /** Completes once the batches that were sent so far are blocks. */
  CompletableFuture<Done> encoded() {
    return allEncoded;
  }

  /**
   * The memory of the batches that were sent and are not confirmed, less the largest that is still
   * being encoded. Until then, one statement of many values can outweigh any buffer.
   */
  long backlogBytes() {
    return heldBytes - (encoding.isEmpty() ? 0 : encoding.element().bytes());
  }

  /** Fails if the capture was deleted. */
  CompletableFuture<Done> holdsAtMost(long limit) {
    var room = new Room(limit, new CompletableFuture<>());
    rooms.add(room);
    advance();
    return room.made;
  }

  /** Completes with the number of blocks begun by now, once none of those is under way. */
  CompletableFuture<Long> flush() {
    var flush = new Flush(lastBlock, new CompletableFuture<>());
    flushes.add(flush);
    advance();
    return flush.confirmed.thenApply(_ -> flush.blocks);
  }

  boolean isWhole() {
    return deleted == null && gaps.gaps().isEmpty();
  }

  /** Once the batches that were begun so far are confirmed: the blocks from that index on. */
  CompletableFuture<List<BlockInfo>> confirmedFrom(int from) {
    long last = lastBlock;
    return Futures.repeat(
            () ->
                unconfirmed.isEmpty() || unconfirmed.firstKey() > last
                    ? CompletableFuture.completedFuture(false)
                    : Futures.sleep(env, CONFIRM_POLL).thenApply(_ -> true))
        .thenApply(_ -> List.copyOf(confirmed.blocks.subList(from, confirmed.blocks.size())));
  }

  void markGap(Instant since, Cause code, String cause) {
    gaps.add(since, now(), code, cause);
    note();
  }

  CompletableFuture<Done> seal() {
    sealing = true;
    return changes
        .flush()
        .thenCombine(holdsAtMost(0), (changed, _) -> changed)
        .thenCompose(
            changed -> {
              Note totals = totals();
              return env.offload(() -> confirmed.seal(totals, changed));
            })
        .thenCompose(seal -> put(CaptureLayout.SEALS + name, seal));
  }

  private void advance() {
    while (underWay < BLOCKS_UNDER_WAY && !waiting.isEmpty()) {
      underWay++;
      upload(waiting.remove());
    }
    while (!flushes.isEmpty() && unconfirmed.floorKey(flushes.element().blocks) == null) {
      flushes.remove().confirmed.complete(Done.DONE);
    }
    for (Room room : List.copyOf(rooms)) {
      if (deleted != null && rooms.remove(room)) {
        room.made.completeExceptionally(deleted);
      } else if (heldBytes <= room.bytes && rooms.remove(room)) {
        room.made.complete(Done.DONE);
      }
    }
  }

  private void upload(Waiting next) {
    String key = CaptureLayout.numbered(CaptureLayout.BLOCKS + name, next.number);
    Block block = next.encoded.block();
    Futures.detach(
        env,
        put(key, block.bytes())
            .handleAsync(
                (_, error) -> {
                  Instant begun = requireNonNull(unconfirmed.remove(next.number));
                  if (error == null) {
                    confirmed.add(key, next.encoded);
                    note();
                  } else if (deleted == null) {
                    markGap(
                        begun,
                        Cause.DATA_LOST,
                        "a block could not be stored: " + Failure.describe(error));
                  }
                  underWay--;
                  heldBytes -= block.bytes().length;
                  advance();
                  return Done.DONE;
                },
                env));
  }

  /** Notes are for people, and for dating a gap if the gateway is lost. The proof needs none. */
  private void note() {
    news = true;
    if (noting || sealing) {
      return;
    }
    noting = true;
    news = false;
    Note totals = totals();
    // The first use of JSON loads many classes, which production's loop must not wait for.
    env.offload(() -> Note.CODEC.encode(totals))
        .thenCompose(
            note -> put(CaptureLayout.numbered(CaptureLayout.NOTES + name, ++lastNote), note))
        .whenComplete(
            (_, _) ->
                env.schedule(
                    NOTE_PAUSE,
                    () -> {
                      noting = false;
                      if (news) {
                        note();
                      }
                    }));
  }

  private Note totals() {
    Instant until = unconfirmed.isEmpty() ? now() : unconfirmed.firstEntry().getValue();
    return confirmed.note(changes.storedBytes(), until, gaps.gaps());
  }

  private CompletableFuture<Done> put(String key, byte[] blob) {
    if (deleted != null) {
      return failedFuture(deleted);
    }
    return Futures.retry(env, FOREVER, () -> vault.put(folder, key, blob))
        .whenComplete(
            (_, error) -> {
              if (error != null && Failure.is(Failure.Kind.REFUSED, error)) {
                deleted = error;
              }
            });
  }

  private Instant now() {
    return CaptureLayout.instant(env.wallMicros());
  }
}
