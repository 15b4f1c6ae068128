package reprise.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class ServerUrlTest {
  @Test
  void parametersAreDecodedAsByLibpq() {
    ServerUrl url = ServerUrl.parse("postgresql://db/orders?user=a+b&sslrootcert=/c%20d+e.crt");
    assertThat(url.user()).isEqualTo("a+b");
    assertThat(url.rootCertificate()).isEqualTo("/c d+e.crt");
  }

  @Test
  void aStrayPercentSignIsNamed() {
    assertThatThrownBy(() -> ServerUrl.parse("postgresql://db/orders?sslrootcert=/100%.crt"))
        .hasMessageContaining("has a % that is not followed by two hex digits");
  }
}
