package reprise.postgres.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import reprise.gateway.FrontDoor;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;

/** One client and its own server connection. Messages pass as they are, unless a tap records. */
final class Session {
  private static final int MAX_WAITING_BYTES = 64 << 10;

  /** More than the sockets hold, so that a server would have noticed its client's end by then. */
  private static final int MAX_UNREAD_BYTES = 16 << 20;

  /** PostgreSQL's limit on a Kerberos ticket or an OAuth token. */
  private static final int MAX_CREDENTIAL_BYTES = 65_535;

  private static final String WITH_BINDING = "SCRAM-SHA-256-PLUS\0";
  private static final String BINDING_HINT =
      "This is a Reprise gateway, and SCRAM's channel binding fails if its certificate is not the"
          + " server's. Connect with channel_binding=disable (JDBC: channelBinding=disable), or"
          + " give the gateway the server's certificate and key as certs/sql_port.crt and"
          + " sql_port.key.";
  private static final Frame TERMINATE = Piece.frameOf(Frontend.Signal.TERMINATE);

  private final Worker worker;
  private final FrontDoor.Client client;
  private final Wire server;
  private final Pipe pipe;
  private final Pipe.Listener toClient;
  private final SessionMemory memory = new SessionMemory();
  private final ReportedSettings reported = new ReportedSettings();
  private final ArrayDeque<Frame> waiting = new ArrayDeque<>();
  private final @Nullable SessionState login;
  private @Nullable Tap tap;
  private int waitingBytes;
  private long unreadBytes;
  private long busySince;
  private int process;
  private boolean bindsChannel;
  private boolean challenged;
  private boolean started;
  private boolean used;
  private boolean clientGone;

  /** {@code login} is null for a session that is never recorded, as one on another database. */
  Session(Worker worker, FrontDoor.Client client, Wire server, @Nullable SessionState login) {
    this.worker = worker;
    this.client = client;
    this.server = server;
    this.login = login;
    toClient = client.wire()::forward;
    pipe =
        new Pipe(
            server,
            frame -> {
              if (tap == null || !tap.claims(frame)) {
                toClient.reply(frame);
              }
            });
  }

  void start(Startup.Hello hello) {
    client.wire().handTo(new FromClient());
    server.handTo(new FromServer());
    server.send(hello);
    client.wire().limit(MAX_CREDENTIAL_BYTES);
    client.wire().resume();
  }

  /** Whether it keeps a capture from starting. */
  boolean isBusy() {
    return login != null && !pipe.isIdle();
  }

  /** When its open transaction began, in the loop's nanoseconds. */
  long busySince() {
    return busySince;
  }

  /** Passes on what may go now. */
  void advance() {
    try {
      while (admits(waiting.isEmpty() ? 0 : waiting.getFirst().type())) {
        waitingBytes -= waiting.getFirst().length();
        send(waiting.removeFirst());
      }
    } catch (Failure malformed) {
      refuse(Failure.describe(malformed));
    }
    if (waitingBytes > MAX_WAITING_BYTES || !server.writable()) {
      client.wire().pause();
    } else {
      client.wire().resume();
    }
  }

  @Override
  public String toString() {
    return "the session of user %s with server process %d (%s)"
        .formatted(
            client.parameters().get("user"),
            process,
            client.parameters().getOrDefault("application_name", "no application name"));
  }

  /** Whether a message of this type may go to the server now. 0 stands for none. */
  private boolean admits(char type) {
    if (tap != null) {
      boolean ready = tap.isReadyFor(type);
      if (tap.recording == worker.recording() || !tap.isQuiet()) {
        return ready && type != 0;
      }
      dropTap();
    }
    if (!started) {
      // Requests that are sent ahead wait for the login's end, so that nothing runs unseen.
      return type == 'p' || type == 'X';
    }
    if (login == null || type == 0 || type == 'X') {
      return type != 0;
    }
    Recording recording = worker.recording();
    if (recording != null) {
      tap = new Tap(recording, pipe, client.wire(), client.session(), memory, reported);
      busySince = worker.env.nanoTime();
      Greeting.record(tap, memory, login, used);
      return tap.isReadyFor(type);
    }
    return !worker.isHolding()
        || pipe.isCopyingIn()
        || "dcf".indexOf(type) >= 0
        || !(pipe.isIdle() || pipe.awaitsReady());
  }

  private void send(Frame frame) {
    if (!started || login == null) {
      bindsChannel |= !started && isChannelBinding(frame);
      server.forward(frame);
      return;
    }
    used = true;
    if (pipe.isIdle()) {
      busySince = worker.env.nanoTime();
    }
    if (tap != null) {
      tap.take(frame);
      return;
    }
    pipe.send(frame, memory.listener(frame, toClient));
  }

  private static boolean isChannelBinding(Frame credential) {
    return new String(
            credential.bytes(), credential.bodyOffset(), credential.bodyLength(), US_ASCII)
        .startsWith(WITH_BINDING);
  }

  /**
   * The client and the server authenticate each other through the proxy. Channel binding is offered
   * only to a client that has a channel to bind.
   */
  private void handshake(Frame frame) {
    switch (Backend.parse(frame)) {
      case Backend.Authentication offer
          when offer.code() == Backend.Authentication.SASL && !client.encrypted() -> {
        challenged = true;
        String plain = new String(offer.data(), US_ASCII).replace(WITH_BINDING, "");
        client.wire().send(new Backend.Authentication(offer.code(), plain.getBytes(US_ASCII)));
        return;
      }
      case Backend.Authentication request when request.code() != Backend.Authentication.OK ->
          challenged = true;
      case Backend.Authentication _ when !challenged && !client.wire().isLoopback() -> {
        // The server trusts the gateway's address, which says nothing of this client.
        client
            .wire()
            .send(
                Backend.Report.fatal(
                    "28000",
                    "the server asked for no password, which a gateway needs of clients on other"
                        + " machines: change trust in pg_hba.conf"));
        client.wire().close();
        server.close();
        return;
      }
      case Backend.Authentication _ -> bindsChannel = false;
      case Backend.Report error when bindsChannel && error.sqlState().matches("28000|08P01") -> {
        var fields = new LinkedHashMap<>(error.fields());
        fields.put('H', BINDING_HINT);
        client.wire().send(new Backend.Report(error.error(), fields));
        return;
      }
      case Backend.KeyData key -> process = key.process();
      case Backend.Ready _ -> {
        started = true;
        client.wire().limit(Wire.MAX_MESSAGE_BYTES);
      }
      default -> {}
    }
    client.wire().forward(frame);
  }

  private void dropTap() {
    if (tap != null) {
      tap.leave();
      tap = null;
    }
  }

  private void enqueue(Frame frame) {
    waiting.addLast(frame.copy());
    waitingBytes += frame.length();
  }

  private void refuse(String why) {
    client.wire().send(Backend.Report.fatal("08P01", why));
    waiting.clear();
    server.close();
  }

  private final class FromClient implements Wire.Handler {
    @Override
    public void message(Frame frame) {
      if (waiting.isEmpty() && admits(frame.type())) {
        send(frame);
      } else {
        enqueue(frame);
      }
      advance();
    }

    @Override
    public void violated(String why) {
      client.wire().send(Backend.Report.fatal("08P01", why));
    }

    @Override
    public void drained() {
      server.resume();
    }

    @Override
    public boolean wantsRest() {
      return true;
    }

    /** What the client had sent still runs, as it would without the proxy. */
    @Override
    public void closed() {
      clientGone = true;
      // In a COPY, PostgreSQL 13 takes the first for an error and goes on.
      enqueue(TERMINATE);
      enqueue(TERMINATE);
      advance();
      server.resume();
    }
  }

  private final class FromServer implements Wire.Handler {
    @Override
    public void message(Frame frame) {
      reported.observe(frame);
      if (started) {
        if (frame.type() == 'E' && ((Backend.Report) Backend.parse(frame)).isFatal()) {
          // It may answer a request whose replies the client does not get.
          client.wire().forward(frame);
          client.wire().close();
        }
        pipe.received(frame);
        if (frame.type() == 'Z' && pipe.status() == 'I' && isBusy()) {
          // The next transaction was sent ahead.
          busySince = worker.env.nanoTime();
        }
      } else {
        handshake(frame);
      }
      if (frame.type() != 'D') {
        advance();
      }
      if (clientGone) {
        unreadBytes += frame.length();
        if (unreadBytes > MAX_UNREAD_BYTES) {
          server.close();
        }
      } else if (!client.wire().writable()) {
        server.pause();
      }
    }

    @Override
    public boolean wantsRest() {
      return true;
    }

    @Override
    public void violated(String why) {
      client.wire().send(Backend.Report.fatal("08P01", "from the server: " + why));
    }

    @Override
    public void drained() {
      advance();
    }

    @Override
    public void closed() {
      dropTap();
      started = false;
      waiting.clear();
      client.wire().close();
      worker.ended(Session.this);
      client.ended().run();
    }
  }
}
