package reprise.postgres.proxy;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import reprise.capture.StreamWriter;
import reprise.capture.Uncertainty.Cause;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.raw.CopyData;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** A gateway's raw stream in one capture. It lives on the main loop, and the workers feed it. */
final class RawWriter {
  private static final Duration UNTIL_STORED = Duration.ofDays(3650);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final long PIECE_BUFFER_BYTES = 128 << 20;

  final String folder;
  final ServerClock clock;
  final long began;
  private final Vault vault;
  private final Env env;
  private final StreamWriter stream;
  private final List<Feed> feeds = new ArrayList<>();

  /** The memory of the COPY pieces that are not durable yet. Every worker adds to it. */
  private final AtomicLong pieceBytes = new AtomicLong();

  /** A bit for the low 32 bits of each recorded transaction's ID. */
  private final Int2LongOpenHashMap xids = new Int2LongOpenHashMap();

  private long records;
  private boolean closed;

  RawWriter(Env env, Vault vault, Control.Start start, String name) {
    this.env = env;
    this.vault = vault;
    folder = start.folder();
    began = start.clock();
    clock = new ServerClock(began, env.nanoTime());
    stream = new StreamWriter(env, vault, Control.rawFolder(folder), name);
  }

  Feed newFeed() {
    var feed = new Feed();
    feeds.add(feed);
    return feed;
  }

  /** Whether it has recorded the commit, or began after it. */
  boolean accountsFor(Suspect suspect) {
    return suspect.micros() < began || (xids.get(suspect.xid() >>> 6) & 1L << suspect.xid()) != 0;
  }

  /** Takes no more records. What was written is deleted with its capture. */
  void discard() {
    closed = true;
  }

  /** Call it once every worker has handed over its last records. */
  CompletableFuture<Done> seal() {
    closed = true;
    return Futures.repeat(() -> Futures.sleep(env, POLL).thenApply(_ -> pieceBytes.get() > 0))
        .thenCompose(_ -> stream.seal());
  }

  private void storePiece(String key, ByteWriter piece, long raw) {
    Futures.detach(
        env,
        env.offload(() -> CopyData.pack(piece))
            .thenAccept(
                blob -> {
                  pieceBytes.addAndGet(blob.length - raw);
                  Futures.retry(env, UNTIL_STORED, () -> vault.put(folder, key, blob))
                      .whenComplete(
                          (_, error) -> {
                            if (error != null) {
                              stream.markGap(
                                  Cause.DATA_LOST,
                                  "a COPY or a clock jump could not be stored: "
                                      + Failure.describe(error));
                            }
                            pieceBytes.addAndGet(-blob.length);
                          });
                }));
  }

  /** One worker's way into the stream. Its methods may be called from any loop. */
  final class Feed {
    private long horizon = began;

    /**
     * Completes on the main loop. Every transaction of the worker that began before {@code reached}
     * is in this batch or an earlier one.
     */
    CompletableFuture<Done> append(List<Exchange> batch, long reached) {
      var taken = new CompletableFuture<Done>();
      whileOpen(
          () -> {
            long common = feeds.stream().mapToLong(feed -> feed.horizon).min().orElseThrow();
            for (Exchange exchange : batch) {
              exchange.horizon = common;
              xids.mergeLong((int) exchange.xid >>> 6, 1L << exchange.xid, (a, b) -> a | b);
              stream.append(exchange.toRequest(++records));
            }
            horizon = reached;
            taken.complete(Done.DONE);
          });
      return taken;
    }

    /** Never waits: if the recorders are too far behind, the capture has a gap. */
    void store(String key, ByteWriter piece) {
      long raw = piece.array().length;
      if (pieceBytes.get() >= PIECE_BUFFER_BYTES) {
        gap(
            Cause.OVERFLOW,
            "a COPY's data was dropped because two recorders did not confirm it in time");
      } else {
        pieceBytes.addAndGet(raw);
        env.execute(() -> storePiece(key, piece, raw));
      }
    }

    void gap(Cause code, String cause) {
      whileOpen(() -> stream.markGap(code, cause));
    }

    private void whileOpen(Runnable work) {
      env.execute(
          () -> {
            if (!closed) {
              work.run();
            }
          });
    }
  }
}
