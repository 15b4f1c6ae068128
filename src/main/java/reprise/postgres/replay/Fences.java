package reprise.postgres.replay;

import java.util.Map;
import reprise.model.Failure;
import reprise.postgres.server.Database;
import reprise.postgres.text.Outside;

/**
 * The test database's functions that stop a request as it is about to act outside that database, or
 * to become the test URL's user. They get what the analysis of statements cannot foresee.
 */
final class Fences {
  private static final String ASSERT_FAILURE = "P0004";

  private Fences() {}

  static void install(Database database) {
    database.execute(
        Database.script(Fences.class, "fences.sql")
            .replace("{outside}", Database.literal(Outside.asPattern())));
  }

  /** Ends the run if one has stopped the request, since later requests need its other work. */
  static void requireUntouched(long position, Map<Character, String> error) {
    if (ASSERT_FAILURE.equals(error.get('C')) && "reprise".equals(error.get('s'))) {
      throw Failure.failed(
          "request %d %s, so it was stopped. That was not known before it ran"
              .formatted(position, error.get('M')));
    }
  }
}
