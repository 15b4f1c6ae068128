package reprise.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import reprise.runtime.Address;

class ServerUrlTest {
  @Test
  void parametersAreDecodedAsByLibpq() {
    ServerUrl url = ServerUrl.parse("postgresql://db/orders?user=a+b&sslrootcert=/c%20d+e.crt");
    assertThat(url.user()).isEqualTo("a+b");
    assertThat(url.rootCertificate()).isEqualTo("/c d+e.crt");
  }

  @Test
  void severalHostsHaveTheirOwnPortsAndNeedTlsUnlessAllAreLocal() {
    ServerUrl url = ServerUrl.parse("postgresql://u:pw@localhost:6432,[::2],db/orders");
    assertThat(url.addresses())
        .containsExactly(
            new Address("localhost", 6432), new Address("::2", 5432), new Address("db", 5432));
    assertThat(url.sslMode()).isEqualTo("verify-full");
    assertThat(url.withDatabase("other").addresses()).isEqualTo(url.addresses());
    assertThat(ServerUrl.parse("postgresql://localhost,[::1]/orders").usesTls()).isFalse();
  }

  @Test
  void aStrayPercentSignIsNamed() {
    assertThatThrownBy(() -> ServerUrl.parse("postgresql://db/orders?sslrootcert=/100%.crt"))
        .hasMessageContaining("has a % that is not followed by two hex digits");
  }
}
