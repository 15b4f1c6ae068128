package reprise.postgres.sql.text;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Looks for a {@link SettingChange} without making tokens, since a gateway asks this of every
 * message. So it also finds those in strings and comments.
 */
public final class SettingSearch {
  private static final Pattern SETS = Pattern.compile("(?i)\\b((re)?set|set_config)\\b");

  private static final Pattern CUSTOM_SETTING =
      Pattern.compile(
          "(?i)set(?:\\s+(?:session|local))?(?:\\s+\"?|_config\\s*\\(\\s*')(\\w+\\.[\\w.]+)");

  private static final Pattern SETS_BY_PARAMETER =
      Pattern.compile("(?i)set_config\\s*\\(\\s*\\$(\\d{1,5})\\b");

  private static final Pattern SETS_COMPUTED_NAME =
      Pattern.compile("(?i)set_config\\s*\\(\\s*+(?!('[\\w.]+'|\\$\\d+)(::\\w+)?\\s*,)");

  private SettingSearch() {}

  public static boolean mayChangeAny(String text) {
    return SETS.matcher(text).find();
  }

  /** Adds the custom settings that it sets, in lower case, until there are {@code most} names. */
  public static void addCustomNames(String text, Set<String> names, int most) {
    Matcher found = CUSTOM_SETTING.matcher(text);
    while (found.find() && names.size() < most) {
      names.add(found.group(1).toLowerCase(Locale.ROOT));
    }
  }

  /** The numbers of the parameters that give {@code set_config} a setting's name. */
  public static List<Integer> namingParameters(String text) {
    return mayCall(text)
        ? SETS_BY_PARAMETER.matcher(text).results().map(it -> Integer.valueOf(it.group(1))).toList()
        : List.of();
  }

  /** Whether {@code set_config} gets a name that is neither a string nor a parameter. */
  public static boolean computesName(String text) {
    return mayCall(text) && SETS_COMPUTED_NAME.matcher(text).find();
  }

  private static boolean mayCall(String text) {
    return text.contains("_config") || text.contains("_CONFIG");
  }
}
