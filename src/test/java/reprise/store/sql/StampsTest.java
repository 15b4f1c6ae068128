package reprise.store.sql;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.model.Touch.Mode.READ;
import static reprise.model.Touch.Mode.WRITE;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.model.KeyLine;
import reprise.model.Touch;
import reprise.store.sql.table.StoreCatalog;

class StampsTest {
  private final StoreSession store = new StoreSession();

  /** All that a statement does. */
  private record Effect(Answer answer, List<Touch> reads, List<String> changes) {}

  /** A commit whose writes do not conflict with a statement's reads cannot change what it does. */
  @Test
  void readsAreSufficient() {
    int independent = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      var sql = new RandomSql(new Random(seed * 0x9E3779B97F4A7C15L), "t");
      var writer = new StoreSession();
      StoreSession reader = withFixedSequences(writer);
      List<Query> queries = IntStream.range(0, 12).mapToObj(_ -> sql.next()).toList();
      List<Effect> before = effects(reader, queries);
      for (int step = 0; step < 80; step++) {
        Query change = step == 0 ? Query.of(sql.create) : sql.next();
        writer.begin();
        if (writer.run(change).failed() || !writer.transaction.hasWrites()) {
          writer.rollback();
          continue;
        }
        List<Touch> writes = writer.commit();
        List<Effect> after = effects(reader, queries);
        for (int i = 0; i < queries.size(); i++) {
          if (before.get(i).reads.stream()
              .noneMatch(read -> writes.stream().anyMatch(read::conflictsWith))) {
            assertThat(after.get(i))
                .as("seed %d: %s; %s; %s", seed, sql.create, change.sql(), queries.get(i).sql())
                .isEqualTo(before.get(i));
            independent++;
          }
        }
        before = after;
      }
    }
    assertThat(independent).isGreaterThan(5000);
  }

  @Test
  void keysAndRangesAreStampedExactly() {
    store.rows("create table t (id int primary key, v int)");
    store.rows("insert into t values (1, 0), (5, 0), (9, 0)");
    assertThat(reads("select * from t where id = 2")).containsExactly(range(2, 2));
    assertThat(reads("select * from t where id = 9 or id in (1, 9)"))
        .containsExactly(range(1, 1), range(9, 9));
    assertThat(reads("select * from t where id >= 3 and id < 13")).containsExactly(range(3, 12));
    assertThat(reads("select * from t where id > 1 order by id limit 1"))
        .containsExactly(range(2, 5));
    assertThat(reads("select * from t where v = 1")).containsExactly(Touch.wholeTable(READ, "t"));
    assertThat(reads("insert into t values (5, 0)")).containsExactly(range(5, 5));
    assertThat(reads("update t set id = 7 where id = 1")).containsExactly(range(1, 1), range(7, 7));
    assertThat(reads("select nope from t")).containsExactly(StoreCatalog.definition("t"));
    assertThat(reads("select * from missing")).containsExactly(StoreCatalog.definition("missing"));
    assertThat(reads("select 1")).isEmpty();
    store.rows("create table pair (a int, b text, primary key (a, b))");
    assertThat(reads("select * from pair where a = 4 and b > 'x'"))
        .containsExactly(KeyLine.heads("pair", true, 4, 4));
  }

  @Test
  void aCommitNamesItsRowsUnlessTheyAreManyOrTheSchemaChanges() {
    assertThat(writes("create table t (id serial primary key)"))
        .containsExactly(Touch.wholeTable(WRITE, "t"), Touch.wholeTable(WRITE, "t_id_seq"));
    assertThat(writes("insert into t values (-3)")).containsExactly(Touch.row(WRITE, "t", -3));
    String many =
        IntStream.range(0, 5000).mapToObj(i -> "(" + i + ")").collect(Collectors.joining(","));
    assertThat(writes("insert into t values " + many))
        .containsExactly(Touch.wholeTable(WRITE, "t"));
    assertThat(store.reads).containsExactly(Touch.wholeTable(READ, "t"));
    assertThat(writes("truncate t")).containsExactly(Touch.wholeTable(WRITE, "t"));
  }

  private static StoreSession withFixedSequences(StoreSession other) {
    return new StoreSession(other.storage) {
      @Override
      public CompletableFuture<Long> nextValues(String sequence, int count) {
        return completedFuture(10_000L);
      }
    };
  }

  private static List<Effect> effects(StoreSession session, List<Query> queries) {
    var effects = new ArrayList<Effect>();
    for (Query query : queries) {
      session.begin();
      Answer answer = session.run(query);
      var changes = new ArrayList<String>();
      for (var table : session.transaction.writeSet().tables()) {
        changes.add(table.table() + table.scope());
        table
            .changes()
            .forEach(change -> changes.add(hex(change.key()) + "=" + hex(change.value())));
      }
      effects.add(new Effect(answer, session.reads, changes));
      session.rollback();
    }
    return effects;
  }

  private static String hex(byte[] bytes) {
    return bytes == null ? "null" : HexFormat.of().formatHex(bytes);
  }

  private List<Touch> reads(String sql) {
    store.run(Query.of(sql));
    return store.reads;
  }

  private List<Touch> writes(String sql) {
    store.begin();
    store.rows(sql);
    return store.commit();
  }

  private static Touch range(long low, long high) {
    return new Touch(READ, "t", low, high);
  }
}
