package reprise.postgres.gateway.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.wire.OutgoingMessage;

class ReplicationTest {
  @ParameterizedTest
  @CsvSource({"database,true", "on,true", "t,true", "OFF,false", "f,false", "n,false", "0,false"})
  void theParameterIsReadAsTheServerReadsIt(String value, boolean replicates) {
    assertThat(Replication.isAskedFor(Map.of("replication", value))).isEqualTo(replicates);
  }

  @ParameterizedTest
  @CsvSource({
    "IDENTIFY_SYSTEM,false",
    "START_REPLICATION SLOT s LOGICAL 0/0,false",
    "SHOW wal_segment_size,false",
    "SELECT 1,true",
    "COMMIT,true"
  })
  void onlySqlCounts(String text, boolean sql) {
    assertThat(Replication.isSql(OutgoingMessage.frameOf(new Frontend.Query(text)))).isEqualTo(sql);
  }
}
