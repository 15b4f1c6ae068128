package reprise.faults.simulation;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.faults.SqlConnection;
import reprise.faults.WireConnection;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;

/** A client that rewrites a few large rows, until it has written a small heap several times. */
final class BigRows {
  private static final int ROWS = 4;
  private static final int ROW_BYTES = World.SMALL_HEAP_BYTES / 256;
  private static final int MOST_WRITES = 700;
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  static final String SCHEMA =
      "create table big (k int primary key, n int, v text); insert into big values "
          + IntStream.range(0, ROWS)
              .mapToObj(key -> "(" + key + ", 0, '" + "x".repeat(ROW_BYTES) + "')")
              .collect(Collectors.joining(", "));

  private final World world;
  private final Env env;
  private final SqlConnection.Dialer dialer;
  private final List<Node> gateways;
  private final List<Long> sendTimes = new ArrayList<>();
  private SqlConnection wire;
  private int writes;

  BigRows(World world, Env env) {
    this.world = world;
    this.env = env;
    dialer = WireConnection.dialer(env, world.cluster.password());
    gateways = world.cluster.nodes(Node.Role.GATEWAY, Node.Side.PRODUCTION);
  }

  static String update(int number) {
    return "update big set n = n + 1 where k = " + number % ROWS + " returning n";
  }

  CompletableFuture<?> run(BooleanSupplier running) {
    return Futures.repeat(
            () ->
                CompletableFuture.anyOf(write(), Futures.sleep(env, PATIENCE))
                    .exceptionally(_ -> null)
                    .thenCompose(_ -> Futures.sleep(env, PAUSE))
                    .thenApply(_ -> running.getAsBoolean() && writes < MOST_WRITES))
        .thenRun(() -> world.count("big rows written", writes));
  }

  /**
   * Whether it wrote the sixteenth of a heap that is kept for a snapshot, between these times. One
   * write may have been sent before, and the other clients' rows may weigh as much as another.
   */
  boolean outgrewASnapshot(long from, long to) {
    long sent = sendTimes.stream().filter(time -> from <= time && time <= to).count();
    return (sent + 2) * ROW_BYTES >= World.SMALL_HEAP_BYTES / 16;
  }

  /** A connection is used again only once it has answered. */
  private CompletableFuture<?> write() {
    SqlConnection idle = wire;
    wire = null;
    sendTimes.add(world.now());
    return (idle == null || idle.isClosed()
            ? dialer.dial(world.pick(gateways))
            : CompletableFuture.completedFuture(idle))
        .thenCompose(client -> client.query(update(writes++)).thenRun(() -> wire = client));
  }
}
