package reprise.postgres.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static reprise.harness.LocalCluster.awaitUntil;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.Credentials;
import reprise.host.Host;
import reprise.host.PostgresServer;
import reprise.runtime.Cluster;

class LoginIT {
  /** The open session holds the server in its shutdown. */
  @Test
  void aLoginDuringAShutdownSaysThatTheServerRefusedIt(@TempDir Path scratch) throws Exception {
    var cluster = new Cluster("test", scratch, List.of(), "", Map.of());
    try (var server = PostgresServer.start();
        var host = new Host(scratch, new Credentials("secret", cluster, null), Duration.ZERO);
        Connection _ = server.connect()) {
      server.run("pg_ctl", "stop", "--pgdata=data", "--mode=smart", "--no-wait");
      awaitUntil("the server refuses logins", () -> refuses(server));

      var loop = new OffLoop(host.startLoop("login"));
      var login = new Login(loop.env(), ServerUrl.parse(server.url()));
      assertThat(catchThrowable(() -> loop.call(() -> login.open("postgres", Map.of()))))
          .hasMessageContainingAll("the server at 127.0.0.1:" + server.port(), "shutting down");
      // Once the session has closed, the server would end by itself amid its removal.
      server.crash();
    }
  }

  private static boolean refuses(PostgresServer server) {
    try (Connection _ = server.connect()) {
      return false;
    } catch (SQLException refusal) {
      return true;
    }
  }
}
