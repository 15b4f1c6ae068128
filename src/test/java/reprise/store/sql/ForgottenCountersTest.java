package reprise.store.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.SnapshotTooOld;

class ForgottenCountersTest {
  private final MemoryStore store = new MemoryStore();
  private final StoreSession session = new StoreSession(store);

  ForgottenCountersTest() {
    session.rows("create table clock (k int primary key, n int)");
    session.rows("insert into clock values (1, 0)");
  }

  @Test
  void onlyTheCountersOfWhatIsDefinedStay() {
    session.rows("create table kept (id serial)");
    session.rows("create table dropped (id serial)");
    session.rows("create sequence \"kept_id_seq#1\"");
    session.rows("select nextval('\"kept_id_seq#1\"')");
    for (int i = 0; i < 3; i++) {
      session.rows("truncate kept restart identity");
      session.rows("insert into kept values (default), (default)");
    }
    session.rows("insert into dropped values (default)");
    session.rows("drop table dropped");
    assertThat(afterACollection())
        .containsOnly("generations", "kept#rows", "kept_id_seq#6", "kept_id_seq#1#3");
    assertThat(session.rows("select nextval('kept_id_seq')")).containsExactly("3");
  }

  @Test
  void anOpenSnapshotKeepsItsCounterAndAGivenUpOneCannotRestartIt() {
    session.rows("create sequence s");
    var old = new StoreSession(store);
    old.begin();
    old.rows("select nextval('s')");
    session.rows("drop sequence s");
    afterACollection();
    assertThat(old.rows("select nextval('s')")).containsExactly("2");
    old.rollback();
    assertThat(afterACollection()).containsOnly("generations");
    assertThatThrownBy(() -> store.nextValues("s#1", 1, old.snapshot.timestamp()).join())
        .matches(SnapshotTooOld::is);
  }

  @Test
  void aNameThatIsBeingDefinedAgainKeepsItsNewCounters() {
    session.rows("create table t (id serial)");
    session.rows("insert into t values (default)");
    session.rows("drop table t");
    var next = new StoreSession(store);
    next.begin();
    next.rows("create table t (id serial)");
    next.rows("insert into t values (default)");
    assertThat(afterACollection()).doesNotContain("t_id_seq#1");
    next.rows("insert into t values (default)");
    next.commit();
    assertThat(session.rows("select id from t")).containsExactly("1", "2");
  }

  @Test
  void aTableThatWasDroppedTwiceNeverGetsARowIdAgain() {
    session.rows("create table log (note text)");
    session.rows("insert into log values ('yesterday')");
    StoreSession first = reader();
    session.rows("drop table log");
    StoreSession second = reader();
    session.rows("create table log (note text)");
    session.rows("drop table log");
    reader();
    session.rows("create table log (note text)");
    first.rollback();
    afterACollection();
    var writer = new StoreSession(store);
    writer.begin();
    writer.rows("insert into log values ('one')");
    second.rollback();
    afterACollection();
    writer.rows("insert into log values ('two')");
    writer.commit();
    assertThat(session.rows("select note from log")).containsExactly("one", "two");
  }

  private StoreSession reader() {
    var reader = new StoreSession(store);
    reader.begin();
    reader.rows("select n from clock");
    return reader;
  }

  private Set<String> afterACollection() {
    for (int i = 0; i < 2100; i++) {
      session.rows("update clock set n = n + 1");
    }
    return store.sequences().join().keySet();
  }
}
