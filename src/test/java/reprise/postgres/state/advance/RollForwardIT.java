package reprise.postgres.state.advance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.host.PostgresServer;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;

/** Rolls a copy of a database forward by the changes that the server decodes of the original. */
class RollForwardIT {
  private static final String SCHEMA =
      """
      SET search_path = public;
      CREATE FUNCTION large(n int) RETURNS text LANGUAGE sql
        AS $$SELECT string_agg(md5(n || i::text), '') FROM generate_series(1, 200) i$$;
      CREATE FUNCTION twice(n int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT 2 * n';
      CREATE FUNCTION bare(n int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN twice(n); END';
      CREATE DOMAIN code AS varchar(9) NOT NULL;
      CREATE TABLE item (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, code code UNIQUE, n int CHECK (bare(n) < 1e6),
        big text, doubled int GENERATED ALWAYS AS (2 * n) STORED, kind regclass, f float8, bits bit(3), ok bool);
      CREATE INDEX ON item (bare(n));
      CREATE TABLE child (id int PRIMARY KEY, item int REFERENCES item ON DELETE CASCADE ON UPDATE CASCADE);
      CREATE TABLE grandchild (child int REFERENCES child);
      CREATE TABLE whole (n int, doc json, big text);
      ALTER TABLE whole REPLICA IDENTITY FULL;
      CREATE TABLE log (line text);
      CREATE TABLE hollow ();
      CREATE TABLE seat (id int PRIMARY KEY, place int UNIQUE DEFERRABLE);
      INSERT INTO seat VALUES (1, 1), (2, 2);
      CREATE PUBLICATION logs FOR TABLE log;
      CREATE TABLE split (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
      CREATE TABLE low PARTITION OF split FOR VALUES FROM (0) TO (100);
      CREATE TABLE high (note text, id int NOT NULL);
      ALTER TABLE split ATTACH PARTITION high DEFAULT;
      INSERT INTO item (code, n, big, kind) SELECT i, i, large(i), 'log' FROM generate_series(1, 9) i;
      INSERT INTO child SELECT i, i FROM generate_series(1, 9) i;
      INSERT INTO whole VALUES (1, '{ }', large(1)), (1, '{ }', large(1)), (NULL, NULL, NULL), (2, '[]', '');
      INSERT INTO log VALUES ('old');
      INSERT INTO split VALUES (1, 'a'), (101, 'b');
      """;

  /** Each line is a transaction. */
  private static final String WORK =
      """
      UPDATE item SET n = n + 1, f = 0.1 * id, bits = '101', ok = true
      UPDATE item SET code = 'x' WHERE id = 1; UPDATE item SET code = '1' WHERE id = 2; UPDATE item SET code = '2' WHERE id = 1
      UPDATE item SET big = large(77) WHERE id = 3
      UPDATE item SET id = DEFAULT, n = NULL WHERE id IN (3, 4)
      DELETE FROM item WHERE id = 5
      INSERT INTO item (id, code, big) OVERRIDING SYSTEM VALUE VALUES (5, '5', E'\\\\N\\t\\n\\r''é')
      INSERT INTO item (code) SELECT 'n' || i FROM generate_series(1, 5000) i
      DELETE FROM item WHERE code LIKE 'n1%'
      UPDATE whole SET n = 3 WHERE ctid = '(0,1)' OR n IS NULL
      INSERT INTO whole VALUES (2, '[]', ''), (2, '[]', ''), (4, NULL, NULL), (4, NULL, NULL)
      DELETE FROM whole WHERE n = 2 OR ctid = (SELECT max(ctid) FROM whole)
      INSERT INTO log VALUES ('lost'); TRUNCATE log; INSERT INTO log VALUES ('new'), ('new'), (NULL)
      TRUNCATE child CASCADE; INSERT INTO child VALUES (1, 1)
      INSERT INTO hollow DEFAULT VALUES
      UPDATE seat SET place = 3 - place
      TRUNCATE split; INSERT INTO split SELECT i, 'c' FROM generate_series(1, 3000) i
      UPDATE split SET id = id + 5000 WHERE id < 9
      UPDATE split SET note = 'd'; DELETE FROM split WHERE id > 2900; INSERT INTO split VALUES (2999, 'again')
      UPDATE item SET code = '-' || code WHERE code ^@ 'n'; UPDATE item SET code = 'n' || 5001 - substr(code, 3)::int WHERE code ^@ '-'
      UPDATE split SET id = -id; UPDATE split SET id = 3100 + id
      """;

  private static PostgresServer server;
  private static final List<List<RowChange>> COMMITS = new ArrayList<>();
  private static TableDigests last;
  private static int copies;

  @BeforeAll
  static void start() {
    server = PostgresServer.start("wal_level = logical");
    try (Database base = copyOf("template1", "base")) {
      base.execute(SCHEMA);
    }
    try (Database original = copyOf("base", "original")) {
      original.rows("SELECT pg_create_logical_replication_slot('rows', 'test_decoding', true)");
      for (String transaction : WORK.lines().toList()) {
        original.execute(
            "SET search_path = public;" + transaction + "; SET search_path = pg_catalog");
        COMMITS.add(
            original
                .column(
                    "SELECT data FROM pg_logical_slot_get_changes('rows', NULL, NULL) WHERE data ^@"
                        + " 'table '")
                .stream()
                .map(line -> RowChange.parse(0, line))
                .toList());
      }
      last = digests(original);
    }
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 5000, 1 << 30})
  void rowsAndDigestsAreTheOriginalsInBatchesOfAnySize(long bytes) {
    try (Database copy = copyOf("base", "copy" + ++copies)) {
      TableDigests first = digests(copy);
      RestoredCode definitions = RestoredCode.of(copy);
      RollForward roll = new RollForward(copy, RowKeys.read(copy)).inBatchesOf(bytes);

      assertThat(ContentDigests.sum(first, roll.forecast(COMMITS.stream(), it -> it)))
          .isEqualTo(last);
      assertThat(digests(copy)).isEqualTo(first);

      assertThat(ContentDigests.sum(first, roll.apply(COMMITS.stream(), it -> it))).isEqualTo(last);
      assertThat(digests(copy)).isEqualTo(last);
      assertThat(RestoredCode.of(copy).without(definitions)).isEmpty();
    }
  }

  @Test
  void aBatchMayEndInsideATransaction() {
    List<List<RowChange>> pieces =
        COMMITS.stream()
            .flatMap(it -> it.stream().gather(Gatherers.windowFixed(1 + it.size() / 7)))
            .toList();
    try (Database copy = copyOf("base", "copy" + ++copies)) {
      TableDigests first = digests(copy);
      RollForward roll = new RollForward(copy, RowKeys.read(copy)).inBatchesOf(1);
      assertThat(ContentDigests.sum(first, roll.forecast(pieces.stream(), it -> it)))
          .isEqualTo(last);
      assertThat(ContentDigests.sum(first, roll.apply(pieces.stream(), it -> it))).isEqualTo(last);
      assertThat(digests(copy)).isEqualTo(last);
    }
  }

  @Test
  void aMissingRowFailsItsTableAlone() {
    try (Database copy = copyOf("base", "copy" + ++copies)) {
      copy.execute("DELETE FROM public.whole");
      var roll = new RollForward(copy, RowKeys.read(copy));

      assertThatThrownBy(() -> roll.forecast(COMMITS.stream(), it -> it))
          .hasMessageContaining("rows that public.whole lacks");

      roll.skippingWhatFails().apply(COMMITS.stream(), it -> it);
      assertThat(digests(copy).differences(last)).containsExactly("public.whole");
    }
  }

  private static Database copyOf(String template, String name) {
    try (var admin = new Database(ServerUrl.parse(server.url()))) {
      admin.execute("CREATE DATABASE " + name + " TEMPLATE " + template);
    }
    return new Database(ServerUrl.parse(server.url(name)));
  }

  private static TableDigests digests(Database database) {
    var digests = new TreeMap<String, TableDigests.Digest>();
    for (ScanRange piece : ScanRange.of(database, ContentDigests.tableSources(database))) {
      ScanSession.of(database).open(piece.from());
      digests.merge(
          piece.source().name(),
          ContentDigests.of(ScanSession.of(database), piece),
          ContentDigests::sum);
    }
    return new TableDigests(digests);
  }
}
