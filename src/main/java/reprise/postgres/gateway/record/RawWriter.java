package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import reprise.capture.StreamWriter;
import reprise.capture.Uncertainty.Cause;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.probe.ReplicaProgress;
import reprise.postgres.gateway.probe.ServerClock;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.raw.CopyData;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** A gateway's raw stream in one capture. It lives on the main loop, and the workers feed it. */
public final class RawWriter {
  private static final Duration UNTIL_STORED = Duration.ofDays(3650);
  private static final Duration POLL = Duration.ofMillis(5);
  private static final long PIECE_BUFFER_BYTES = 128 << 20;

  /** An idle stream shows this often that it is whole so far, which bounds the gap of a kill. */
  private static final long HEARTBEAT_MICROS = 500_000;

  private static final Duration FOR_OPEN_TRANSACTIONS = Duration.ofSeconds(1);

  public final String folder;
  private final String name;
  public final ServerClock clock;
  public final long began;
  private final Vault vault;
  private final Env env;
  private final StreamWriter stream;
  private final List<Feed> feeds = new ArrayList<>();

  /** The memory of the COPY pieces that are not durable yet. Every worker adds to it. */
  private final AtomicLong pieceBytes = new AtomicLong();

  /** Completes once the pieces that have reached the main loop are no longer under way. */
  private CompletableFuture<Done> piecesStored = Futures.done();

  /** For the pieces that are not full yet. */
  private final MemoryBudget roomForCopies;

  /** A bit for the low 32 bits of each recorded transaction's ID. */
  private final Int2LongOpenHashMap xids = new Int2LongOpenHashMap();

  private long records;
  private final AtomicInteger drops = new AtomicInteger();

  /** The horizon when the latest record was appended. */
  private long beatAt;

  private volatile long readersBefore;
  private boolean closed;

  /** Null unless its gateway stands in front of a replica. */
  private final @Nullable ReplicaClock lagging;

  public RawWriter(Env env, Vault vault, GatewayControl.Start start, String name) {
    this(env, vault, start, name, null);
  }

  public RawWriter(
      Env env,
      Vault vault,
      GatewayControl.Start start,
      String name,
      @Nullable ReplicaProgress replica) {
    lagging = replica == null ? null : new ReplicaClock(replica, start.clock());
    this.env = env;
    this.vault = vault;
    this.name = name;
    folder = start.folder();
    began = start.clock();
    beatAt = began;
    roomForCopies = new MemoryBudget(env.heapBytes() / 16);
    clock = new ServerClock(began, env.nanoTime());
    stream = new StreamWriter(env, vault, GatewayControl.rawFolder(folder), name);
  }

  public Feed newFeed() {
    var feed = new Feed();
    feeds.add(feed);
    return feed;
  }

  /** Whether it has recorded the commit, or began after it. */
  public boolean accountsFor(Suspect suspect) {
    return suspect.micros() < began || (xids.get(suspect.xid() >>> 6) & 1L << suspect.xid()) != 0;
  }

  /** Says that requests may have been served from then until this stream began. */
  public void beganLate(Instant since) {
    if (!closed) {
      stream.markGap(since, Loss.BEFORE_JOINING.code(), Loss.BEFORE_JOINING.cause());
    }
  }

  /** Takes what is known of its replica. Returns false once the stream has ended. */
  public boolean tick(ReplicaClock.Look look, @Nullable Snapshot ofPrimary) {
    if (!closed && lagging != null) {
      long now = clock.at(env.nanoTime());
      lagging.release(look.asked(), look.position(), now);
      long horizon = horizon();
      write(List.of(lagging.tick(now, look.reached(), ofPrimary)), horizon);
      lagging.forgetBefore(horizon);
    }
    return !closed;
  }

  /** For a cause that has held since the last tick. */
  public void gap(Loss loss) {
    if (!closed) {
      markGap(loss, horizon());
    }
  }

  /** See {@link GatewayControl#FLUSH}. */
  public CompletableFuture<GatewayControl.Flushed> flush(GatewayControl.Flush request) {
    readersBefore = request.readersBefore();
    long deadline = env.nanoTime() + FOR_OPEN_TRANSACTIONS.toNanos();
    return Futures.repeat(
            () ->
                Futures.sleep(env, POLL)
                    .thenApply(
                        _ ->
                            inStream(horizonPastReaders()) <= request.time()
                                && env.nanoTime() - deadline < 0))
        .thenCompose(_ -> flushNow());
  }

  private CompletableFuture<GatewayControl.Flushed> flushNow() {
    if (closed) {
      throw Failure.refused("the stream has ended");
    }
    long horizon = horizon();
    long pastReaders = inStream(horizonPastReaders());
    append(List.of(Exchange.heartbeat(horizon)), horizon);
    return stream
        .flush()
        .thenCombine(
            piecesStored,
            (blocks, _) ->
                new GatewayControl.Flushed(
                    name, Math.toIntExact(blocks), pastReaders, stream.isWhole()));
  }

  private void append(List<Exchange> batch, long horizon) {
    if (lagging != null) {
      batch.forEach(lagging::restate);
    }
    write(batch, horizon);
  }

  private long inStream(long time) {
    return lagging == null ? time : lagging.timeAt(time);
  }

  private void write(List<Exchange> batch, long horizon) {
    int lead = leadMillis();
    long inStream = inStream(horizon);
    long pastReaders = inStream(horizonPastReaders()) - inStream;
    boolean kept = true;
    for (Exchange exchange : batch) {
      exchange.horizon = inStream;
      exchange.pastReaders = pastReaders;
      exchange.leadMillis = lead;
      beatAt = horizon;
      xids.mergeLong((int) exchange.xid >>> 6, 1L << exchange.xid, (a, b) -> a | b);
      kept &= stream.append(exchange.toRequest(++records));
    }
    if (!kept) {
      noteDrop(StreamWriter.OVERFLOW);
    }
  }

  /** Takes no more records. What was written is deleted with its capture. */
  public void discard() {
    closed = true;
  }

  /** Call it once every worker has handed over its last records. */
  public CompletableFuture<Done> seal() {
    closed = true;
    return Futures.repeat(() -> Futures.sleep(env, POLL).thenApply(_ -> pieceBytes.get() > 0))
        .thenCompose(_ -> stream.seal());
  }

  /** {@code since} is by the server's clock, and a stream dates its gaps by the gateway's. */
  private void markGap(Loss loss, long since) {
    long wall = env.wallMicros();
    long age = Math.max(0, clock.at(env.nanoTime()) - since);
    stream.markGap(
        Instant.EPOCH.plus(wall - age - Drift.bothWays(age), ChronoUnit.MICROS),
        loss.code(),
        loss.cause());
  }

  /** The gateway's clock dates the gap of a kill, and the server's dates the horizon. */
  private int leadMillis() {
    long micros = clock.at(env.nanoTime()) - env.wallMicros();
    return Math.clamp(Math.ceilDiv(micros, 1000), 0, Integer.MAX_VALUE);
  }

  /** Every transaction that began before this has been appended. */
  private long horizon() {
    return feeds.stream().mapToLong(feed -> feed.horizon).min().orElseThrow();
  }

  /** The same, but for the further statements of readers that are set aside. */
  private long horizonPastReaders() {
    return feeds.stream().mapToLong(feed -> feed.pastReaders).min().orElseThrow();
  }

  /** Every session loses its open transaction, and the records that still wait in its worker. */
  private void noteDrop(String cause) {
    drops.incrementAndGet();
    markGap(new Loss(Cause.OVERFLOW, cause), horizon());
  }

  private void storePiece(String key, ByteWriter piece, long raw) {
    var stored = new CompletableFuture<Done>();
    piecesStored = piecesStored.thenCombine(stored, (done, _) -> done);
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
                            stored.complete(Done.DONE);
                          });
                }));
  }

  /** One worker's way into the stream. Its methods may be called from any loop. */
  public final class Feed {
    private long horizon = began;
    private long pastReaders = began;

    /**
     * Completes on the main loop. Every transaction of the worker that began before {@code reached}
     * is in this batch or an earlier one. {@code beyond} is the same without its idle readers.
     */
    CompletableFuture<Done> append(List<Exchange> batch, long reached, long beyond) {
      var taken = new CompletableFuture<Done>();
      whileOpen(
          () -> {
            long common = horizon();
            boolean idle = batch.isEmpty() && common - beatAt > HEARTBEAT_MICROS;
            RawWriter.this.append(idle ? List.of(Exchange.heartbeat(common)) : batch, common);
            horizon = reached;
            pastReaders = beyond;
            taken.complete(Done.DONE);
          });
      return taken;
    }

    /** Never waits: returns false if the recorders are too far behind. */
    boolean store(String key, ByteWriter piece) {
      long raw = piece.array().length;
      if (pieceBytes.get() >= Math.min(PIECE_BUFFER_BYTES, env.heapBytes() / 4)) {
        return false;
      }
      pieceBytes.addAndGet(raw);
      env.execute(() -> storePiece(key, piece, raw));
      return true;
    }

    /** Skips a place in the stream, which shows a reader where something is lost. */
    void dropped(String cause) {
      whileOpen(
          () -> {
            records++;
            noteDrop(cause);
          });
    }

    CompletableFuture<Done> encoded() {
      return new OffLoop(env).start(stream::encoded);
    }

    /** As in the latest {@link GatewayControl.Flush}, or 0. */
    long readersBefore() {
      return readersBefore;
    }

    @Nullable ReplicaProgress replica() {
      return lagging == null ? null : lagging.progress;
    }

    MemoryBudget roomForCopies() {
      return roomForCopies;
    }

    int drops() {
      return drops.get();
    }

    void gap(Loss loss, long since) {
      whileOpen(() -> markGap(loss, since));
    }

    private void whileOpen(Runnable work) {
      env.execute(
          () -> {
            if (!closed && lagging != null) {
              lagging.hold(work, clock.at(env.nanoTime()));
            } else if (!closed) {
              work.run();
            }
          });
    }
  }
}
