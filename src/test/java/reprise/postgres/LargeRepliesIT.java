package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static reprise.postgres.Rig.execute;
import static reprise.postgres.Rig.run;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** What production answers may be larger than a gateway's heap. */
class LargeRepliesIT {
  private static final int HEAP_MIB = 192;
  private static final int LARGE = (HEAP_MIB + 8) << 20;

  @AutoClose private static Rig rig;

  @BeforeAll
  static void start() throws IOException {
    rig = new Rig(false);
    rig.cluster.run("down").expect(0);
    Path settings = rig.cluster.folder().resolve("cluster.toml");
    Files.writeString(
        settings,
        Files.readString(settings).replaceAll("role = .gateway.", "$0\nheap_mib = " + HEAP_MIB));
    rig.cluster.restartStopped();
  }

  @Test
  void aRowPassesInParts() throws Exception {
    rig.reset("");
    String large = "SELECT repeat(repeat('x', 1024), %d)".formatted(LARGE / 1024);
    Rig.Work read =
        () -> {
          try (Connection client = rig.connect()) {
            assertThat(((String) run(client, large).getFirst()).length()).isEqualTo(LARGE);
            assertThat(copyOut(client, "COPY (" + large + ") TO STDOUT")).isEqualTo(1);
          }
        };
    read.run();
    rig.capture(read);
  }

  @Test
  void aRowInPartsIsComparedAsAWholeOne() throws Exception {
    rig.reset(
        """
        CREATE TABLE t (id int PRIMARY KEY, none text, empty text, body text);
        INSERT INTO t SELECT i, NULL, '', repeat(i::text, 1 + i % 2 * 1000000)
          FROM generate_series(1, 4) i;
        CREATE FUNCTION tail(id int) RETURNS text IMMUTABLE RETURN 'a';
        CREATE VIEW v AS SELECT id, none, empty, body || tail(id) AS body FROM t
        """);
    String capture =
        rig.capture(
            () -> {
              try (Connection client = rig.connect()) {
                assertThat(run(client, "TABLE v ORDER BY none, empty, body, id")).hasSize(4);
                assertThat(copyOut(client, "COPY (TABLE v) TO STDOUT")).isEqualTo(4);
                assertThat(copyOut(client, "COPY (TABLE v) TO STDOUT (FORMAT binary)"))
                    .isEqualTo(4);
                TransparencyIT.amidCommits(
                    rig,
                    () -> {
                      for (int i = 0; i < 30; i++) {
                        assertThat(run(client, "SELECT body FROM t WHERE id = 1"))
                            .containsExactly("1".repeat(1_000_001));
                      }
                    });
              }
            });
    rig.expectConsistent(capture);
    String change =
        "CREATE OR REPLACE FUNCTION tail(id int) RETURNS text IMMUTABLE"
            + " RETURN CASE id WHEN 3 THEN 'b' ELSE 'a' END";
    assertThat(rig.replayAfter(capture, change).expect(1).json().get("mismatches").asLong())
        .isEqualTo(3);
  }

  @Test
  void anErrorThatQuotesALargeValuePassesWholeAndIsNotRecorded() throws Exception {
    rig.reset("");
    failOnAValueOf(17 << 20);
    String capture = rig.start();
    failOnAValueOf(LARGE);
    assertThat(rig.cluster.run("capture", "stop", capture).expect(3).out()).contains("16 MiB");
  }

  private static void failOnAValueOf(int bytes) throws Exception {
    try (Connection client = rig.connect()) {
      execute(client, "SET log_min_messages = panic");
      assertThatThrownBy(() -> run(client, "SELECT repeat(repeat('é', 512), ?)::int", bytes / 1024))
          .hasFieldOrPropertyWithValue("SQLState", "22P02")
          .satisfies(error -> assertThat(error.getMessage().length()).isGreaterThan(bytes / 2));
      assertThat(run(client, "SELECT 1")).containsExactly(1);
    }
  }

  private static long copyOut(Connection client, String sql) throws Exception {
    return client
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut(sql, OutputStream.nullOutputStream());
  }
}
