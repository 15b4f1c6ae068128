package reprise.postgres.rows;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Wire;
import reprise.postgres.server.Login;
import reprise.postgres.text.Sql;
import reprise.runtime.Env;

/**
 * Makes a temporary slot on a replication connection, and cuts its stream into {@link Part}s. The
 * server gives each commit once and in order, and the slot ends with the connection. So the parts
 * have no hole, and nothing is gained by making the server wait for them to be stored.
 */
final class Subscription implements Wire.Handler {
  private static final String BEGIN = "BEGIN ";
  private static final Duration TICK = Duration.ofSeconds(1);
  private static final int MAX_UNSTORED = 16;

  /** Completes once every later commit will be in the stream. */
  final CompletableFuture<Done> streaming = new CompletableFuture<>();

  /** Completes with the number of parts once all are stored, or fails if the stream is lost. */
  final CompletableFuture<Integer> ended = new CompletableFuture<>();

  /** The server's process. */
  final int sender;

  private final Env env;
  private final Wire wire;
  private final String slot;
  private final Lookout lookout;
  private final BiFunction<Integer, byte[], CompletableFuture<Done>> store;
  private final CommitTimes times = new CommitTimes();
  private Part part = new Part();
  private int parts;
  private int unstored;
  private int xid;
  private boolean inTransaction;
  private boolean complete;

  /** Every commit before this position of the log has come. */
  private long reached;

  private long goal = Long.MAX_VALUE;

  /** {@code store} takes a part's number and bytes, and may complete on any thread. */
  Subscription(
      Env env,
      Login.Opened connection,
      String slot,
      Lookout lookout,
      BiFunction<Integer, byte[], CompletableFuture<Done>> store) {
    this.lookout = lookout;
    this.env = env;
    wire = connection.wire();
    sender = connection.process();
    this.slot = slot;
    this.store = store;
    wire.handTo(this);
    command("CREATE_REPLICATION_SLOT %s TEMPORARY LOGICAL test_decoding NOEXPORT_SNAPSHOT");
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
              "START_REPLICATION SLOT %s LOGICAL 0/0"
                  + " (\"include-timestamp\" 'on', \"skip-empty-xacts\" 'on')");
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
    wire.forward(new Sql(text.formatted(slot), false).query());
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
    } else if (type == 'w') {
      long sent = in.int64();
      takeLine(position, startsWith(in, Part.COMMIT) ? times.correct(in, sent) : in);
    }
  }

  /** What {@code pg_logical_emit_message} wrote is passed over. */
  private void takeLine(long position, ByteReader line) {
    if (startsWith(line, RowChange.PREFIX)) {
      lookout.change(line);
      part.add(position, line);
    } else if (startsWith(line, BEGIN)) {
      line.skip(BEGIN.length());
      xid = Integer.parseUnsignedInt(new String(line.raw(line.remaining()), US_ASCII));
      inTransaction = true;
      part.begin(xid);
    } else if (startsWith(line, Part.COMMIT)) {
      lookout.commit(xid, line);
      part.add(position, line);
      part.end();
      inTransaction = false;
      reach(position);
    }
    if (part.isFull()) {
      cut();
    }
  }

  private void reach(long position) {
    reached = Math.max(reached, position);
    if (reached >= goal && !inTransaction && !complete) {
      complete = true;
      cut();
      leave();
      endIfStored();
    }
  }

  private void tick() {
    if (!complete && !ended.isDone()) {
      cut();
      confirm();
      lookout.report();
      env.schedule(TICK, this::tick);
    }
  }

  private void confirm() {
    byte[] status =
        new ByteWriter()
            .int8('r')
            .int64(reached)
            .int64(reached)
            .int64(reached)
            .int64(0)
            .bool(false)
            .toArray();
    wire.send('d', status, 0, status.length);
  }

  private void cut() {
    if (part.isEmpty()) {
      return;
    }
    Part full = part;
    part = new Part();
    if (inTransaction) {
      full.end();
      part.begin(xid);
    }
    if (++unstored == MAX_UNSTORED) {
      wire.pause();
    }
    store.apply(parts++, full.pack()).whenCompleteAsync((_, error) -> stored(error), env);
  }

  private void stored(@Nullable Throwable error) {
    if (error != null) {
      lose("the recorders did not take them: " + Failure.describe(error));
    } else if (--unstored < MAX_UNSTORED) {
      endIfStored();
      wire.resume();
    }
  }

  private void endIfStored() {
    if (complete && unstored == 0) {
      ended.complete(parts);
    }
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
