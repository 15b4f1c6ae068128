package reprise.postgres.connection;

import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.postgresql.ssl.NonValidatingFactory;
import reprise.model.Failure;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Link;
import reprise.runtime.Network;

/** Opens connections to a server on the loop, as far as the start-up packet. */
public final class Dialer {
  /** For the server's answer and the handshake together. */
  private static final Duration TLS_TIMEOUT = Duration.ofSeconds(10);

  private final Env env;
  private final ServerUrl url;
  private final @Nullable SSLContext tls;

  public Dialer(Env env, ServerUrl url) {
    this.env = env;
    this.url = url;
    tls = url.usesTls() ? context(url) : null;
  }

  /** The caller must {@link Wire#handTo} its own handler as soon as the future completes. */
  public CompletableFuture<Wire> dial() {
    Hosts hosts = url.hosts();
    return hosts == null
        ? dial(url.address(), url.address())
        : hosts.choose().whenCompleteAsync((_, _) -> {}, env).thenCompose(it -> dial(it, it));
  }

  /** Reaches the server of an open session, wherever the URL's name leads by now. */
  public CompletableFuture<Wire> dialBeside(Wire session) {
    Address named = url.hosts() == null ? url.address() : url.hosts().latest();
    return dial(session.peerAddress().orElse(named), named);
  }

  /** The server's certificate must fit {@code named}. */
  private CompletableFuture<Wire> dial(Address address, Address named) {
    return env.network()
        .connect(address, Network.Trust.FOREIGN)
        .thenCompose(link -> secure(link, named));
  }

  private CompletableFuture<Wire> secure(Link link, Address named) {
    var ready = new CompletableFuture<Wire>();
    var wire = new Wire(link, new Early(ready));
    wire.limit(Pipe.MAX_MESSAGE_BYTES);
    wire.start();
    if (tls == null) {
      ready.complete(wire);
      return ready;
    }
    Env.Timer deadline =
        env.schedule(
            TLS_TIMEOUT,
            () -> {
              ready.completeExceptionally(
                  Failure.unreachable(
                      "the server did not answer the request for TLS within %d s"
                          .formatted(TLS_TIMEOUT.toSeconds())));
              wire.close();
            });
    ready.whenComplete((_, _) -> deadline.cancel());
    SSLEngine engine = tls.createSSLEngine(named.host(), named.port());
    engine.setUseClientMode(true);
    if (url.sslMode().equals("verify-full")) {
      SSLParameters parameters = engine.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      engine.setSSLParameters(parameters);
    }
    wire.requestTls(
        agreed -> {
          if (!agreed) {
            throw Failure.failed("the server has no TLS" + ServerUrl.WITHOUT_TLS);
          }
          wire.startTls(engine)
              .whenComplete(
                  (_, error) -> {
                    if (error == null) {
                      ready.complete(wire);
                    } else {
                      ready.completeExceptionally(Failure.failed(ServerUrl.explain(error)));
                    }
                  });
        });
    return ready;
  }

  /** With {@code require}, as in libpq, traffic is encrypted and the server is not identified. */
  private static SSLContext context(ServerUrl url) {
    try {
      TrustManager trust =
          url.verifies()
              ? Roots.trusting(url.rootCertificate())
              : new NonValidatingFactory.NonValidatingTM();
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {trust}, null);
      return context;
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException(error);
    }
  }

  private record Early(CompletableFuture<Wire> ready) implements Wire.Handler {
    @Override
    public void message(Frame frame) {
      throw Failure.failed("the server spoke before it was asked");
    }

    @Override
    public void violated(String why) {
      ready.completeExceptionally(Failure.failed(why));
    }

    @Override
    public void closed() {
      ready.completeExceptionally(Failure.unreachable("the server closed the connection"));
    }
  }
}
