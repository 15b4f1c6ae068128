package reprise.postgres.gateway.record;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.TemporaryRoutine;
import reprise.postgres.sql.text.Verb;

/**
 * Remembers which sequences a session's temporary routines draw from, since no catalog has them. If
 * it is out of date, a draw is only not recorded.
 */
final class TemporaryDraws {
  private static final int MAX_ROUTINES = 256;

  private final Map<String, List<Long>> byRoutine = new HashMap<>(0);

  /** Takes the session's next statement, and gives the sequences to probe around it. */
  List<Long> around(StatementShapes.Shape shape, StatementShapes shapes) {
    if (shape.verb() == Verb.SCHEMA) {
      TemporaryRoutine.definedBy(shape.tokens())
          .ifPresent(it -> remember(it.name(), shapes.drawsIn(shape.tokens())));
      return shape.sequences();
    }
    if (byRoutine.isEmpty() || !shape.tokens().has("pg_temp") || shapes.peeks(shape.tokens())) {
      return shape.sequences();
    }
    var all = new TreeSet<>(shape.sequences());
    TemporaryRoutine.calledBy(shape.tokens())
        .forEach(name -> all.addAll(byRoutine.getOrDefault(name, List.of())));
    return List.copyOf(all);
  }

  private void remember(String routine, List<Long> sequences) {
    if (byRoutine.size() == MAX_ROUTINES) {
      byRoutine.clear();
    }
    byRoutine.put(routine, sequences);
  }
}
