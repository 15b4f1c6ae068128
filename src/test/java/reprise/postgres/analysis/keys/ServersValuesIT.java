package reprise.postgres.analysis.keys;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Exchange;

/** What the analysis computes in the server's place, against a real server. */
class ServersValuesIT {
  @AutoClose private static final PostgresServer SERVER = PostgresServer.start();

  @Test
  void hashesOfAnyLengthAreTheServers() {
    try (var database = new Database(ServerUrl.parse(SERVER.url()))) {
      for (int length = 0; length <= 37; length++) {
        String text = "wallet-0123456789~abcdefghijklmnopqrstuvwxyz".substring(0, length);
        long seed = length % 2 * -7_654_321_987L;
        assertThat(
                database.text(
                    "SELECT hashtext('%s') || ' ' || hashtextextended('%1$s', %d)"
                        .formatted(text, seed)))
            .isEqualTo((int) TextHash.of(text, 0) + " " + TextHash.of(text, seed));
      }
    }
  }

  @Test
  void aTimeLessAnIntervalLiesInItsSpanInAnyZone() {
    var call = new Exchange(Exchange.Type.STATEMENT, 1);
    try (var database = new Database(ServerUrl.parse(SERVER.url()))) {
      for (String zone : List.of("UTC", "Pacific/Apia", "America/Adak", "Pacific/Kiritimati")) {
        database.execute("SET timezone = '" + zone + "'");
        for (String time :
            List.of("'2011-12-31'", "'2021-03-31 02:30:00.1234567-0330'", "'2020-03-08T12:00Z'")) {
          for (String less : List.of("'0 sec'", "'2 days 90 mins'", "'1 month'", "'7 years'")) {
            Times.Span from = Times.of(new RowReach.Literal(time), Times.ZONED, false, call);
            Times.Span length = Times.ofInterval(new RowReach.Literal(less), call);
            Times.Span span =
                Objects.requireNonNull(from).plus(Objects.requireNonNull(length).negated());
            String sql = "timestamptz %s - interval %s".formatted(time, less);
            long micros = Times.ofCell(database.text("SELECT (" + sql + ")::text"), Times.ZONED);
            assertThat(Long.toString(micros))
                .isEqualTo(database.text("SELECT (extract(epoch FROM " + sql + ") * 1e6)::bigint"));
            assertThat(micros).as(zone + ": " + sql).isBetween(span.low(), span.high());
          }
        }
      }
    }
  }
}
