package reprise.runtime;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One process of the cluster. It uses {@link #PORTS} ports from {@code port} on.
 *
 * @param testDatabase the number of the test database that it is part of, from 1, or else 0
 * @param replica if it is a gateway to a standby of production, the URL of that, with no password
 */
public record Node(
    String name,
    Role role,
    @Nullable Side side,
    int testDatabase,
    String host,
    int port,
    @Nullable String replica) {
  public static final int PORTS = 3;

  public Node(
      String name, Role role, @Nullable Side side, int testDatabase, String host, int port) {
    this(name, role, side, testDatabase, host, port, null);
  }

  /** On the test side, a node of the first test database. */
  public Node(String name, Role role, @Nullable Side side, String host, int port) {
    this(name, role, side, side == Side.TEST ? 1 : 0, host, port);
  }

  /** A node's job. */
  public enum Role {
    GATEWAY,
    STORE,
    RECORDER,
    PLANNER,
    AGENT
  }

  /** The database that a gateway or store node belongs to. */
  public enum Side {
    PRODUCTION,
    TEST
  }

  /** Where other nodes and the CLI call it. */
  public Address control() {
    return new Address(host, port);
  }

  /** A gateway's SQL port, or a store node's shard port. */
  public Address data() {
    return new Address(host, port + 1);
  }

  public List<Address> addresses() {
    return List.of(control(), data(), http());
  }

  /** Metrics and health, over HTTP. */
  public Address http() {
    return new Address(host, port + 2);
  }
}
