package reprise.run;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import reprise.model.Sensitive;

/** Joins the reasons of a run's slices, which repeat what holds of the whole capture. */
public final class SliceReasons {
  /** A count and a full stop follow. */
  public static final String MENDED =
      "Statements whose writes were mended with production's rows: ";

  /** Of sentences that differ only in their numbers and values. */
  private static final int MOST_ALIKE = 3;

  private SliceReasons() {}

  /** Causes come first, and then the notes, which are whole sentences. */
  public static String of(List<String> reasons) {
    var byForm = new LinkedHashMap<String, Set<String>>();
    long mended = 0;
    for (String reason : reasons) {
      for (String sentence : Sensitive.split(reason, "(?<=[^.]\\.) (?=[A-Z])")) {
        if (sentence.matches(MENDED + "\\d+\\.")) {
          mended += Long.parseLong(sentence, MENDED.length(), sentence.length() - 1, 10);
        } else if (!sentence.isEmpty()) {
          String form = Sensitive.hidden(sentence).replaceAll("\\b\\d+\\b", "");
          byForm.computeIfAbsent(form, _ -> new LinkedHashSet<>()).add(sentence);
        }
      }
    }
    var sentences = new ArrayList<String>();
    byForm.values().forEach(alike -> alike.stream().limit(MOST_ALIKE).forEach(sentences::add));
    sentences.sort(Comparator.comparing(it -> Character.isUpperCase(it.charAt(0))));
    if (mended > 0) {
      sentences.add(MENDED + mended + ".");
    }
    if (byForm.values().stream().anyMatch(it -> it.size() > MOST_ALIKE)) {
      sentences.add("Later slices have more of the same.");
    }
    return sentences.stream()
        .reduce(
            (a, b) ->
                a + (!Character.isUpperCase(b.charAt(0)) ? "; " : a.endsWith(".") ? " " : ". ") + b)
        .orElse("");
  }
}
