package reprise.faults.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The broken promises, each with its first few examples. */
public final class Violations {
  private static final int EXAMPLES = 3;

  private final Map<Promise, List<String>> examples = new EnumMap<>(Promise.class);

  public Set<Promise> broken() {
    return examples.keySet();
  }

  /** Returns {@code holds}. */
  @SuppressWarnings("AnnotateFormatMethod")
  boolean require(boolean holds, Promise promise, String otherwise, Object... details) {
    if (!holds) {
      List<String> kept = examples.computeIfAbsent(promise, _ -> new ArrayList<>());
      if (kept.size() < EXAMPLES) {
        kept.add(promise + ": " + otherwise.formatted(details));
      }
    }
    return holds;
  }

  @Override
  public String toString() {
    return examples.values().stream().flatMap(List::stream).collect(Collectors.joining("\n"));
  }
}
