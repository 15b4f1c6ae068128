package reprise.host;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;

/** Real hosts inside a test's own JVM, with a block of free ports. */
public final class TestHosts implements AutoCloseable {
  private final FreePorts ports = FreePorts.claim();
  private final List<Host> hosts = new ArrayList<>();

  /** A node on the {@code index}th ports of the block. */
  public Node node(String host, int index) {
    int port = ports.first() + index * Node.PORTS;
    return new Node("node-" + index, Node.Role.GATEWAY, Node.Side.TEST, host, port);
  }

  public Host host(Path folder, String secret, Node node) {
    return host(folder, secret, node, Duration.ZERO);
  }

  public Host host(Path folder, String secret, Node node, Duration polling) {
    var cluster = new Cluster("test", folder, List.of(node), "", Map.of());
    var credentials = new Credentials(secret, cluster, node);
    hosts.add(new Host(folder.resolve("data"), credentials, polling));
    return hosts.getLast();
  }

  public Env loop(Path folder) {
    return host(folder, "secret", node("127.0.0.1", 0)).startLoop("test");
  }

  /** Starts work on the loop, and waits for it. */
  public static <T> T on(Env env, Supplier<CompletableFuture<T>> work) {
    return Futures.done().thenComposeAsync(_ -> work.get(), env).orTimeout(2, MINUTES).join();
  }

  @Override
  public void close() {
    hosts.forEach(Host::close);
    ports.close();
  }
}
