package reprise.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * A seeded client whose results depend on its settings, its prepared statements and others' open
 * transactions, so that a slice which loses any of them mismatches.
 */
final class MixedClient {
  static final String SCHEMA =
      """
      CREATE TABLE account (id int PRIMARY KEY, cents int CHECK (cents > -1000000), memo text,
        twice int GENERATED ALWAYS AS (2 * cents) STORED);
      ALTER TABLE account ALTER memo SET STORAGE EXTERNAL;
      INSERT INTO account SELECT i, 100, repeat(md5(i::text), 200) FROM generate_series(1, 12) i;
      CREATE TABLE entry (id bigserial PRIMARY KEY, account int REFERENCES account, tags text[],
        at timestamptz DEFAULT now());
      CREATE TABLE audit (account int, cents int);
      CREATE TABLE seat (name text PRIMARY KEY, place int UNIQUE);
      CREATE TABLE tally (client int, n int);
      ALTER TABLE tally REPLICA IDENTITY FULL;
      INSERT INTO tally SELECT i, 0 FROM generate_series(0, 20) i;
      CREATE TABLE rate (id int PRIMARY KEY, cents int);
      INSERT INTO rate VALUES (1, 0);
      CREATE TYPE size AS ENUM ('s');
      CREATE DOMAIN carton AS size;
      CREATE TABLE depot (id carton, code char(3), stock int, PRIMARY KEY (id, code));
      INSERT INTO depot VALUES ('s', 'ab', 0);
      """;

  private static final Set<String> EXPECTED = Set.of("40001", "40P01", "23505");

  private final Connection connection;
  private final Connection direct;
  private final SplittableRandom random;
  private final int number;

  /** {@code direct} bypasses the gateways. */
  MixedClient(Connection connection, Connection direct, long seed, int number) {
    this.connection = connection;
    this.direct = direct;
    this.number = number;
    random = new SplittableRandom(seed * 100 + number);
  }

  void run(int turns) throws Exception {
    run("PREPARE balance(int) AS SELECT cents + 0 FROM account WHERE id = $1");
    for (int turn = 0; turn < turns; turn++) {
      try {
        takeTurn(1 + random.nextInt(12), random.nextInt(100));
      } catch (SQLException error) {
        if (!EXPECTED.contains(error.getSQLState())) {
          throw error;
        }
        run("ROLLBACK");
      }
    }
  }

  private void takeTurn(int id, int value) throws Exception {
    switch (random.nextInt(14)) {
      case 0, 1, 2 -> transfer("READ COMMITTED", id, value);
      case 3 -> transfer("REPEATABLE READ", id, value);
      case 4 -> run("SET TimeZone = 'Etc/GMT+" + id + "'");
      case 5 -> Rig.run(connection, "SELECT set_config('app.tenant', ?, false)", "t" + value);
      case 6 -> {
        run("BEGIN");
        run("SET app.mode = " + value);
        run("SET LOCAL app.step = 1");
        run(value % 2 == 0 ? "COMMIT" : "ROLLBACK");
      }
      case 7 -> {
        run("DEALLOCATE balance");
        run("PREPARE balance(int) AS SELECT cents + " + value + " FROM account WHERE id = $1");
      }
      case 8 -> Rig.execute(direct, "UPDATE rate SET cents = cents + 1");
      case 9 ->
          run(
              value < 70
                  ? "UPDATE tally SET n = n + 1 WHERE client = " + number
                  : "UPDATE depot SET stock = stock + 1");
      case 10 -> {
        String seat = "'" + number + "-" + id % 3 + "'";
        run(
            switch (value % 3) {
              case 0 -> "INSERT INTO seat VALUES (%s, %d)".formatted(seat, 10 * number + id % 4);
              case 1 -> "DELETE FROM seat WHERE name = " + seat;
              default -> "UPDATE seat SET name = '%d-1' WHERE name = %s".formatted(number, seat);
            });
      }
      default -> {
        run("EXECUTE balance(" + id + ")");
        run(
            "SELECT timestamptz '2020-01-01 00:00Z'::text, current_setting('app.tenant', true),"
                + " current_setting('app.mode', true), current_setting('app.step', true)");
        run("SELECT cents FROM rate WHERE id = 1");
        run("SELECT count(*) FROM entry WHERE account = " + id);
        run("SELECT count(*) FROM rate WHERE nullif(id, " + id + ") = NULL");
      }
    }
  }

  private void transfer(String isolation, int id, int cents) throws Exception {
    run("BEGIN ISOLATION LEVEL " + isolation);
    Rig.run(connection, "SELECT sum(twice) FROM account");
    Rig.run(connection, "UPDATE account SET cents = cents - ? WHERE id = ?", cents, id);
    Thread.sleep(random.nextInt(15));
    run("INSERT INTO entry (account, tags) VALUES (" + id + ", '{NULL}')");
    Rig.run(connection, "INSERT INTO audit VALUES (?, ?)", id, cents);
    Rig.run(connection, "SELECT cents, md5(memo) FROM account WHERE id = ?", id);
    run(cents < 10 ? "ROLLBACK" : "COMMIT");
  }

  private void run(String sql) throws SQLException {
    Rig.execute(connection, sql);
  }
}
