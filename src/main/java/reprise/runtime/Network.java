package reprise.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;

/** TCP. Between nodes, use {@link RpcServer} and {@link RpcClient} on top of it. */
public interface Network {
  /** Who is at the other end. */
  enum Trust {
    /** A node or the CLI: authenticated before the link is handed over, and TLS beyond loopback. */
    CLUSTER,
    /** A database client or server: plain bytes, until the protocol starts TLS. */
    FOREIGN
  }

  /** Fails with a message for the user if the port is in use. */
  CompletableFuture<Done> listen(Address address, Trust trust, Consumer<Link> accepted);

  /** Fails as unreachable within a few seconds. */
  CompletableFuture<Link> connect(Address address, Trust trust);

  /** Tells the process that a node does not know this build's requests. */
  default void metOtherBuild(Address node) {}

  /** How many sockets and files the process may have open. */
  default long socketLimit() {
    return Long.MAX_VALUE;
  }

  /** A new server-side engine for a SQL client, or null if the node has no certificate. */
  @Nullable SSLEngine serverTls();
}
