package reprise.postgres;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import reprise.host.PostgresServer;
import reprise.host.PrivateFiles;

/** Makes a script's test server a physical clone of production. */
final class ScriptClone {
  /** The test URL's database, since a clone's own becomes a closed template. */
  static final String LOBBY = "lobby";

  private static final int MOST_TRIES = 1200;

  private ScriptClone() {}

  /** Replaces the test server by a backup of production as it is now, and promotes that. */
  static void take(Rig rig) throws IOException, SQLException, InterruptedException {
    PostgresServer test = rig.test;
    Path data = test.dataFolder();
    if (Files.exists(data.resolve("postmaster.pid"))) {
      test.crash();
    }
    PrivateFiles.delete(data);
    test.run(
        "pg_basebackup",
        "--pgdata=data",
        "--dbname=" + rig.production.url(),
        "--checkpoint=fast",
        "--no-sync");
    Files.write(
        data.resolve("postgresql.conf"),
        List.of("port = " + test.port(), "restore_command = 'false'", "hot_standby = off"),
        APPEND);
    // Its roles have production's passwords.
    Files.writeString(data.resolve("pg_hba.conf"), "host all all 127.0.0.1/32 trust\n");
    Files.createFile(data.resolve("recovery.signal"));
    test.startAgain();
    awaitPromotion(test);
  }

  /** Without hot standby, it takes no connection before. */
  private static void awaitPromotion(PostgresServer server)
      throws SQLException, InterruptedException {
    for (int tries = 0; ; tries++) {
      try {
        server.connect(LOBBY).close();
        return;
      } catch (SQLException recovering) {
        if (tries == MOST_TRIES) {
          throw recovering;
        }
        Thread.sleep(100);
      }
    }
  }
}
