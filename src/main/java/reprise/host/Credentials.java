package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.concurrent.Callable;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Node;

/** What a process proves itself with: the cluster's secret, and beyond loopback, certificates. */
public final class Credentials {
  private static final String HMAC = "HmacSHA256";
  private static final String CLUSTER_TLS = "TLSv1.3";

  private final SecretKeySpec secret;
  private final @Nullable SslContext clusterClient;
  private final @Nullable SslContext clusterServer;
  private final @Nullable SslContext sql;

  /**
   * Loads the certificates that the process needs, and fails if one is missing.
   *
   * @param self null for a command
   */
  public Credentials(String secret, Cluster cluster, @Nullable Node self) {
    this.secret = new SecretKeySpec(secret.getBytes(UTF_8), HMAC);
    var certificates = new Certificates(cluster.folder());
    boolean spread = cluster.nodes().stream().anyMatch(node -> !node.control().isLoopback());
    clusterClient = spread ? client(certificates.certificate(Certificates.AUTHORITY)) : null;
    clusterServer =
        self == null || self.control().isLoopback() ? null : server(certificates, self.host());
    sql = self != null && self.role() == Node.Role.GATEWAY ? forSql(certificates, self) : null;
  }

  byte[] sign(byte[] message) {
    try {
      var mac = Mac.getInstance(HMAC);
      mac.init(secret);
      return mac.doFinal(message);
    } catch (GeneralSecurityException error) {
      throw new IllegalStateException(error);
    }
  }

  SSLEngine clusterClientTls(Address peer) {
    return Objects.requireNonNull(clusterClient)
        .newEngine(ByteBufAllocator.DEFAULT, peer.host(), peer.port());
  }

  SSLEngine clusterServerTls() {
    return Objects.requireNonNull(clusterServer).newEngine(ByteBufAllocator.DEFAULT);
  }

  @Nullable SSLEngine sqlTls() {
    return sql == null ? null : sql.newEngine(ByteBufAllocator.DEFAULT);
  }

  private static @Nullable SslContext forSql(Certificates certificates, Node gateway) {
    String name =
        Files.exists(certificates.certificate(Certificates.SQL))
            ? Certificates.SQL
            : gateway.host();
    return Files.exists(certificates.certificate(name)) ? server(certificates, name) : null;
  }

  private static SslContext client(Path authority) {
    return load(
        authority,
        () ->
            SslContextBuilder.forClient()
                .trustManager(authority.toFile())
                .endpointIdentificationAlgorithm("HTTPS")
                .protocols(CLUSTER_TLS)
                .build());
  }

  private static SslContext server(Certificates certificates, String name) {
    Path certificate = certificates.certificate(name);
    return load(
        certificate,
        () -> {
          Path key = certificates.key(name);
          SslContext server =
              SslContextBuilder.forServer(certificate.toFile(), key.toFile()).build();
          if (!canProveItself(server)) {
            throw new SSLException(key + " is not its key");
          }
          return server;
        });
  }

  /** A handshake in memory, which works for every kind of key. */
  private static boolean canProveItself(SslContext context) throws SSLException {
    var asker =
        SslContextBuilder.forClient()
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(context.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(asker);
    try {
      boolean moved = true;
      while (moved) {
        moved = pass(client, server) || pass(server, client);
      }
      return asker.handshakeFuture().isSuccess();
    } catch (DecoderException badSignature) {
      return false;
    }
  }

  private static boolean pass(EmbeddedChannel from, EmbeddedChannel to) {
    Object bytes = from.readOutbound();
    if (bytes != null) {
      to.writeInbound(bytes);
    }
    return bytes != null;
  }

  private static SslContext load(Path file, Callable<SslContext> build) {
    if (!Files.exists(file)) {
      throw Failure.badInput(
          file + " is missing, and traffic beyond loopback needs TLS: `reprise certs` makes it");
    }
    try {
      return build.call();
    } catch (Exception error) {
      throw Failure.badInput("cannot use " + file + ": " + error.getMessage());
    }
  }
}
