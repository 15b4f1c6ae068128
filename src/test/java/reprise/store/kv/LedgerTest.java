package reprise.store.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final WriteSet WRITES = new WriteSet(List.of());

  private final List<LogRecord> log = new ArrayList<>();
  private final Ledger ledger = new Ledger(log::add, Long.MAX_VALUE);

  @Test
  void aCommitThatWasSettledAsLostNeverTakesEffect() {
    ledger.takeOver("store");
    long snapshot = ledger.timestamp();
    CommitResult first = ledger.commit(snapshot, WRITES, 1, null);
    assertThat(ledger.settle(snapshot, 1)).isEqualTo(first);
    assertThat(ledger.settle(snapshot, 2).committed()).isFalse();
    long latest = ledger.timestamp();
    assertThat(ledger.settle(latest, 3).committed()).isFalse();

    var follower = new Ledger(_ -> {}, Long.MAX_VALUE);
    log.forEach(follower::apply);
    ledger.beginCheckpoint(Integer.MAX_VALUE);
    var restored = new Ledger(_ -> {}, Long.MAX_VALUE);
    restored.apply(log.getLast());
    for (Ledger next : List.of(ledger, follower, restored)) {
      assertThat(next.commit(snapshot, WRITES, 2, null).committed()).isFalse();
      next.collect(latest);
      assertThat(next.commit(latest, WRITES, 3, null).committed()).isFalse();
      assertThat(next.commit(snapshot, WRITES, 2, null).committed()).isFalse();
      assertThatThrownBy(() -> next.settle(snapshot, 1)).hasMessageContaining("old");
      assertThat(next.timestamp()).isEqualTo(latest);
    }
  }
}
