package reprise.postgres.changes.wal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.host.PostgresServer;
import reprise.model.Failure;
import reprise.postgres.changes.wal.WalTransaction.Mark;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Hazards;

/** The log of each version at hand, with the settings that change its records. */
class WalDecoderIT {
  private Database database;
  private long position;
  private List<SequenceMoves.Move> moves = List.of();
  private List<WalTransaction> open = List.of();

  static Stream<Path> versions() {
    return Stream.concat(
        Stream.of(PostgresServer.installedBin()),
        Stream.ofNullable(System.getenv("REPRISE_NEWER_POSTGRES")).map(Path::of));
  }

  @ParameterizedTest
  @MethodSource("versions")
  void tellsWhatEachTransactionWrote(Path bin) {
    try (var server =
            PostgresServer.start(
                bin,
                "fsync = off",
                "autovacuum = off",
                "wal_level = logical",
                "wal_compression = on",
                "max_prepared_transactions = 1",
                "min_wal_size = 32MB");
        var connected = new Database(ServerUrl.parse(server.url()))) {
      database = connected;
      database.execute(
          "SET search_path = public; CREATE TABLE t AS SELECT generate_series(1, 99) AS v");
      long beginning = database.currentLsn();
      position = beginning;

      assertThat(marks("CHECKPOINT", "DELETE FROM t WHERE v = 1")).containsExactly(Mark.ROWS);
      assertThat(marks("ANALYZE t")).containsExactly(Mark.HARMLESS);
      assertThat(marks("SELECT pg_switch_wal()", "SELECT FROM t FOR UPDATE")).isEmpty();
      assertThat(marks("BEGIN; SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; COMMIT")).isEmpty();
      assertThat(
              marks(
                  "DO 'BEGIN FOR i IN 1..20000 LOOP BEGIN INSERT INTO t SELECT generate_series(1,"
                      + " 20); EXCEPTION WHEN others THEN END; END LOOP; END'"))
          .containsExactly(Mark.ROWS);
      assertThat(marks("TRUNCATE t")).contains(Mark.CATALOG, Mark.DROPS_FILE);

      commits(
          """
          CREATE TEMP TABLE heir (id serial PRIMARY KEY, body text DEFAULT 'x' CHECK (body > '')) INHERITS (t);
          CREATE TEMP TABLE parted (id int REFERENCES heir, n int GENERATED ALWAYS AS (id) STORED) PARTITION BY LIST (id);
          CREATE TEMP TABLE part PARTITION OF parted DEFAULT; CREATE TEMP VIEW shown AS TABLE t;
          CREATE TYPE pg_temp.mood AS ENUM ('sad'); CREATE TYPE pg_temp.pair AS (a int);
          CREATE FUNCTION pg_temp.f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN END';
          CREATE TRIGGER g AFTER INSERT ON heir EXECUTE FUNCTION pg_temp.f();
          CREATE POLICY p ON heir USING (true); COMMENT ON TABLE heir IS 'brief'; ANALYZE heir
          """);
      assertThat(commits("DISCARD TEMP")).singleElement().matches(WalTransaction::dropsNoData);
      commits("CREATE TEMP TABLE scratch ()");
      assertThat(marks("DROP TABLE scratch; ALTER TABLE t RENAME v TO w")).contains(Mark.LASTING);

      database.execute("BEGIN; SAVEPOINT s; INSERT INTO t VALUES (1); DROP TABLE t");
      int xid = (int) database.number("SELECT pg_current_xact_id()");
      assertThat(commits("PREPARE TRANSACTION 'p'")).isEmpty();
      assertThat(commits("COMMIT PREPARED 'p'"))
          .singleElement()
          .matches(writer -> writer.xid() == xid && writer.has(Mark.ROWS));
      assertThat(open).isEmpty();

      commits("CREATE SEQUENCE up; CREATE SEQUENCE down INCREMENT -3");
      assertThat(
              setBacks(
                  "SELECT nextval('up'), nextval('down') FROM generate_series(1, 99)",
                  "CHECKPOINT",
                  "SELECT nextval('up'), setval('down', -999)"))
          .isEmpty();
      assertThat(
              setBacks(
                  "BEGIN; SAVEPOINT s; SELECT setval('up', 7); ROLLBACK",
                  "SELECT nextval('down') FROM generate_series(1, 99)",
                  "SELECT setval('down', -1010), nextval('down')"))
          .containsExactly(7L, -1010L);

      commits("VACUUM FULL pg_statistic");
      assertThat(marks("ANALYZE pg_class")).containsExactly(Mark.HARMLESS);

      var cutShort =
          ByteBuffer.allocate(WalFiles.RECORD_HEADER + 1).put(WalFiles.MANAGER_AT, (byte) 1);
      assertThatThrownBy(() -> new WalDecoder(database, open, _ -> {}).take(cutShort, 0))
          .isInstanceOf(Failure.class)
          .hasMessageContaining("unknown layout");

      database.execute("CHECKPOINT");
      position = beginning;
      assertThatThrownBy(this::commits).isInstanceOf(Failure.class);
    }
  }

  private List<Long> setBacks(String... statements) {
    commits("SELECT nextval('up'), nextval('down')");
    var positions = new HashMap<Long, Hazards.Position>();
    for (List<String> row :
        database.rows(
            "SELECT seqrelid, pg_sequence_last_value(seqrelid), seqincrement FROM pg_sequence")) {
      positions.put(
          Long.valueOf(row.get(0)),
          new Hazards.Position(Long.parseLong(row.get(1)), Long.parseLong(row.get(2))));
    }
    var origin = SequenceMoves.Origin.of(database, positions);
    commits(statements);
    return SequenceMoves.setBacks(origin, moves, new HashMap<>()).stream()
        .map(SequenceMoves.Move::value)
        .toList();
  }

  private List<Mark> marks(String... statements) {
    List<WalTransaction> commits = commits(statements);
    assertThat(commits).hasSize(1);
    return Arrays.stream(Mark.values()).filter(commits.getFirst()::has).toList();
  }

  private List<WalTransaction> commits(String... statements) {
    Arrays.stream(statements).forEach(database::execute);
    var commits = new ArrayList<WalTransaction>();
    var decoder = new WalDecoder(database, open, commits::add);
    var log = new WalFiles(database, position);
    for (long end = database.currentLsn(); log.position() < end; ) {
      log.look();
      for (ByteBuffer record = log.next(); record != null; record = log.next()) {
        decoder.take(record, log.position());
      }
    }
    position = log.position();
    open = decoder.open();
    moves = decoder.sequences.all();
    return commits;
  }
}
