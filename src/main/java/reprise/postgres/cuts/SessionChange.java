package reprise.postgres.cuts;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import reprise.model.Call;

/**
 * A step whose effect on its session outlasts its transaction. A slice repeats those before its
 * cut, to give the session its settings and prepared statements.
 *
 * @param place that of its transaction's first step
 * @param name what it sets, prepares or deallocates. Of two changes of one kind and name, only the
 *     later counts.
 */
public record SessionChange(long place, long session, Kind kind, String name, Call call) {
  /** What it does. */
  public enum Kind {
    CONNECT,
    SET,
    /** Its transaction was rolled back, which still leaves a custom setting defined. */
    SET_AND_ROLL_BACK,
    PREPARE,
    DEALLOCATE,
    DEALLOCATE_ALL,
    DISCONNECT
  }

  /** Those of a session's changes so far that later ones have not superseded. */
  static final class History {
    /** A PREPARE may depend on the settings before it, so it keeps them from being superseded. */
    private record Key(Kind kind, String name, int preparesBefore) {}

    private final Map<Key, SessionChange> changes = new LinkedHashMap<>();
    private int prepares;

    void add(SessionChange change) {
      switch (change.kind) {
        case PREPARE -> prepares++;
        case DEALLOCATE -> changes.remove(new Key(Kind.PREPARE, change.name, 0));
        case DEALLOCATE_ALL -> changes.keySet().removeIf(it -> it.kind == Kind.PREPARE);
        default -> {}
      }
      var key = new Key(change.kind, change.name, change.kind == Kind.SET ? prepares : 0);
      changes.remove(key);
      changes.put(key, change);
    }

    Collection<SessionChange> inOrder() {
      return changes.values();
    }
  }
}
