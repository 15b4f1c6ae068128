package reprise.store.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.model.ByteWriter;
import reprise.store.consensus.Entry;
import reprise.store.kv.Ledger;
import reprise.store.kv.LogRecord;
import reprise.store.kv.Retention;
import reprise.store.kv.VersionedRows;

class StoreRecordsTest {
  @Test
  void aLoadInVersionOneOfTheLogEndsNoSnapshot() {
    var ledger = new Ledger(_ -> {}, Long.MAX_VALUE);
    ledger.takeOver("store");
    byte[] load =
        new ByteWriter().int8(5).varint(7).string("t").varint(0).bytes(new byte[0]).toArray();
    StoreRecords.forEach(new Entry(2, 1, 1, false, load), ledger::apply);
    ledger.apply(new LogRecord.Horizon(3, new Retention(3, false)));
    assertThat(ledger.snapshotAt(3).schemaTimestamp()).isOne();
  }

  @Test
  void aLoadInVersionOneOfTheLogStillGivesItsRows() {
    byte[] key = {1};
    byte[] value = {2, 3};
    byte[] page = new ByteWriter().bytes(key).varint(0).nullableBytes(value).toArray();
    byte[] load = new ByteWriter().int8(5).varint(7).string("t").varint(0).bytes(page).toArray();
    var rows = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
    StoreRecords.forEach(new Entry(1, 1, 0, false, load), rows::apply);
    assertThat(rows.get(7, "t", List.of(key))).containsExactly(value);
  }
}
