package reprise.postgres.replay.change;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.directions.ReportedParameters;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.sqltext.Token;

/**
 * The locks and sequence values that a database's code takes, and the isolation levels, timeouts
 * and {@link ReportedParameters} settings that it sets. A replay keeps production's order and
 * values whatever these are, so no result shows a change to them.
 */
final class UnseenEffects {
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

  private static final String COMPUTING = "routine|operator|rule";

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

    boolean sets() {
      return names.contains("setval");
    }
  }

  private final Map<String, List<Definition>> code;
  private final Map<String, Found> read = new HashMap<>();
  private final ReportedParameters reported;

  private UnseenEffects(RestoredCode definitions, ReportedParameters reported) {
    this.reported = reported;
    code = running(definitions).all().stream().collect(groupingBy(Definition::name));
  }

  /** The changed routines, operators and views, and those that use them. */
  static Set<String> computing(AsRestored restored) {
    return restored
        .definitions
        .only(COMPUTING)
        .withUsers(
            Stream.of(restored.changed(), restored.replaced())
                .flatMap(it -> it.only(COMPUTING).all().stream().map(Definition::name))
                .toList());
  }

  /** The unchanged routines whose arguments may decide what they lock or do to sequences. */
  static Set<String> actors(AsRestored restored, boolean concurrent) {
    RestoredCode routines = restored.definitions.only("routine");
    var names = new TreeSet<>(drawing(routines).varying());
    names.addAll(
        new CodeWithUnseenEffects(routines, sql -> scan(sql).sets() || (concurrent && locks(sql)))
            .names);
    names.removeAll(computing(restored));
    return names;
  }

  /** Whether a client's statement has one itself. Outside a block, results show drawn values. */
  static boolean areIn(Tokens sql, boolean concurrent) {
    boolean block = sql.is(0, "do");
    Found found = new Found();
    read(sql, block ? STRING_DEPTH : 0, found, null);
    return (concurrent && !found.locks.isEmpty())
        || (block && (found.sets() || !found.draws.isEmpty()));
  }

  /**
   * The changes since the restore that may matter, in words.
   *
   * @param sessions the most that the capture has at once
   */
  static List<String> changes(AsRestored restored, int sessions, ReportedParameters reported) {
    var before = new UnseenEffects(restored.original, reported);
    var after = new UnseenEffects(restored.definitions, reported);
    var names = new TreeSet<>(restored.changedCode());
    names.retainAll(
        restored.definitions.all().stream().map(Definition::name).collect(Collectors.toSet()));
    if (names.isEmpty()) {
      return List.of();
    }
    Set<String> computing = computing(restored);
    Set<String> movedLocks =
        sessions > 1
            ? new CodeWithUnseenEffects(running(restored.original), UnseenEffects::locks)
                .steeredOtherwise(restored, computing)
            : new TreeSet<>();
    CodeWithUnseenEffects drawing = drawing(restored.original);
    Set<String> varying = drawing.varying();
    varying.addAll(drawing(restored.definitions).varying());
    Set<String> otherDraws = drawing.steeredOtherwise(restored, computing);
    otherDraws.retainAll(varying);
    Set<String> otherPositions =
        new CodeWithUnseenEffects(restored.original.only(COMPUTING), sql -> scan(sql).sets())
            .steeredOtherwise(restored, computing);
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
        movedLocks.remove(name);
      }
      if (now.draws.size() < old.draws.size()) {
        lostDraws.add(name);
        otherDraws.remove(name);
      }
      if (!old.reported.equals(now.reported)
          || now.reported.contains(ReportedParameters.COMPUTED)) {
        otherReports.add(name);
      }
      // Turning a timeout off fails no client.
      now.settings.removeIf(it -> TURNS_OFF.test(it) && !old.settings.contains(it));
      if (!old.settings.equals(now.settings)) {
        otherSettings.add(name);
      }
    }
    String order = "a replay keeps production's order, so it cannot judge code that ";
    String values = "a replay hands out production's values, so it cannot judge code that ";
    return Stream.of(
            finding(order + "no longer takes a lock as it did", lostLocks),
            finding(order + "may now lock other rows", movedLocks),
            finding(values + "draws from sequences in fewer places", lostDraws),
            finding(values + "may now draw from sequences less often", otherDraws),
            finding(values + "may now set a sequence elsewhere", otherPositions),
            finding(
                "a replay does not apply the isolation level or timeout that this changed code"
                    + " sets",
                otherSettings),
            finding(
                "this changed code sets otherwise what the server reports to its client, such as"
                    + " the time zone",
                otherReports))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<String> finding(String what, Collection<String> names) {
    return names.isEmpty() ? Optional.empty() : Optional.of(what + ": " + String.join(", ", names));
  }

  /** All that a statement may run, so no disabled trigger. */
  private static RestoredCode running(RestoredCode definitions) {
    return new RestoredCode(
        definitions.only(COMPUTING + "|trigger|policy").all().stream()
            .filter(it -> !(it.kind().equals("trigger") && it.text().matches("(?s).* [DR]")))
            .toList());
  }

  /** What a table's triggers draw shows in its rows. */
  private static CodeWithUnseenEffects drawing(RestoredCode definitions) {
    return new CodeWithUnseenEffects(
        definitions.only(COMPUTING), sql -> !scan(sql).draws.isEmpty());
  }

  private static boolean locks(Tokens sql) {
    return !scan(sql).locks.isEmpty();
  }

  private static Found scan(Tokens sql) {
    var found = new Found();
    read(sql, STRING_DEPTH, found, null);
    return found;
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
        .forEach(it -> read(Tokens.of(it.text()), STRING_DEPTH, found, reported));
    found.names.retainAll(code.keySet());
    return found;
  }

  /** {@code reported} is null if those settings are of no interest. */
  private static void read(
      Tokens sql, int depth, Found found, @Nullable ReportedParameters reported) {
    for (int i = 0; i < sql.size(); i++) {
      String name = sql.name(i);
      found.names.add(name);
      if (reported != null) {
        reported.setAt(sql, i, depth < STRING_DEPTH).ifPresent(found.reported::add);
      }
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
        read(Tokens.of(sql.string(i)), depth - 1, found, reported);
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
