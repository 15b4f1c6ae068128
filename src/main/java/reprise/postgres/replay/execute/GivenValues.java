package reprise.postgres.replay.execute;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import reprise.postgres.analysis.generated.ExecutionValues.Given;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.prepare.StandIns;

/** Hands a step's clock and generated values to the {@link StandIns}, in one prepared statement. */
final class GivenValues {
  private static final int MOST_AT_ONCE = 8;
  private static final String SEPARATOR = "\u001F";

  private record Form(String setter, boolean setsClock, int slots) {
    String text() {
      var text = new StringJoiner(", ", "SELECT ", "");
      int used = 0;
      if (setsClock) {
        text.add(setter + "('reprise.now', $" + ++used + ", true)");
      }
      for (int i = 0; i < slots; i++, used += 3) {
        text.add(
            "%s(reprise.slot(coalesce(pg_catalog.to_regclass(%s), '-'), %s), %s, true)"
                .formatted(setter, decoded(used + 1), decoded(used + 2), decoded(used + 3)));
      }
      return text.toString();
    }

    private static String decoded(int parameter) {
      return "pg_catalog.convert_from($" + parameter + ", 'UTF8')";
    }
  }

  private static final Map<Form, String> TEXTS = new ConcurrentHashMap<>();

  private GivenValues() {}

  /** {@code setter} is the name of {@code set_config}, or of what stands for it. */
  static void send(
      ReplayConnection link, Directions directions, String setter, Pipe.Listener listener) {
    link.givenClock = directions.inputs.now == 0 ? link.givenClock : directions.inputs.now;
    send(
        link,
        directions.inputs.now,
        StoredCalls.inPages(directions.inputs.given),
        setter,
        listener);
  }

  /** Follows the statement, and takes back what must not outlast it. */
  static void takeBack(ReplayConnection link, Directions directions, String setter) {
    if (StoredCalls.stopsClock(directions.inputs.given)) {
      send(link, 0, List.of(StoredCalls.RUNNING_CLOCK), setter, Pipe.UNHEARD);
    }
  }

  /** Follows a client's RESET ALL, for what its commit may yet run. SET takes no snapshot. */
  static void restoreClock(ReplayConnection link) {
    if (link.givenClock != 0) {
      link.send("SET LOCAL reprise.now = '" + time(link.givenClock) + "'", List.of(), Pipe.UNHEARD);
    }
  }

  private static String time(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
  }

  private static void send(
      ReplayConnection link, long now, List<Given> given, String setter, Pipe.Listener listener) {
    boolean setsClock = now != 0;
    for (int from = 0; setsClock || from < given.size(); from += MOST_AT_ONCE) {
      List<Given> part = given.subList(from, Math.min(given.size(), from + MOST_AT_ONCE));
      var arguments = new ArrayList<String>(1 + 3 * part.size());
      if (setsClock) {
        arguments.add(time(now));
      }
      for (Given it : part) {
        arguments.add(SessionSetup.bytea(it.relation()));
        arguments.add(SessionSetup.bytea(it.column()));
        arguments.add(SessionSetup.bytea(list(it)));
      }
      var form = new Form(setter, setsClock, part.size());
      link.send(TEXTS.computeIfAbsent(form, Form::text), arguments, listener);
      setsClock = false;
    }
  }

  /**
   * A sequence's last value is listed like the others, which {@code reprise.redraw} takes faster.
   * An empty one must not look like the list's end.
   */
  private static String list(Given given) {
    String list = String.join(SEPARATOR, given.values());
    if (!given.values().isEmpty() && given.values().getLast().isEmpty()) {
      return list + SEPARATOR;
    }
    int colon = given.column().isEmpty() ? list.lastIndexOf(':') : -1;
    if (colon < 0) {
      return list;
    }
    String last = list.substring(colon + 1);
    return last.equals(list.substring(list.lastIndexOf(SEPARATOR) + 1, colon))
        ? list.substring(0, colon) + SEPARATOR + ">" + last
        : list;
  }
}
