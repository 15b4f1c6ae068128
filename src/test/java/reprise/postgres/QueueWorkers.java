package reprise.postgres;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Sessions that add, take, delete and give back jobs, in overlapping transactions. None waits. */
final class QueueWorkers {
  static final String SCHEMA =
      """
      CREATE TABLE job (id int PRIMARY KEY, kind int);
      INSERT INTO job SELECT i, i % 2 FROM generate_series(1, 9) i;
      """;

  private static final int SESSIONS = 8;
  private static final int PRODUCERS = 3;
  private static final int TURNS = 1200;

  private static final List<String> TAKES =
      List.of(
          "id FROM job ORDER BY id LIMIT 1",
          "j.* FROM job j ORDER BY j.id LIMIT 2",
          "id, kind FROM job ORDER BY id DESC LIMIT 1",
          "* FROM job WHERE kind = 1 ORDER BY id LIMIT 3",
          "id AS job, kind AS id FROM job ORDER BY id, job LIMIT 1",
          "id FROM job ORDER BY kind, id LIMIT 1");

  private final Connection connection;
  private final List<Integer> held = new ArrayList<>();

  private QueueWorkers(Connection connection) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
  }

  static void takeTurns(Rig rig, SplittableRandom random) throws Exception {
    var all = new ArrayList<QueueWorkers>();
    try {
      while (all.size() < SESSIONS) {
        all.add(new QueueWorkers(rig.connect()));
      }
      for (int turn = 0; turn < TURNS; turn++) {
        int session = random.nextInt(SESSIONS);
        if (session < PRODUCERS) {
          all.get(session).add(10_000 * random.nextInt(20) + 10 + turn, random.nextInt(2));
        } else {
          all.get(session).work(random);
        }
      }
    } finally {
      for (QueueWorkers each : all) {
        each.connection.commit();
        each.connection.close();
      }
    }
  }

  private void add(int id, int kind) throws SQLException {
    Rig.execute(connection, "INSERT INTO job VALUES (%d, %d)".formatted(id, kind));
    connection.commit();
  }

  private void work(SplittableRandom random) throws SQLException {
    if (held.isEmpty()) {
      take(TAKES.get(random.nextInt(TAKES.size())));
      return;
    }
    for (int id : held) {
      int fate = random.nextInt(12);
      if (fate > 0) {
        String write = fate == 1 ? "UPDATE job SET kind = 1" : "DELETE FROM job";
        Rig.execute(connection, write + " WHERE id = " + id);
      }
    }
    held.clear();
    if (random.nextInt(12) == 0) {
      connection.rollback();
    } else {
      connection.commit();
    }
  }

  private void take(String query) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT " + query + " FOR UPDATE SKIP LOCKED")) {
      while (rows.next()) {
        held.add(rows.getInt(1));
      }
    }
  }
}
