package reprise.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes random text from rules. A rule is {@code name: one | other}, or has an indented line for
 * each alternative. {@code ()} is the empty one. {@code <name>} stands for any alternative, and
 * {@code <NAME>} for the same one throughout a text. Names may be made of others, as in {@code
 * <key-<TABLE>>}. A second rule of one name adds to the first, or replaces it if its name ends in
 * {@code !}.
 */
final class Grammar {
  private static final Pattern NAME = Pattern.compile("<([\\w-]+)>");

  private final Map<String, List<String>> rules = new HashMap<>();

  Grammar(String text) {
    List<String> latest = new ArrayList<>();
    for (String line : text.lines().filter(it -> !it.isBlank() && !it.startsWith("#")).toList()) {
      if (line.startsWith(" ")) {
        latest.add(line.strip());
      } else {
        List<String> parts = List.of(line.split(":( |$)| \\| ", 0));
        String name = parts.getFirst();
        latest = rules.computeIfAbsent(name.replace("!", ""), _ -> new ArrayList<>());
        if (name.endsWith("!")) {
          latest.clear();
        }
        latest.addAll(parts.subList(1, parts.size()));
      }
    }
  }

  static <T> T any(List<T> choices, RandomGenerator random) {
    return choices.get(random.nextInt(choices.size()));
  }

  List<String> alternatives(String name) {
    return Objects.requireNonNull(rules.get(name), name);
  }

  void redefine(String name, List<String> alternatives) {
    rules.put(name, alternatives);
  }

  /** Each rule whose name has this prefix replaces the one without it. */
  void prefer(String prefix) {
    for (String name : List.copyOf(rules.keySet())) {
      if (name.startsWith(prefix)) {
        redefine(name.substring(prefix.length()), alternatives(name));
      }
    }
  }

  String expand(String text, RandomGenerator random) {
    var fixed = new HashMap<String, String>();
    for (Matcher next = NAME.matcher(text); next.find(); next = NAME.matcher(text)) {
      String name = next.group(1).toLowerCase(Locale.ROOT);
      String fresh = any(alternatives(name), random);
      String choice = name.equals(next.group(1)) ? fresh : fixed.computeIfAbsent(name, _ -> fresh);
      text = next.replaceFirst(choice.equals("()") ? "" : Matcher.quoteReplacement(choice));
    }
    return text.strip();
  }
}
