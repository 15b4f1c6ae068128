package reprise.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class PostgresServerIT {
  @Test
  void startsWithItsSettingsAndLeavesNothingBehind() throws SQLException {
    Path data;
    int port;
    try (var server = PostgresServer.start("work_mem = '5MB'");
        var connection = server.connect();
        var rows = connection.createStatement().executeQuery("SHOW work_mem")) {
      rows.next();
      assertThat(rows.getString(1)).isEqualTo("5MB");
      data = server.dataFolder();
      port = server.port();
    }
    assertThat(data).doesNotExist();
    assertThat(FreePorts.isFree(port)).isTrue();
  }
}
