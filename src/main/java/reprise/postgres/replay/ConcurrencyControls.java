package reprise.postgres.replay;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reprise.postgres.base.Definitions;
import reprise.postgres.base.Definitions.Definition;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/**
 * The locks and sequence values that a database's code takes, and the isolation levels, timeouts
 * and {@link Reported} settings that it sets. A replay keeps production's order and values whatever
 * these are, so no result shows a change to them.
 */
final class ConcurrencyControls {
  private static final Set<String> SETTINGS =
      Arrays.stream(OverriddenDefault.values())
          .map(OverriddenDefault::settingName)
          .collect(Collectors.toSet());

  private static final Predicate<String> TURNS_OFF =
      Pattern.compile("'?\\w+_timeout'? (to|=|,) (0|'0')").asMatchPredicate();

  private static final List<String> ROW_LOCKS =
      List.of("for update", "for no key update", "for share", "for key share");

  /** A routine's body is a string, and its dynamic SQL is one inside that. */
  private static final int STRING_DEPTH = 2;

  /** What some code holds, as text. {@code names} are the words by which it may run other code. */
  private record Found(
      List<String> locks,
      List<String> draws,
      Set<String> settings,
      Set<String> reported,
      Set<String> names) {
    Found() {
      this(new ArrayList<>(), new ArrayList<>(), new HashSet<>(), new HashSet<>(), new HashSet<>());
    }
  }

  private final Map<String, List<Definition>> code;
  private final Map<String, Found> read = new HashMap<>();
  private final Reported reported;

  private ConcurrencyControls(Definitions definitions, Reported reported) {
    this.reported = reported;
    code =
        definitions.only("routine|operator|trigger|rule|policy").all().stream()
            .filter(it -> !(it.kind().equals("trigger") && it.text().matches("(?s).* [DR]")))
            .collect(groupingBy(Definition::name));
  }

  /**
   * The changes since the restore that may matter, in words.
   *
   * @param sessions the most that the capture has at once
   */
  static List<String> changes(AsRestored restored, int sessions, Reported reported) {
    var before = new ConcurrencyControls(restored.original, reported);
    var after = new ConcurrencyControls(restored.definitions, reported);
    var names = new TreeSet<>(restored.changedCode());
    names.retainAll(
        restored.definitions.all().stream().map(Definition::name).collect(Collectors.toSet()));
    var lostLocks = new ArrayList<String>();
    var lostDraws = new ArrayList<String>();
    var otherSettings = new ArrayList<String>();
    var otherReports = new ArrayList<String>();
    for (String name : names) {
      Found old = before.reachedFrom(name);
      Found now = after.reachedFrom(name);
      now.locks.forEach(old.locks::remove);
      if (sessions > 1 && !old.locks.isEmpty()) {
        lostLocks.add("%s (%s)".formatted(name, old.locks.getFirst()));
      }
      if (now.draws.size() < old.draws.size()) {
        lostDraws.add(name);
      }
      if (!old.reported.equals(now.reported)) {
        otherReports.add(name);
      }
      // Turning a timeout off fails no client.
      now.settings.removeIf(it -> TURNS_OFF.test(it) && !old.settings.contains(it));
      if (!old.settings.equals(now.settings)) {
        otherSettings.add(name);
      }
    }
    var changes = new ArrayList<String>();
    if (!lostLocks.isEmpty()) {
      changes.add(
          "a replay keeps production's order, so it cannot judge code that no longer takes a lock"
              + " as it did: "
              + String.join(", ", lostLocks));
    }
    if (!lostDraws.isEmpty()) {
      changes.add(
          "a replay hands out production's values, so it cannot judge code that draws from"
              + " sequences in fewer places: "
              + String.join(", ", lostDraws));
    }
    if (!otherSettings.isEmpty()) {
      changes.add(
          "a replay does not apply the isolation level or timeout that this changed code sets: "
              + String.join(", ", otherSettings));
    }
    if (!otherReports.isEmpty()) {
      changes.add(
          "this changed code sets otherwise what the server reports to its client, such as the time"
              + " zone: "
              + String.join(", ", otherReports));
    }
    return changes;
  }

  private Found reachedFrom(String name) {
    var all = new Found();
    var open = new ArrayDeque<>(List.of(name));
    all.names.add(name);
    while (!open.isEmpty()) {
      Found one = read.computeIfAbsent(open.remove(), this::read);
      all.locks.addAll(one.locks);
      all.draws.addAll(one.draws);
      all.settings.addAll(one.settings);
      all.reported.addAll(one.reported);
      one.names.stream().filter(all.names::add).forEach(open::add);
    }
    return all;
  }

  private Found read(String name) {
    var found = new Found();
    code.getOrDefault(name, List.of())
        .forEach(it -> read(Tokens.of(it.text()), STRING_DEPTH, found));
    found.names.retainAll(code.keySet());
    return found;
  }

  private void read(Tokens sql, int depth, Found found) {
    for (int i = 0; i < sql.size(); i++) {
      String name = sql.name(i);
      found.names.add(name);
      reported.setAt(sql, i, depth < STRING_DEPTH).ifPresent(found.reported::add);
      if (SETTINGS.contains(name) || SETTINGS.contains(sql.string(i).toLowerCase(Locale.ROOT))) {
        found.settings.add(sql.slice(i, i + 3).canonical());
      } else if (name.matches("pg_(try_)?advisory_(xact_)?lock.*")) {
        found.locks.add("%s(%s)".formatted(name, sql.inside(i + 1).canonical()));
      } else if (name.equals("nextval")) {
        found.draws.add(sql.inside(i + 1).canonical());
      } else if (sql.is(i, "lock") && (i == 0 || sql.isAny(i - 1, Tokens.BEFORE_COMMAND))) {
        found.locks.add(sql.slice(i, sql.find(i, Set.of(";"))).canonical());
      } else if (sql.is(i, "for")) {
        readRowLock(sql.slice(i, sql.find(i, Set.of(";"))), found);
      } else if (depth > 0 && sql.is(i, Token.Kind.STRING)) {
        read(Tokens.of(sql.string(i)), depth - 1, found);
      }
    }
  }

  private static void readRowLock(Tokens clause, Found found) {
    String waiting =
        clause.has("nowait") ? " nowait" : clause.has("skip", "locked") ? " skip locked" : "";
    ROW_LOCKS.stream()
        .filter(lock -> clause.is(0, lock.split(" ")))
        .forEach(lock -> found.locks.add((lock + waiting).toUpperCase(Locale.ROOT)));
  }
}
