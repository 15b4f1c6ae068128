package reprise.store.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.model.Done;
import reprise.model.Statement;
import reprise.pgtypes.SqlError;
import reprise.store.kv.MemoryStore;
import reprise.store.kv.Storage;

/** What a comparison with PostgreSQL cannot show. */
class EngineTest {
  private final List<String> calls = new ArrayList<>();
  private final StoreSession store = new StoreSession(recording(new MemoryStore()));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          select * from a join b on true           | JOIN
          select * from a left join b using (x)    | LEFT JOIN
          select * from a, b                       | a join
          select (select 1)                        | a subquery
          select 1 where 1 in (select 1)           | a subquery
          select 1 where not exists (select 1)     | a subquery
          select * from (select 1) s               | a subquery
          select a from t group by a               | GROUP BY
          select distinct a from t                 | DISTINCT
          select count(distinct a) from t          | DISTINCT
          select count(*) over () from t           | OVER
          select 1 union select 2                  | UNION
          select * from t for update               | FOR UPDATE
          select * from t where a not like 'x'     | LIKE
          select case when true then 1 end         | CASE
          select avg(a) from t                     | avg()
          select 2 ^ 3                             | operator ^
          select interval '1 day'                  | interval
          select now() - now()                     | interval
          select 'NaN'::numeric                    | NaN
          select * from pg_catalog.pg_class        | pg_catalog
          with s as (select 1) select 1            | WITH
          insert into t select 1                   | SELECT
          delete from t using u                    | USING
          create index i on t (a)                  | CREATE INDEX
          create table t (a int unique)            | UNIQUE
          create table t (a int references u)      | REFERENCES
          create table t (a float8)                | float8
          alter table t add column b int           | ADD COLUMN
          savepoint s                              | SAVEPOINT
          begin isolation level serializable       | SERIALIZABLE
          copy t from stdin (format binary)        | BINARY
          """)
  void otherSqlIsRefusedByName(String sql, String construct) {
    assertThat(store.run(Query.of(sql)).sqlState()).isEqualTo(SqlError.NOT_SUPPORTED);
    assertThat(store.message).contains(construct);
  }

  @Test
  void statementsOfOneFormKeepToTheirOwnTables() {
    store.inline = false;
    for (String table : List.of("t1", "t2", "t3")) {
      String type = table.equals("t3") ? "text" : "int";
      store.rows("create table " + table + " (id int primary key, v " + type + " not null)");
      store.rows("insert into " + table + " values (1, '07'), (2, '08'), (3, '09')");
      store.rows("update " + table + " set v = '05' where id = 2");
      store.rows("delete from " + table + " where id = 3");
      assertThat(store.rows("select v from " + table))
          .isEqualTo(table.equals("t3") ? List.of("07", "05") : List.of("7", "5"));
      assertThat(store.reads).extracting(read -> read.table()).containsExactly(table);
      assertThat(store.rows("select '" + table + "' from " + table + " limit 1"))
          .containsExactly(table);
      store.run(Query.of("insert into " + table + " values (1, '1')"));
      assertThat(store.message).contains(table + "_pkey");
      assertThat(store.run(Query.of("select T1.v from " + table)).failed())
          .isEqualTo(!table.equals("t1"));
    }
  }

  @Test
  void aRowIsFetchedOnce() {
    load(100);
    store.begin();
    calls.clear();
    store.rows("select v from t where id = 1");
    store.rows("update t set v = v + 1 where id = 1");
    store.rows("select v from t where id between 10 and 19");
    store.rows("delete from t where id = 12");
    store.rows("select v from t where id = -1");
    store.rows("insert into t values (-1, 0), (12, 0)");
    assertThat(calls).containsExactly("get", "scanIntegers", "get");
  }

  @Test
  void ownChangesMergeWithTheSnapshotAcrossPages() {
    load(5000);
    store.begin();
    store.rows("delete from t where id % 3 = 0 or id between 1000 and 3000");
    store.rows("update t set id = id + 5000 where id % 3 = 1");
    List<String> expected =
        IntStream.range(0, 5000)
            .filter(id -> id % 3 != 0 && (id < 1000 || id > 3000))
            .map(id -> id % 3 == 1 ? id + 5000 : id)
            .sorted()
            .mapToObj(Integer::toString)
            .toList();
    assertThat(store.rows("select id from t")).isEqualTo(expected);
    assertThat(store.rows("select id from t order by id desc")).isEqualTo(expected.reversed());
    assertThat(store.rows("select id from t order by -id limit 2 offset 1500"))
        .isEqualTo(expected.reversed().subList(1500, 1502));
    store.commit();
    assertThat(store.rows("select id from t")).isEqualTo(expected);
  }

  @Test
  void aSelectWaitsForItsSinkAndIgnoresLaterChanges() {
    load(3000);
    var ready = new CompletableFuture<Done>();
    var sink =
        new StoreSession.Rows() {
          @Override
          public CompletableFuture<Done> ready() {
            return ready;
          }
        };
    store.begin();
    CompletableFuture<StatementResult> select = execute("select id from t", sink);
    assertThat(sink.rows).hasSizeBetween(1, 1024);
    store.rows("delete from t");
    ready.complete(Done.DONE);
    assertThat(select.join().tag()).isEqualTo("SELECT 3000");
  }

  @Test
  void rowsThatTieShareASortKey() {
    store.rows("create table n (a numeric)");
    store.rows("insert into n values (1.0), (2), (1.00), (null)");
    var sink = new StoreSession.Rows();
    store.begin();
    execute("select a from n order by a", sink).join();
    assertThat(sink.sortKeys.stream().map(sink.sortKeys::indexOf)).containsExactly(0, 0, 2, 3);
  }

  @Test
  void copyAsksForTheSameValuesHoweverItsDataIsCut() {
    var asked = new ArrayList<List<String>>();
    for (int pieceBytes : List.of(1, 1000, 1 << 20)) {
      var draws = new ArrayList<String>();
      var session =
          new StoreSession() {
            @Override
            public CompletableFuture<Long> nextValues(String sequence, int count) {
              draws.add(sequence + " " + count);
              return super.nextValues(sequence, count);
            }
          };
      session.copyPieceBytes = pieceBytes;
      session.rows("create table log (id serial, line text)");
      session.run(Query.copy("copy log (line) from stdin csv", "\"a\nb\"\r\n".repeat(2500)));
      assertThat(session.rows("select count(*), max(id), min(line) from log"))
          .containsExactly("2500|2500|a\nb");
      asked.add(draws);
    }
    assertThat(asked).containsOnly(asked.getFirst());
    assertThat(asked.getFirst()).hasSize(7);
  }

  @Test
  void aRowIdThatIsHandedOutAgainReplacesNoRow() {
    store.rows("create table log (line text)");
    store.rows("insert into log values ('restored')");
    var afterRestore =
        new StoreSession(store.storage) {
          @Override
          public long nowMicros() {
            return super.nowMicros() + 1;
          }

          @Override
          public CompletableFuture<Long> nextValues(String sequence, int count) {
            return CompletableFuture.completedFuture(1L);
          }
        };
    afterRestore.rows("insert into log values ('new')");
    assertThat(store.rows("select * from log")).containsExactly("restored", "new");
  }

  @Test
  void eachSnapshotHasItsOwnSchema() {
    load(1);
    store.begin();
    Transaction old = store.transaction;
    store.begin();
    store.rows("drop table t");
    store.rows("create table t (name text default 'new')");
    store.rows("insert into t default values");
    store.commit();
    assertThat(store.rows("select * from t")).containsExactly("new");
    store.transaction = old;
    assertThat(store.rows("select * from t")).containsExactly("0|0");
  }

  @Test
  void settingsFollowWhatClientsSend() {
    SessionSettings settings = SessionSettings.DEFAULTS.with("application_name", "first").asFirst();
    for (String sql :
        List.of(
            "SET extra_float_digits = 3",
            "SET application_name = 'second'",
            "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL READ COMMITTED",
            "SET TIME ZONE 'GMT-05:30'",
            "RESET application_name",
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY")) {
      for (Parsed.Assignment change : store.engine.parse(Statement.plain(sql)).assignments()) {
        settings = settings.with(change.name(), change.value());
      }
    }
    assertThat(settings.reported()).containsEntry("application_name", "first");
    assertThat(settings.zone()).isEqualTo(ZoneOffset.ofHoursMinutes(5, 30));
    assertThat(settings.readOnly()).isTrue();
    assertThat(settings.show("transaction_isolation")).isEqualTo("repeatable read");
    assertThatThrownBy(() -> SessionSettings.DEFAULTS.with("DateStyle", "German"))
        .hasMessage("DateStyle = German is not supported");
  }

  private CompletableFuture<StatementResult> execute(String sql, RowSink sink) {
    return store.transaction.execute(
        Statement.plain(sql), List.of(), store, sink, new ArrayList<>());
  }

  private void load(int rows) {
    store.rows("create table t (id int primary key, v int)");
    String data = IntStream.range(0, rows).mapToObj(i -> i + "\t0\n").collect(Collectors.joining());
    assertThat(store.run(Query.copy("copy t from stdin", data)).tag()).isEqualTo("COPY " + rows);
  }

  private Storage recording(Storage storage) {
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (_, method, arguments) -> {
              calls.add(method.getName());
              return method.invoke(storage, arguments);
            });
  }
}
