package reprise.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FreePortsTest {
  @ParameterizedTest
  @CsvSource({"32768, 60999", "16000, 65535", "10000, 65535", "1024, 60999"})
  void aBlockLiesOutsideThePortsOfOutgoingConnections(int lowest, int highest) {
    try (var ports = FreePorts.claim(new OutgoingPorts(lowest, highest))) {
      assertThat(ports.first() + FreePorts.COUNT <= lowest || ports.first() > highest).isTrue();
    }
  }

  @Test
  void thereIsABlockEvenIfOutgoingConnectionsMayGetAnyPort() {
    try (var ports = FreePorts.claim(new OutgoingPorts(1024, 65_535))) {
      assertThat(ports.first()).isGreaterThan(20_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"32768, 60999, 7400", "7450, 65535, 1024", "1024, 60999, 61000", "1024, 65535, 7400"})
  void aClustersDefaultPortsMoveOutOfTheWay(int lowest, int highest, int first) {
    assertThat(new OutgoingPorts(lowest, highest).avoid(7400, 60)).isEqualTo(first);
  }

  @Test
  void theSystemPicksFromTheRangeThatIsRead() throws IOException {
    var outgoing = OutgoingPorts.ofThisMachine();
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(socket.getLocalPort()).isBetween(outgoing.lowest(), outgoing.highest());
    }
  }
}
