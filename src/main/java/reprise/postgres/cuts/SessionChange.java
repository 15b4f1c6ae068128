package reprise.postgres.cuts;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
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
    private static final Pattern OF_USER =
        Pattern.compile("(?i)\\b(role|authorization|session_authorization|discard)\\b");

    /**
     * A change may depend on earlier ones, and keeps those from being superseded: a PREPARE on any
     * setting, and any change on who the user is.
     */
    private record Key(Kind kind, String name, int dependentsBefore) {}

    private final Map<Key, SessionChange> changes = new LinkedHashMap<>();
    private int prepares;
    private int others;

    void add(SessionChange change) {
      switch (change.kind) {
        case PREPARE -> prepares++;
        case DEALLOCATE -> changes.remove(new Key(Kind.PREPARE, change.name, 0));
        case DEALLOCATE_ALL -> changes.keySet().removeIf(it -> it.kind == Kind.PREPARE);
        default -> {}
      }
      boolean ofUser = isOfUser(change);
      others += ofUser ? 0 : 1;
      var key =
          new Key(
              change.kind, change.name, ofUser ? others : change.kind == Kind.SET ? prepares : 0);
      changes.remove(key);
      changes.put(key, change);
    }

    /** Changes of the user supersede each other once nothing is left between them. */
    List<SessionChange> inOrder() {
      var kept = new ArrayList<SessionChange>();
      var later = new HashSet<String>();
      for (SessionChange change : List.copyOf(changes.values()).reversed()) {
        if (!isOfUser(change)) {
          later.clear();
          kept.add(change);
        } else if (later.add(change.name)) {
          kept.add(change);
        }
      }
      return kept.reversed();
    }

    private static boolean isOfUser(SessionChange change) {
      return (change.kind == Kind.SET || change.kind == Kind.DEALLOCATE_ALL)
          && OF_USER.matcher(change.name).find();
    }
  }
}
