package reprise.postgres.state.cut;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
  /** The names of advisory locks begin so. */
  public static final String LOCK = "lock ";

  boolean takesLock() {
    return kind == Kind.ACQUIRE && name.startsWith(LOCK);
  }

  /** What it does. */
  public enum Kind {
    CONNECT,
    SET,
    /** Its transaction was rolled back, which still leaves a custom setting defined. */
    SET_AND_ROLL_BACK,
    PREPARE,
    DEALLOCATE,
    DEALLOCATE_ALL,
    DISCONNECT,
    /**
     * It takes a long advisory lock, or makes a temporary table that is empty between transactions.
     */
    ACQUIRE,
    /** It gives up what it acquired under that name. This is not run. */
    RELEASE
  }

  /** Those of a session's changes so far that later ones have not superseded. */
  static final class History {
    private static final Pattern OF_USER =
        Pattern.compile("(?i)\\b(role|authorization|session_authorization|discard)\\b");

    private static final Pattern OF_SESSION_USER =
        Pattern.compile("(?i)\\b(session[\\s_]+authorization|discard)\\b");

    /** The settings that decide how a statement's text is read, or a value is cast. */
    private static final Pattern OF_READING =
        Pattern.compile(
            "(?i)(?<![\\w.])(client_encoding|names|standard_conforming_strings|backslash_quote"
                + "|time\\s*zone\\w*|datestyle|intervalstyle|extra_float_digits|bytea_output"
                + "|lc_(monetary|numeric|time)|search_path|schema|default_text_search_config"
                + "|xml\\s*(binary|option)|array_nulls|transform_null_equals|quote_all_identifiers"
                + "|reset\\s+all)(?![\\w.])");

    /** The one of those whose value is itself looked up, by the search path. */
    private static final Pattern SEARCH_CONFIGURATION =
        Pattern.compile("(?i)default_text_search_config");

    /**
     * A change may depend on earlier ones, and keeps those from being superseded: a PREPARE on any
     * setting, and any change on who the user is.
     */
    private record Key(Kind kind, String name, int dependentsBefore) {}

    /** One that was in force between the changes with these numbers. */
    private record Superseded(long from, long until, SessionChange change) {}

    private final Map<Key, Long> numbers = new HashMap<>();
    private final TreeMap<Long, SessionChange> changes = new TreeMap<>();

    /** Settings under which a SET that still counts may have got its value, or its role. */
    private final List<Superseded> superseded = new ArrayList<>();

    private int neededLastTime;
    private long count;
    private int prepares;
    private int others;
    private final Set<String> prepared = new HashSet<>();

    void add(SessionChange change) {
      switch (change.kind) {
        case RELEASE -> {
          remove(new Key(Kind.ACQUIRE, change.name, 0));
          return;
        }
        case ACQUIRE -> prepares++;
        case PREPARE -> {
          prepares++;
          prepared.add(change.name);
        }
        case DEALLOCATE -> {
          remove(new Key(Kind.PREPARE, change.name, 0));
          prepared.remove(change.name);
        }
        case DEALLOCATE_ALL -> {
          prepared.forEach(name -> remove(new Key(Kind.PREPARE, name, 0)));
          prepared.clear();
        }
        default -> {}
      }
      boolean ofUser = isOfUser(change);
      others += ofUser ? 0 : 1;
      var key =
          new Key(
              change.kind, change.name, ofUser ? others : change.kind == Kind.SET ? prepares : 0);
      remove(key);
      numbers.put(key, count);
      changes.put(count++, change);
      // A sweep may walk all the changes, so the more there are, the rarer it is.
      if (superseded.size() > 2 * neededLastTime + changes.size()) {
        dropUnneeded();
      }
    }

    private void remove(Key key) {
      Long number = numbers.remove(key);
      if (number == null) {
        return;
      }
      SessionChange old = Objects.requireNonNull(changes.remove(number));
      if (isOfSessionUser(old)
          || (old.kind == Kind.SET && !isOfUser(old) && OF_READING.matcher(old.name).find())) {
        superseded.add(new Superseded(number, count, old));
      }
    }

    private void dropUnneeded() {
      var configurations = new TreeSet<Long>();
      superseded.stream()
          .filter(it -> SEARCH_CONFIGURATION.matcher(it.change.name).find() && isNeeded(it))
          .forEach(it -> configurations.add(it.from));
      superseded.removeIf(
          it -> !isNeeded(it) && configurations.subSet(it.from, false, it.until, false).isEmpty());
      neededLastTime = superseded.size();
    }

    private boolean isNeeded(Superseded old) {
      return changes.subMap(old.from, old.until).values().stream()
          .anyMatch(isOfUser(old.change) ? History::isOfRole : History::setsAValue);
    }

    private static boolean setsAValue(SessionChange change) {
      return (change.kind == Kind.SET && !isOfUser(change))
          || change.kind == Kind.SET_AND_ROLL_BACK;
    }

    /**
     * Changes of the user supersede each other once nothing is left between them. The session user
     * decides which role may be taken.
     */
    List<SessionChange> inOrder() {
      dropUnneeded();
      var all = new TreeMap<>(changes);
      superseded.forEach(it -> all.put(it.from, it.change));
      var kept = new ArrayList<SessionChange>();
      var laterRoles = new HashSet<String>();
      var laterSessionUsers = new HashSet<String>();
      for (SessionChange change : all.descendingMap().values()) {
        if (!isOfUser(change)) {
          laterRoles.clear();
        }
        if (isOfSessionUser(change)) {
          if (laterSessionUsers.add(change.name)) {
            kept.add(change);
          }
        } else if (!isOfUser(change) || laterRoles.add(change.name)) {
          laterSessionUsers.clear();
          kept.add(change);
        }
      }
      return kept.reversed();
    }

    private static boolean isOfRole(SessionChange change) {
      return isOfUser(change) && !isOfSessionUser(change);
    }

    private static boolean isOfSessionUser(SessionChange change) {
      return isOfUser(change) && OF_SESSION_USER.matcher(change.name).find();
    }

    private static boolean isOfUser(SessionChange change) {
      return (change.kind == Kind.SET || change.kind == Kind.DEALLOCATE_ALL)
          && OF_USER.matcher(change.name).find();
    }
  }
}
