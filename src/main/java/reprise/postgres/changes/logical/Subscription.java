package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.connection.Login;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Env;

/**
 * Makes a temporary slot on a replication connection, and passes its stream to a {@link
 * PartWriter}. The server gives each commit once and in order, and the slot ends with the
 * connection.
 */
final class Subscription implements Wire.Handler {
  private static final String BEGIN = "BEGIN ";
  private static final Duration TICK = Duration.ofSeconds(1);

  /** Completes once every later commit will be in the stream. */
  final CompletableFuture<Done> streaming = new CompletableFuture<>();

  /** Completes with its end once all parts are stored, or fails if the stream is lost. */
  final CompletableFuture<Bookmark> ended = new CompletableFuture<>();

  /** The server's process. */
  final int sender;

  final Wire wire;

  private final Env env;

  private final String slot;
  private final SuspectCommitFinder suspectFinder;
  private final PartWriter parts;
  private final CommitTimes times;
  private int xid;
  private boolean inTransaction;
  private boolean complete;
  private boolean paused;

  /** Every commit before this LSN has come. */
  private volatile long reached;

  /** Every commit before this LSN is on the recorders, under a bookmark. */
  volatile long bookmarked;

  private long released;
  private long goal = Long.MAX_VALUE;

  /** The slot is a copy of {@code spare}, unless that is empty. */
  Subscription(
      Env env,
      Login.Opened connection,
      String slot,
      String spare,
      SuspectCommitFinder suspectFinder,
      PartWriter parts) {
    this.suspectFinder = suspectFinder;
    this.env = env;
    wire = connection.wire();
    sender = connection.process();
    this.slot = slot;
    this.parts = parts;
    reached = parts.from.position();
    times = new CommitTimes(parts.from.micros());
    wire.handTo(this);
    command(
        spare.isEmpty()
            ? "CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL test_decoding NOEXPORT_SNAPSHOT"
                .formatted(slot)
            : "SELECT pg_copy_logical_replication_slot('%s', '%s', true)".formatted(spare, slot));
  }

  long reached() {
    return reached;
  }

  /** Ends the stream once it has every commit before this position. */
  void endAt(long position) {
    goal = position;
    reach(reached);
  }

  void lose(String why) {
    streaming.completeExceptionally(Failure.failed(why));
    ended.completeExceptionally(Failure.failed(why));
    leave();
  }

  @Override
  public void message(Frame frame) {
    switch (frame.type()) {
      case 'd' -> take(frame.body());
      case 'Z' ->
          command(
              "START_REPLICATION SLOT %s LOGICAL %X/%X"
                      .formatted(slot, reached >>> 32, (int) reached)
                  + " (\"include-timestamp\" 'on')");
      case 'W' -> {
        streaming.complete(Done.DONE);
        tick();
      }
      case 'E' -> lose("the server said: " + ((Backend.Report) Backend.parse(frame)).message());
      default -> {}
    }
  }

  @Override
  public void violated(String why) {
    lose(why);
  }

  @Override
  public void closed() {
    if (!complete) {
      lose("the server closed the replication connection");
    }
  }

  private void command(String text) {
    wire.forward(new Sql(text, false).query());
  }

  private void take(ByteReader in) {
    int type = in.int8();
    long position = in.int64();
    in.int64();
    if (type == 'k') {
      boolean urgent = in.bool();
      reach(position);
      if (urgent && !complete) {
        confirm();
      }
    } else if (type == 'w' && !complete) {
      long sent = in.int64();
      takeLine(position, startsWith(in, Part.COMMIT) ? times.correct(in, sent) : in);
    }
  }

  /** What {@code pg_logical_emit_message} wrote is passed over. */
  private void takeLine(long position, ByteReader line) {
    if (startsWith(line, RowChange.PREFIX)) {
      suspectFinder.change(line);
      parts.add(position, line);
    } else if (startsWith(line, BEGIN)) {
      line.skip(BEGIN.length());
      xid = Integer.parseUnsignedInt(new String(line.raw(line.remaining()), US_ASCII));
      inTransaction = true;
      parts.begin(xid);
    } else if (startsWith(line, Part.COMMIT)) {
      suspectFinder.commit(xid, line);
      parts.commit(position, line, times.latest());
      inTransaction = false;
      reach(position);
    }
    if (!paused && parts.isBehind()) {
      paused = true;
      wire.pause();
      whenStored(
          parts.room(),
          _ -> {
            paused = false;
            wire.resume();
          });
    }
  }

  private void reach(long position) {
    if (position > reached) {
      reached = position;
    }
    if (reached >= goal && !inTransaction && !complete && !ended.isDone()) {
      complete = true;
      leave();
      parts.cutAt(reached);
      whenStored(parts.stored(), ended::complete);
    }
  }

  /** Has what has come so far stored under a bookmark. */
  void bookmark() {
    if (!complete && !ended.isDone()) {
      if (inTransaction) {
        parts.cutAtCommit();
      } else {
        parts.cutAt(reached);
      }
      parts.bookmark().ifPresent(it -> whenStored(it, stored -> bookmarked = stored.position()));
    }
  }

  private void tick() {
    if (!complete && !ended.isDone()) {
      bookmark();
      confirm();
      suspectFinder.report();
      env.schedule(TICK, this::tick);
    }
  }

  private <T> void whenStored(CompletableFuture<T> stored, Consumer<T> next) {
    stored.whenCompleteAsync(
        (value, error) -> {
          if (error == null) {
            next.accept(value);
          } else {
            lose("the recorders did not take them: " + Failure.describe(error));
          }
        },
        env);
  }

  /** Lets the slot, and so its spare, move up to a bookmark that is a {@link SettledPosition}. */
  void release(long position) {
    if (position > released && !complete && !ended.isDone()) {
      released = position;
      report(position, position);
      confirm();
    }
  }

  /**
   * A server that shuts down waits until all is flushed, or else written if the last report names
   * nothing as flushed. So it does not wait for the recorders. Such a report confirms no commit.
   */
  private void confirm() {
    report(reached, 0);
  }

  private void report(long written, long flushed) {
    byte[] status =
        new ByteWriter()
            .int8('r')
            .int64(written)
            .int64(flushed)
            .int64(flushed)
            .int64(0)
            .bool(false)
            .toArray();
    wire.send('d', status, 0, status.length);
  }

  private void leave() {
    wire.send(Frontend.Signal.TERMINATE);
    wire.close();
  }

  private static boolean startsWith(ByteReader line, String prefix) {
    int from = line.position();
    byte[] wanted = prefix.getBytes(US_ASCII);
    return line.remaining() >= wanted.length
        && Arrays.equals(line.array(), from, from + wanted.length, wanted, 0, wanted.length);
  }
}
