package reprise.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import reprise.model.ByteWriter;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.pgwire.WireClient;
import reprise.postgres.connection.Pipe;
import reprise.runtime.Env;

/**
 * Sends messages and writes down the replies. By its seed it sends in bursts, or waits wherever the
 * server owes it an answer, which shows a reply that is held back.
 */
final class Talker implements Wire.Handler {
  private static final Duration PATIENCE = Duration.ofSeconds(Integer.getInteger("patience", 60));

  /** A COMMIT that fails in an implicit block may not warn first that no block is open. */
  private static final String BEFORE_AN_ERROR = "N.*no transaction in progress.*";

  private final Env env;
  private final Pipe pipe;
  private final Random random;
  private final boolean waits;
  private final ArrayDeque<Frame> unsent;
  private final List<String> lines = new ArrayList<>();
  private final CompletableFuture<List<String>> heard = new CompletableFuture<>();

  /** Notifications and changed settings may come at any time, so only their sum counts. */
  private final TreeMap<String, String> untimed = new TreeMap<>();

  private boolean waiting;

  private Talker(Env env, Wire wire, List<Frame> messages, long seed) {
    this.env = env;
    pipe = new Pipe(wire, Pipe.UNHEARD);
    random = new Random(seed);
    waits = seed % 3 == 0;
    unsent = new ArrayDeque<>(messages);
    unsent.addAll(Conversation.ENDING);
  }

  /** Call it on the loop, with a client that has logged in. */
  static CompletableFuture<List<String>> talk(
      Env env, WireClient client, List<Frame> messages, long seed) {
    Wire wire = client.wire;
    var talker = new Talker(env, wire, messages, seed);
    client
        .greeting()
        .all(Backend.ParameterStatus.class)
        .forEach(it -> talker.untimed.put(it.name(), it.value()));
    wire.handTo(talker);
    Env.Timer limit =
        env.schedule(
            PATIENCE,
            () -> {
              talker.lines.add("no more replies");
              wire.close();
            });
    talker.proceed();
    return talker.heard.whenComplete((_, _) -> limit.cancel());
  }

  static String show(List<Frame> messages) {
    var text = new StringBuilder();
    for (Frame frame : messages) {
      text.append('\n').append(frame.type()).append(' ');
      text.append(
          new String(frame.bytes(), frame.bodyOffset(), frame.bodyLength(), UTF_8)
              .replace('\0', '|')
              .replaceAll("\\p{Cntrl}", "^"));
    }
    return text.toString();
  }

  /** Leaves out process IDs, OIDs and where in the server's source a message is from. */
  static String describe(Backend message) {
    return switch (message) {
      case Backend.RowDescription row ->
          row.columns().stream()
              .map(c -> c.name() + ":" + c.type() + ":" + c.format())
              .toList()
              .toString();
      case Backend.Other other -> "" + other.type();
      default -> {
        var out = new ByteWriter();
        message.writeBody(out);
        yield message.type()
            + new String(out.toArray(), UTF_8)
                .replace('\0', '|')
                .replaceAll("\\|L\\d+|\\|R\\w*(Savepoint|TransactionBlock)|(?<=pg_temp)_\\d+", "");
      }
    };
  }

  @Override
  public void message(Frame frame) {
    Backend reply = Backend.parse(frame);
    if (reply instanceof Backend.ParameterStatus setting) {
      untimed.put(setting.name(), setting.value());
    } else if (reply.type() == 'A') {
      untimed.put("notified", "yes");
    } else {
      if (reply.type() == 'E' && !lines.isEmpty() && lines.getLast().matches(BEFORE_AN_ERROR)) {
        lines.removeLast();
      }
      lines.add(describe(reply));
    }
    pipe.received(frame);
    if (waiting && !isOwed()) {
      proceed();
    }
  }

  @Override
  public void violated(String why) {
    lines.add(why);
  }

  @Override
  public void closed() {
    lines.add(untimed.toString());
    heard.complete(lines);
  }

  private void proceed() {
    waiting = false;
    while (!unsent.isEmpty()) {
      Frame next = unsent.remove();
      pipe.send(next, Pipe.UNHEARD);
      if (waits && "QFSH".indexOf(next.type()) >= 0 && isOwed()) {
        waiting = true;
        return;
      }
      if (!waits && random.nextInt(7) == 0) {
        env.schedule(Duration.ofNanos(200_000), this::proceed);
        return;
      }
    }
  }

  private boolean isOwed() {
    return !pipe.isAnswered() && !pipe.isCopyingIn();
  }
}
