package reprise.postgres.proxy;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.capture.StreamWriter;
import reprise.gateway.FrontDoor;
import reprise.gateway.Incarnation;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Dialer;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/** A gateway in front of PostgreSQL: its sessions, and its part in starting and ending captures. */
public final class Proxy implements FrontDoor.Service {
  private static final Logger LOG = LoggerFactory.getLogger(Proxy.class);
  private static final Duration POLL = Duration.ofMillis(1);
  private static final Duration ASK_IF_STOPPED = Duration.ofSeconds(2);

  /** The end of a hold is kept for the snapshot, and for telling every gateway to record. */
  private static final Duration DRAIN_LIMIT = Control.HOLD_LIMIT.multipliedBy(3).dividedBy(4);

  private final Env env;
  private final ServerUrl url;
  private final Dialer dialer;
  private final Incarnation incarnation;
  private final Vault vault;
  private final Supplier<CompletableFuture<String>> database;
  private final Set<Session> sessions = new LinkedHashSet<>();
  private @Nullable Hold hold;
  private @Nullable Recording recording;
  private @Nullable Recording stopped;
  private boolean retired;

  private record Hold(String folder, Env.Timer end) {}

  /** {@code database} tells where a client goes who asks for the URL's database. */
  public Proxy(
      Env env,
      ServerUrl url,
      Incarnation incarnation,
      Vault vault,
      Supplier<CompletableFuture<String>> database) {
    this.env = env;
    this.url = url;
    this.incarnation = incarnation;
    this.vault = vault;
    this.database = database;
    dialer = new Dialer(env, url);
  }

  /** Lets captures be started here. */
  public void answer(RpcServer control) {
    env.metrics().gauge("gateway_recording", "1 during a capture", () -> recording == null ? 0 : 1);
    control
        .on(Control.HOLD, this::hold)
        .answer(Control.RECORD, this::record)
        .on(Control.STOP, folder -> stop(folder).thenApply(_ -> incarnation.name()))
        .answer(Control.ABANDON, this::abandon);
  }

  @Override
  public void admit(FrontDoor.Client client) {
    var silent = new Silent();
    client.wire().handTo(silent);
    client.wire().pause();
    var parameters = new LinkedHashMap<>(client.parameters());
    String asked = parameters.getOrDefault("database", parameters.getOrDefault("user", ""));
    boolean ours = asked.equals(url.database());
    (ours ? database.get() : CompletableFuture.completedFuture(asked))
        .thenCompose(
            name -> {
              parameters.put("database", name);
              return dialer.dial();
            })
        .whenComplete(
            (server, error) -> {
              if (error == null && !silent.gone.isDone()) {
                var session = new Session(this, client, server, ours ? login(parameters) : null);
                sessions.add(session);
                session.start(new Startup.Hello(client.hello().version(), parameters));
                return;
              }
              if (error == null) {
                server.close();
              } else {
                String why = "the gateway cannot reach PostgreSQL: " + Failure.describe(error);
                client.wire().send(Backend.Report.fatal("08006", why));
              }
              client.wire().close();
              client.ended().run();
            });
  }

  /** Clients know the server's own keys, so any gateway can pass a cancel on. */
  @Override
  public CompletableFuture<Done> cancel(Startup.Cancel request) {
    return dialer
        .dial()
        .thenCompose(
            server -> {
              var end = new Silent();
              server.handTo(end);
              server.send(request);
              return end.gone;
            })
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("could not pass a cancel on: {}", Failure.describe(error));
              }
            });
  }

  @Override
  public CompletableFuture<Done> retire() {
    retired = true;
    return recording == null ? Futures.done() : stop(recording.folder);
  }

  @Nullable Recording recording() {
    return recording;
  }

  boolean isHolding() {
    return hold != null;
  }

  void ended(Session session) {
    sessions.remove(session);
  }

  private @Nullable SessionState login(Map<String, String> parameters) {
    if (!parameters.getOrDefault("replication", "off").matches("(?i)off|false|no|0")) {
      return null;
    }
    var startup = new TreeMap<>(parameters);
    String user = Objects.requireNonNullElse(startup.remove("user"), "");
    startup.keySet().removeIf(name -> name.matches("database|replication|_pq_\\..*"));
    return new SessionState(
        user.equals(url.user()) ? "" : user, startup, Map.of(), List.of(), false);
  }

  private CompletableFuture<String> hold(String folder) {
    if (recording != null) {
      throw Failure.badInput("another capture is recording: stop it first");
    }
    if (hold != null) {
      hold.end.cancel();
    }
    var mine = new Hold(folder, env.schedule(Control.HOLD_LIMIT, this::release));
    hold = mine;
    long deadline = env.nanoTime() + DRAIN_LIMIT.toNanos();
    return Futures.repeat(
            () -> {
              Optional<Session> busy = sessions.stream().filter(Session::isBusy).findFirst();
              if (busy.isEmpty()) {
                return CompletableFuture.completedFuture(false);
              }
              if (env.nanoTime() - deadline >= 0) {
                if (mine.equals(hold)) {
                  release();
                }
                throw Failure.failed(busy.get() + " " + Control.BLOCKED);
              }
              return Futures.sleep(env, POLL).thenApply(_ -> true);
            })
        .thenApply(_ -> incarnation.name());
  }

  private Done record(Control.Start start) {
    if (hold == null || !hold.folder.equals(start.folder())) {
      throw Failure.failed("the snapshot took longer than a gateway may hold its clients back");
    }
    LOG.info("recording into {}", start.folder());
    String folder = Control.rawFolder(start.folder());
    recording = new Recording(env, start, new StreamWriter(env, vault, folder, incarnation.name()));
    watchForMissedStop(recording);
    release();
    if (retired) {
      retire();
    }
    return Done.DONE;
  }

  /** A gateway that was away at the stop would otherwise record for ever, and refuse any start. */
  private void watchForMissedStop(Recording mine) {
    env.schedule(
        ASK_IF_STOPPED,
        () -> {
          if (mine.equals(recording)) {
            new Captures(env, vault)
                .isRecording(mine.folder)
                .whenComplete(
                    (goesOn, error) -> {
                      if (error == null && !goesOn) {
                        abandon(mine.folder);
                      }
                      watchForMissedStop(mine);
                    });
          }
        });
  }

  private CompletableFuture<Done> stop(String folder) {
    if (recording != null && recording.folder.equals(folder)) {
      LOG.info("sealing {}", folder);
      stopped = recording;
      recording = null;
      advanceAll();
    }
    return stopped != null && stopped.folder.equals(folder) ? stopped.seal() : Futures.done();
  }

  private Done abandon(String folder) {
    if (hold != null && hold.folder.equals(folder)) {
      release();
    }
    if (recording != null && recording.folder.equals(folder)) {
      LOG.info("abandoning {}", folder);
      recording.discard();
      recording = null;
      advanceAll();
    }
    return Done.DONE;
  }

  private void release() {
    if (hold != null) {
      hold.end.cancel();
      hold = null;
      advanceAll();
    }
  }

  private void advanceAll() {
    List.copyOf(sessions).forEach(Session::advance);
  }

  /** Watches a wire on which no message is due. */
  private static final class Silent implements Wire.Handler {
    final CompletableFuture<Done> gone = new CompletableFuture<>();

    @Override
    public void message(Frame frame) {}

    @Override
    public void violated(String why) {}

    @Override
    public void closed() {
      gone.complete(Done.DONE);
    }
  }
}
