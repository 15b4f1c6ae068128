package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.harness.Running;

/** Unmodified pgbench on both gateways at once, replayed across an upgrade. */
// Cores: 3, sees 16
class PgbenchIT {
  private static final String SCHEMA =
      """
      CREATE TABLE stock (id int PRIMARY KEY, grp int NOT NULL, qty int NOT NULL CHECK (qty >= 0));
      INSERT INTO stock SELECT i, i % 4, 2 FROM generate_series(1, 20) i;
      CREATE TABLE seen (id int PRIMARY KEY, n bigint NOT NULL);
      """;
  private static final String CONTENDED =
      """
      \\set a random(1, 20)
      \\set b random(greatest(1, :a - 1), 20)
      \\set k random(1, 3000)
      BEGIN ISOLATION LEVEL CHOSEN;
      SELECT qty FROM stock WHERE id = :a \\gset
      UPDATE stock SET qty = qty - 1 WHERE id = :a AND qty > 0;
      SELECT sum(qty), count(*) FROM stock WHERE grp = :b % 4;
      UPDATE stock SET qty = (qty + :qty + 1) % 4 WHERE id = :b;
      INSERT INTO seen VALUES (:k, :qty) ON CONFLICT (id) DO UPDATE SET n = seen.n * 3 % 1000003 + 1;
      \\if :k % 10 = 0
      ROLLBACK;
      \\else
      COMMIT;
      \\endif
      """;
  private static final String AUTOCOMMIT =
      """
      \\set a random(1, 20)
      \\set k random(1, 50)
      SELECT qty FROM stock WHERE id = :a \\gset
      UPDATE stock SET qty = (qty * 7 + :qty + 1) % 1009 WHERE id = :a;
      SELECT id, qty FROM stock WHERE id BETWEEN :a AND :a + 3 ORDER BY qty, id;
      INSERT INTO seen VALUES (:k, :qty) ON CONFLICT DO NOTHING;
      DELETE FROM seen WHERE id = :a;
      """;

  private static Rig rig;

  @BeforeAll
  static void start() {
    rig = new Rig(true);
  }

  @AfterAll
  static void stop() {
    rig.close();
  }

  @Test
  void builtInWorkloadInEveryModeStartedAndStoppedUnderLoad() throws Exception {
    rig.reset("");
    rig.cluster.pgbench(Rig.GATEWAY, "-i", "-s", "2").await().expect(0);
    try (Running background =
        rig.cluster.pgbench(Rig.OTHER_GATEWAY, "-n", "-c4", "-R200", "-T300")) {
      String capture =
          rig.capture(
              () -> {
                rig.cluster.pgbench(Rig.GATEWAY, "-c2", "-t5").await().expect(0);
                inEveryMode(List.of("-b", "tpcb-like"));
              });
      assertThat(background.isAlive()).isTrue();
      assertThat(rig.expectConsistent(capture).get("reads").asLong()).isGreaterThan(2000);
    }
  }

  @Test
  void tablesThatAreMadeAndLoadedDuringTheCapture() throws Exception {
    rig.reset("");
    rig.expectConsistent(
        rig.capture(
            () -> {
              rig.cluster.pgbench(Rig.GATEWAY, "-i", "--foreign-keys").await().expect(0);
              rig.cluster.pgbench(Rig.GATEWAY, "-c8", "-t20").await().expect(0);
            }));
  }

  @ParameterizedTest
  @ValueSource(strings = {"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE", "autocommit"})
  void contendedScriptsInEveryMode(String isolation) throws Exception {
    rig.reset(SCHEMA);
    Path script = rig.cluster.folder().resolve("script.sql");
    Files.writeString(
        script,
        isolation.equals("autocommit") ? AUTOCOMMIT : CONTENDED.replace("CHOSEN", isolation));
    String capture = rig.capture(() -> inEveryMode(List.of("-f", script.toString())));
    assertThat(rig.expectConsistent(capture).get("reads").asLong()).isGreaterThan(2000);
  }

  /** 66 clients at once: a third in each protocol mode. */
  private static void inEveryMode(List<String> script) {
    var running = new ArrayList<Running>();
    for (String mode : List.of("simple", "extended", "prepared")) {
      var flags = new ArrayList<>(List.of("-n", "-c22", "-t40", "-M", mode));
      flags.addAll(script);
      String gateway = running.size() == 1 ? Rig.OTHER_GATEWAY : Rig.GATEWAY;
      running.add(rig.cluster.pgbench(gateway, flags.toArray(String[]::new)));
    }
    running.forEach(pgbench -> pgbench.await().expect(0));
  }
}
