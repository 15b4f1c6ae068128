package reprise.postgres.objects;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the custom settings that a database's own code may read or set. The server lists none of a
 * session's, so each must be asked for by name. A name that is no setting does no harm.
 */
final class SettingNames {
  private static final String CALL = "(?:current_setting|set_config)\\s*\\(\\s*+";
  private static final Pattern NAMED =
      Pattern.compile(
          "(?i)(?:" + CALL + "'|\\bset\\s+(?:(?:session|local)\\s+)?\"?)(\\w+\\.[\\w.]+)");
  private static final Pattern COMPUTES =
      Pattern.compile("(?i)" + CALL + "(?!'[\\w.]+'(?:::text)?\\s*[,)])");
  private static final Pattern PREFIX = Pattern.compile("'(\\w+\\.(?:[\\w.]*[._])?)(?:%[sI])?'");
  private static final Pattern CALL_WITH_WORD =
      Pattern.compile("\\b(\\w+)\"?\\s*\\(\\s*'([\\w.]+)'");

  private SettingNames() {}

  static List<String> in(Catalog catalog) {
    List<String> code =
        Stream.concat(
                catalog.routines().stream().map(Catalog.Routine::body),
                catalog.relations().stream().flatMap(SettingNames::codeOf))
            .distinct()
            .toList();
    var names = new LinkedHashSet<String>();
    code.forEach(text -> names.addAll(found(NAMED, text)));
    for (Catalog.Routine routine : catalog.routines()) {
      if (COMPUTES.matcher(routine.body()).find()) {
        for (String word : givenTo(routine, code)) {
          found(PREFIX, routine.body()).forEach(prefix -> names.add(prefix + word));
          names.addAll(word.contains(".") ? Set.of(word) : Set.of());
        }
      }
    }
    return List.copyOf(names);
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
