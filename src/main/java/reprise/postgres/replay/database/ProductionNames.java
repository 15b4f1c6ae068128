package reprise.postgres.replay.database;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** Spells names as production does. A server quotes the keywords of its own version. */
public final class ProductionNames {
  private static final Pattern QUOTED_WORD = Pattern.compile("\"([a-z_]+)\"");

  private final Map<String, String> byPlain = new HashMap<>();

  public ProductionNames(Collection<String> production) {
    production.forEach(name -> byPlain.put(plain(name), name));
  }

  public String of(String name) {
    return byPlain.getOrDefault(plain(name), name);
  }

  /** The same on every version. */
  public static String plain(String name) {
    return QUOTED_WORD.matcher(name).replaceAll("$1");
  }
}
