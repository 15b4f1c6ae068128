package reprise.host;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.host.TestHosts.on;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Link;
import reprise.runtime.Method;
import reprise.runtime.Network.Trust;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;

class NetworkTest {
  private static final Method<byte[], byte[]> ECHO = Method.of("echo", Codec.BYTES, Codec.BYTES);

  /** Reaches this machine alone, but is not one of the names that spare a link TLS. */
  private static final String OTHER_HOST = "127.0.0.2";

  @AutoClose private final TestHosts hosts = new TestHosts();
  @TempDir private Path folder;

  private static class Collector implements Link.Receiver {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final CompletableFuture<byte[]> all = new CompletableFuture<byte[]>().orTimeout(2, MINUTES);

    @Override
    public void received(byte[] input, int offset, int length) {
      bytes.write(input, offset, length);
    }

    @Override
    public void closed() {
      all.complete(bytes.toByteArray());
    }
  }

  private Node echoServer(String host, String secret) {
    Node node = hosts.node(host, 0);
    Env env = hosts.host(folder, secret, node).startLoop("server");
    on(env, () -> new RpcServer(env).answer(ECHO, bytes -> bytes).listen(node.control()));
    return node;
  }

  private static byte[] echo(Host client, Node server, byte[] bytes) {
    Env env = client.startLoop("client");
    return on(
        env, () -> new RpcClient(env, server.control()).call(ECHO, bytes, Duration.ofMinutes(1)));
  }

  private static byte[] randomBytes(int count) {
    var bytes = new byte[count];
    new Random(count).nextBytes(bytes);
    return bytes;
  }

  @Test
  void messagesOfAnySizeComeBack() {
    Node server = echoServer("127.0.0.1", "secret");
    for (int size : List.of(0, 1, 128 << 10, 20 << 20)) {
      byte[] sent = randomBytes(size);
      assertThat(echo(hosts.host(folder, "secret", server), server, sent)).isEqualTo(sent);
    }
  }

  @Test
  void aMessageOverTheLimitFailsAloneEvenWhileConnecting() {
    Node server = echoServer("127.0.0.1", "secret");
    Env env = hosts.host(folder, "secret", server).startLoop("client");
    var client = new RpcClient(env, server.control());
    Duration patience = Duration.ofSeconds(20);
    for (String state : List.of("connecting", "connected")) {
      List<CompletableFuture<byte[]>> calls =
          on(
              env,
              () ->
                  CompletableFuture.completedFuture(
                      List.of(
                          client.call(ECHO, new byte[256 << 20], patience),
                          client.call(ECHO, new byte[3], patience))));
      assertThatThrownBy(calls.getFirst()::join, state).hasMessageContaining("over the limit");
      assertThat(calls.getLast().join()).as(state).hasSize(3);
    }
  }

  @Test
  void aNodeThatPollsIsAuthenticatedAndAnsweredOnLoopback() {
    Node server = echoServer("127.0.0.1", "secret");
    Duration polling = Duration.ofMillis(1);
    byte[] sent = randomBytes(20 << 20);
    assertThat(echo(hosts.host(folder, "secret", server, polling), server, sent)).isEqualTo(sent);
    assertThatThrownBy(() -> echo(hosts.host(folder, "other", server, polling), server, sent))
        .hasMessageContaining("another cluster's secret");
  }

  @Test
  void anotherClustersSecretIsRefused() {
    Node server = echoServer("127.0.0.1", "secret");
    assertThatThrownBy(() -> echo(hosts.host(folder, "other", server), server, new byte[1]))
        .hasMessageContaining("another cluster's secret");
  }

  @Test
  void aClientOfAnotherProtocolIsDroppedAndTheNodeGoesOn() throws IOException {
    Node server = echoServer("127.0.0.1", "our-secret");
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), server.port())) {
      socket.getOutputStream().write("GET /metrics HTTP/1.1\r\n\r\n".getBytes(UTF_8));
      assertThat(new String(socket.getInputStream().readAllBytes(), ISO_8859_1))
          .doesNotContain("our-secret");
    }
    assertThat(echo(hosts.host(folder, "our-secret", server), server, new byte[3])).hasSize(3);
  }

  @Test
  void beyondLoopbackLinksNeedTheClustersOwnCertificates(@TempDir Path otherCluster) {
    assertThatThrownBy(() -> echoServer(OTHER_HOST, "secret"))
        .hasMessageContaining("reprise certs");
    Authority.issue(new Certificates(folder), List.of(OTHER_HOST));
    Node server = echoServer(OTHER_HOST, "secret");
    Authority.issue(new Certificates(folder), List.of(OTHER_HOST));
    byte[] sent = randomBytes(3 << 20);
    assertThat(echo(hosts.host(folder, "secret", server), server, sent)).isEqualTo(sent);

    Authority.issue(new Certificates(otherCluster), List.of(OTHER_HOST));
    assertThatThrownBy(() -> echo(hosts.host(otherCluster, "secret", server), server, sent))
        .hasMessageContaining("PKIX");
  }

  @Test
  void aForeignLinkCanTurnToTlsAfterAClearByte() {
    Authority.issue(new Certificates(folder), List.of(OTHER_HOST));
    Node node = hosts.node(OTHER_HOST, 0);
    Host host = hosts.host(folder, "secret", node);
    Env env = host.startLoop("both");
    var heard = new Collector();
    on(
        env,
        () ->
            env.network()
                .listen(
                    node.data(),
                    Trust.FOREIGN,
                    link -> {
                      link.send(new byte[] {'S'});
                      link.startTls(env.network().serverTls(), new byte[0]);
                      link.receive(heard);
                    }));
    Link link = on(env, () -> env.network().connect(node.data(), Trust.FOREIGN));
    SSLEngine engine = host.credentials.clusterClientTls(node.data());
    env.execute(
        () ->
            link.receive(
                new Collector() {
                  @Override
                  public void received(byte[] input, int offset, int length) {
                    link.startTls(engine, new byte[0]);
                    link.send("private".getBytes(UTF_8));
                    link.close();
                  }
                }));
    assertThat(heard.all.join()).asString(UTF_8).isEqualTo("private");
    assertThat(engine.getSession().getProtocol()).isEqualTo("TLSv1.3");
  }

  @Test
  void aPeerMayTakeLongerOverTlsThanNettyAllows() throws IOException {
    Authority.issue(new Certificates(folder), List.of(OTHER_HOST));
    Node node = echoServer(OTHER_HOST, "secret");
    Env env = hosts.host(folder, "secret", node).startLoop("gateway");
    on(
        env,
        () ->
            env.network()
                .listen(
                    node.data(),
                    Trust.FOREIGN,
                    link -> {
                      link.startTls(env.network().serverTls(), new byte[0]);
                      link.receive(new Collector());
                    }));
    try (var peer = new Socket(OTHER_HOST, node.control().port());
        var client = new Socket(OTHER_HOST, node.data().port())) {
      peer.setSoTimeout(11_000);
      assertThatThrownBy(peer.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
      client.setSoTimeout(1);
      assertThatThrownBy(client.getInputStream()::read).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aSenderIsHeldBackUntilThePeerReadsAndCloseLosesNothing() {
    Env env = hosts.loop(folder);
    Address address = hosts.node("127.0.0.1", 0).data();
    var accepted = new CompletableFuture<Link>();
    on(env, () -> env.network().listen(address, Trust.FOREIGN, accepted::complete));
    Link sender = on(env, () -> env.network().connect(address, Trust.FOREIGN));
    byte[] sent = randomBytes(64 << 20);
    var drained = new CompletableFuture<Done>();
    boolean writable =
        on(
            env,
            () -> {
              sender.receive(
                  new Collector() {
                    @Override
                    public void drained() {
                      drained.complete(Done.DONE);
                      sender.close();
                    }
                  });
              sender.send(sent);
              return Futures.sleep(env, Duration.ofMillis(100)).thenApply(_ -> sender.writable());
            });
    assertThat(writable).isFalse();
    assertThat(drained).isNotDone();

    var heard = new Collector();
    accepted.thenAcceptAsync(link -> link.receive(heard), env);
    assertThat(heard.all.join()).isEqualTo(sent);
  }

  @Test
  void aPortInUseAndAPortUnusedAreNamed() {
    Node server = echoServer("127.0.0.1", "secret");
    Env env = hosts.loop(folder);
    assertThatThrownBy(() -> on(env, () -> new RpcServer(env).listen(server.control())))
        .hasMessageEndingWith("cannot listen on " + server.control() + ": Address already in use");
    assertThatThrownBy(() -> on(env, () -> env.network().connect(server.data(), Trust.CLUSTER)))
        .hasMessageEndingWith("cannot connect to " + server.data() + ": Connection refused");
  }
}
