package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reprise.postgres.connection.Dialer;
import reprise.postgres.connection.ServerUrl;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Network;
import reprise.sim.Simulation;

class DialerTest {
  @Test
  void givesUpOnAServerThatDoesNotAnswerTheRequestForTls() {
    var simulation = new Simulation(1);
    Env server = simulation.client("server");
    simulation.await(
        server.network().listen(new Address("server", 5432), Network.Trust.FOREIGN, _ -> {}));
    var url = ServerUrl.parse("postgresql://server:5432/app?sslmode=require");
    var dialer = new Dialer(simulation.client("gateway"), url);
    assertThatThrownBy(() -> simulation.await(dialer.dial()))
        .hasMessageContaining("did not answer the request for TLS");
  }
}
