package reprise.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import reprise.model.Done;
import reprise.pgwire.Startup;
import reprise.pgwire.WireClient;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Link;
import reprise.runtime.Network;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import reprise.runtime.Shape;
import reprise.sim.SimCluster;
import reprise.sim.Simulation;

class FrontDoorTest implements FrontDoor.Service {
  private final Simulation sim = new Simulation(1);
  private final Cluster cluster = new SimCluster(sim, Shape.DEFAULT).cluster();
  private final Node node = cluster.nodes(Node.Role.GATEWAY).getFirst();
  private final List<FrontDoor.Client> admitted = new ArrayList<>();
  private final CompletableFuture<Done> cancelled = new CompletableFuture<>();
  private final Env gateway = sim.client(node.host());
  private final Env client = sim.client("client");
  private final FrontDoor door = new FrontDoor(gateway, this, 10);

  @Test
  void aClientOnAnotherMachineMustUseTls() {
    sim.await(
        gateway
            .network()
            .listen(node.data(), Network.Trust.FOREIGN, link -> door.accept(remote(link))));
    WireClient refused = sim.await(WireClient.connect(client, node.data(), ""));
    assertThat(refused.greeting().error().orElseThrow().message()).contains("must use TLS");
    assertThat(admitted).isEmpty();
  }

  @Test
  void aSilentConnectionIsClosed() {
    sim.await(door.open(node, new RpcServer(gateway)));
    WireClient silent = sim.await(WireClient.open(client, node.data(), ""));
    sim.runFor(Duration.ofSeconds(59));
    assertThat(silent.isClosed()).isFalse();
    sim.runUntil(silent::isClosed, Duration.ofSeconds(2));
  }

  @Test
  void aCancelsConnectionStaysOpenUntilItHasTakenEffect() {
    sim.await(door.open(node, new RpcServer(gateway)));
    var ended = WireClient.cancel(client, node.data(), new Startup.Cancel(1, new byte[32]));
    sim.runFor(Duration.ofSeconds(1));
    assertThat(ended).isNotDone();
    cancelled.complete(Done.DONE);
    sim.await(ended);
  }

  @Test
  void seatsShareNoSessionIdOrTieBreak() {
    var sessions = new ArrayList<Long>();
    var tieBreaks = new ArrayList<Long>();
    for (int number = 0; number < Seat.COUNT; number++) {
      var seat = new Seat(number);
      sessions.addAll(List.of(seat.mark(Seat.unmarked(1)), seat.mark(Seat.unmarked(2))));
      List<Long> made =
          Stream.of(0L, 900L, 900L, 5L, Long.MAX_VALUE, 7L).map(new TieBreaks(seat)::next).toList();
      assertThat(made).isSorted().allMatch(tieBreak -> tieBreak > 0);
      tieBreaks.addAll(made);
    }
    assertThat(sessions).doesNotHaveDuplicates();
    assertThat(tieBreaks).doesNotHaveDuplicates();
  }

  @Override
  public void admit(FrontDoor.Client arrived) {
    admitted.add(arrived);
  }

  @Override
  public CompletableFuture<Done> cancel(Startup.Cancel request) {
    return cancelled;
  }

  @Override
  public CompletableFuture<Done> retire() {
    return Futures.done();
  }

  @Override
  public boolean isRecording() {
    return false;
  }

  /** The simulator's links all claim to be loopback. */
  private static Link remote(Link link) {
    return (Link)
        Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (_, method, arguments) ->
                method.getName().equals("isLoopback") ? false : method.invoke(link, arguments));
  }
}
