package reprise.gateway;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Link;
import reprise.runtime.Method;
import reprise.runtime.Network;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.RpcServer;

/**
 * A gateway's SQL port: takes each connection as far as its start-up packet, and counts sessions.
 */
public final class FrontDoor {
  public static final int MAX_SESSIONS = 20_000;

  /** Whether stopping the gateway now would leave a capture with a gap. */
  public static final Method<Done, Boolean> RECORDING =
      Method.ofAnyBuild("gateway.recording", Codec.json(Boolean.class));

  private static final Logger LOG = LoggerFactory.getLogger(FrontDoor.class);
  private static final String TLS_PROTOCOL = "postgresql";
  private static final String SESSIONS = "sessions: ";
  private static final int OWN_FILES = 128;
  private static final Duration STARTUP_PATIENCE = Duration.ofSeconds(60);

  /** A back end's side of the door. */
  public interface Service {
    /** Takes a client over: it must {@link Wire#handTo} its own handler before it returns. */
    void admit(Client client);

    /** The client waits for this, so that its cancel cannot hit its next statement. */
    CompletableFuture<Done> cancel(Startup.Cancel request);

    /**
     * Seals what is being recorded, once a drain has ended the last session. It may be repeated.
     */
    CompletableFuture<Done> retire();

    /** Whether it has a stream that is not sealed yet. */
    boolean isRecording();
  }

  /**
   * A client that has sent its start-up packet and is not yet authenticated.
   *
   * @param wire limited to small messages until the service raises {@link Wire#limit}
   * @param session its ID in a capture, once a {@link Seat} has marked it
   * @param ended to be run once, after the session's last request has been recorded
   */
  public record Client(
      Wire wire, Startup.Hello hello, boolean encrypted, long session, Runnable ended) {
    public Map<String, String> parameters() {
      return hello.parameters();
    }
  }

  private final Env env;
  private final Service service;
  private final int maxSessions;
  private int sessions;
  private int arriving;
  private long admitted;
  private long turnedAway;
  private boolean draining;
  private @Nullable CompletableFuture<Done> retired;

  public FrontDoor(Env env, Service service, int maxSessions) {
    this.env = env;
    this.service = service;
    this.maxSessions = maxSessions;
  }

  /** The most sessions that leave the gateway enough open files to reach the other nodes. */
  public static int sessionLimit(Env env, int socketsEach) {
    long files = env.network().socketLimit();
    int limit = Math.clamp((files - files / 8 - OWN_FILES) / socketsEach, 1, MAX_SESSIONS);
    if (limit < MAX_SESSIONS) {
      LOG.warn("the limit of {} open files (ulimit -Hn) allows only {} sessions", files, limit);
    }
    return limit;
  }

  /** The count in a gateway's {@link NodeStatus#DETAIL}, which those of every release give. */
  public static int sessionsIn(String detail) {
    return Integer.parseInt(detail.substring(detail.indexOf(SESSIONS) + SESSIONS.length()));
  }

  /** Listens on the node's SQL port, and answers {@link Drain#METHOD} and {@link #RECORDING}. */
  public CompletableFuture<Done> open(Node node, RpcServer control) {
    env.metrics().gauge("gateway_sessions", "Open client sessions", () -> sessions);
    env.metrics().counter("gateway_sessions_admitted", "Client sessions so far", () -> admitted);
    env.metrics().counter("gateway_clients_refused", "Clients turned away", () -> turnedAway);
    control.on(Drain.METHOD, _ -> drain());
    control.answer(RECORDING, _ -> service.isRecording());
    control.answer(
        NodeStatus.DETAIL, _ -> (draining ? Drain.DETAIL + ", " : "") + SESSIONS + sessions);
    return env.network().listen(node.data(), Network.Trust.FOREIGN, this::accept);
  }

  void accept(Link link) {
    if (arriving >= MAX_SESSIONS) {
      turnedAway++;
      link.close();
    } else {
      new Arrival(link).start();
    }
  }

  private CompletableFuture<Drain> drain() {
    if (!draining) {
      LOG.info("draining, with {} sessions open", sessions);
      draining = true;
    }
    CompletableFuture<Done> sealed = retireIfIdle();
    if (sealed == null || !sealed.isDone()) {
      return CompletableFuture.completedFuture(new Drain(sessions, false));
    }
    boolean finished = Futures.succeeded(sealed) && !service.isRecording();
    if (!finished) {
      retired = null;
    }
    return sealed.thenApply(_ -> new Drain(0, finished));
  }

  private @Nullable CompletableFuture<Done> retireIfIdle() {
    if (draining && sessions == 0 && retired == null) {
      retired = service.retire();
    }
    return retired;
  }

  private void sessionEnded() {
    sessions--;
    retireIfIdle();
  }

  /** A connection until its start-up packet. */
  private final class Arrival implements Wire.Handler {
    private final Wire wire;
    private final Env.Timer deadline;
    private boolean encrypted;

    Arrival(Link link) {
      wire = new Wire(link, this);
      deadline = env.schedule(STARTUP_PATIENCE, wire::close);
    }

    void start() {
      arriving++;
      wire.limit(Wire.MAX_STARTUP_BYTES);
      wire.expectStartup(this::received);
      wire.start();
    }

    private void received(Startup packet) {
      switch (packet) {
        case Startup.Encrypt _, Startup.DirectTls _ -> encrypt(packet);
        case Startup.Hello hello -> greet(hello);
        case Startup.Cancel request -> {
          wire.pause();
          service.cancel(request).whenComplete((_, _) -> wire.close());
        }
      }
    }

    private void encrypt(Startup request) {
      if (encrypted) {
        throw Failure.badInput("the connection is encrypted already");
      }
      SSLEngine engine = request == Startup.Encrypt.GSS ? null : env.network().serverTls();
      if (request instanceof Startup.Encrypt) {
        wire.sendRaw((engine == null ? "N" : "S").getBytes(US_ASCII));
      } else if (engine == null) {
        throw Failure.badInput("this gateway has no certificate for TLS");
      }
      if (engine != null) {
        engine.setHandshakeApplicationProtocolSelector(
            (_, offered) -> offered.contains(TLS_PROTOCOL) ? TLS_PROTOCOL : null);
        wire.startTls(engine);
        encrypted = true;
      }
      wire.expectStartup(this::received);
    }

    private void greet(Startup.Hello hello) {
      if (!encrypted && !wire.isLoopback()) {
        refuse("28000", "connections from other machines must use TLS: set sslmode=require");
      } else if (draining) {
        refuse("57P03", "this gateway is being retired: connect to another");
      } else if (sessions >= maxSessions) {
        refuse(
            "53300",
            "too many clients: the gateway allows "
                + maxSessions
                + (maxSessions < MAX_SESSIONS ? " with its limit of open files" : ""));
      } else {
        leave();
        sessions++;
        long session = Seat.unmarked(++admitted);
        service.admit(new Client(wire, hello, encrypted, session, FrontDoor.this::sessionEnded));
      }
    }

    private void refuse(String sqlState, String why) {
      turnedAway++;
      wire.send(Backend.Report.fatal(sqlState, why));
      wire.close();
    }

    private void leave() {
      arriving--;
      deadline.cancel();
    }

    @Override
    public void message(Frame frame) {
      throw Failure.badInput("expected a start-up packet");
    }

    @Override
    public void violated(String why) {
      refuse("08P01", why);
    }

    @Override
    public void closed() {
      leave();
    }
  }
}
