package reprise.postgres.connection;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.runtime.Env;

/** Asks a server whether it takes connections, as {@code pg_isready} does. */
public final class Ping implements Wire.Handler {
  private static final String CANNOT_CONNECT_NOW = "57P03";
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final CompletableFuture<Boolean> rejected = new CompletableFuture<>();
  private final Wire wire;

  private Ping(Wire wire) {
    this.wire = wire;
  }

  /** Whether a session's server says that it takes none. Call it on the loop. It never fails. */
  public static CompletableFuture<Boolean> isRejected(Env env, ServerUrl url, Wire session) {
    return new Dialer(env, url)
        .dialBeside(session)
        .thenCompose(
            wire -> {
              var ping = new Ping(wire);
              wire.handTo(ping);
              wire.send(
                  new Startup.Hello(
                      Startup.VERSION_3,
                      Map.of(
                          "user",
                          url.user(),
                          "database",
                          url.database(),
                          "application_name",
                          ServerUrl.APPLICATION)));
              env.schedule(PATIENCE, wire::close);
              return ping.rejected;
            })
        .exceptionally(_ -> false);
  }

  @Override
  public void message(Frame frame) {
    switch (Backend.parse(frame)) {
      case Backend.Report report when report.error() ->
          rejected.complete(report.sqlState().equals(CANNOT_CONNECT_NOW));
      case Backend.Authentication request when request.code() != Backend.Authentication.OK ->
          wire.close();
      case Backend.Ready _ -> wire.send(Frontend.Signal.TERMINATE);
      default -> {}
    }
  }

  @Override
  public void violated(String why) {}

  @Override
  public void closed() {
    rejected.complete(false);
  }
}
