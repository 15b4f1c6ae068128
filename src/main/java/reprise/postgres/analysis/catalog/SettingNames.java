package reprise.postgres.analysis.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the custom settings that a database's own code may read or set. The server lists none of a
 * session's, so each must be asked for by name. A name that is no setting does no harm.
 */
public final class SettingNames {
  private static final String CALL = "(?:current_setting|set_config)\\s*\\(\\s*+";
  private static final Pattern NAMED =
      Pattern.compile(
          "(?i)(?:" + CALL + "'|\\bset\\s+(?:(?:session|local)\\s+)?\"?)(\\w+\\.[\\w.]+)");
  private static final Pattern COMPUTES =
      Pattern.compile("(?i)" + CALL + "(?!'[\\w.]+'(?:::text)?\\s*[,)])");
  private static final Pattern PREFIX = Pattern.compile("'(\\w+\\.(?:[\\w.]*[._])?)(?:%[sI])?'");
  private static final Pattern CALL_WITH_WORD =
      Pattern.compile("\\b(\\w+)\"?\\s*\\(\\s*'([\\w.]+)'");

  private static final Pattern SETS = Pattern.compile("(?i)set_config");

  /** Those that the code spells out, which every session is asked for. */
  public final Set<String> spelt = new LinkedHashSet<>();

  /** By the name of each routine that computes one, what it may put before its first argument. */
  private final Map<String, List<String>> prefixes = new HashMap<>();

  private boolean setsOthers;
  private boolean readsOthers;

  public SettingNames(Catalog catalog) {
    List<String> code =
        Stream.concat(
                catalog.routines().stream().map(Catalog.Routine::body),
                catalog.relations().stream().flatMap(SettingNames::codeOf))
            .distinct()
            .toList();
    code.forEach(text -> spelt.addAll(found(NAMED, text)));
    for (Catalog.Routine routine : catalog.routines()) {
      routine.customSettings().forEach(spelt::add);
      List<String> calls =
          COMPUTES.matcher(routine.body()).results().map(MatchResult::group).toList();
      if (calls.isEmpty()) {
        continue;
      }
      prefixes
          .computeIfAbsent(routine.name(), _ -> new ArrayList<>())
          .addAll(found(PREFIX, routine.body()));
      Set<String> words = givenTo(routine, code);
      words.forEach(word -> spelt.addAll(meantBy(routine.name(), word)));
      setsOthers |= calls.stream().anyMatch(SETS.asPredicate());
      readsOthers |=
          !calls.stream().allMatch(SETS.asPredicate())
              && words.isEmpty()
              && code.stream().anyMatch(it -> it.contains(routine.name() + "("));
    }
  }

  /** Whether code may set one whose name it does not spell out. */
  public boolean setsOthers() {
    return setsOthers;
  }

  /** Whether code may read one whose name neither it nor the client's statement gives. */
  public boolean readsOthers() {
    return readsOthers;
  }

  /** Whether the function's first argument tells which setting it reads or sets. */
  public boolean takesName(String function) {
    return function.equals("current_setting")
        || function.equals("set_config")
        || prefixes.containsKey(function);
  }

  /** Those that such a function may mean by a word. */
  public List<String> meantBy(String function, String word) {
    return Stream.concat(
            prefixes.getOrDefault(function, List.of()).stream().map(prefix -> prefix + word),
            Stream.of(word).filter(it -> it.contains(".")))
        .map(it -> it.toLowerCase(Locale.ROOT))
        .toList();
  }

  /** The words that the code passes to a routine as its first argument. */
  private static Set<String> givenTo(Catalog.Routine routine, List<String> code) {
    return code.stream()
        .flatMap(text -> CALL_WITH_WORD.matcher(text).results())
        .filter(call -> call.group(1).equalsIgnoreCase(routine.name()))
        .map(call -> call.group(2))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private static Stream<String> codeOf(Catalog.Relation relation) {
    return Stream.of(
            Stream.of(relation.onAccess(), relation.checks()),
            relation.columns().stream().map(Catalog.Column::fill),
            relation.triggers().stream().map(Catalog.Trigger::definition))
        .flatMap(it -> it);
  }

  private static List<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(match -> match.group(1)).toList();
  }
}
