package reprise.replay.agent;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.model.Hashes;
import reprise.run.StatementName;

/** Lets latencies name a statement by its hash, and has each text sent to the coordinator once. */
final class ShapeNames {
  private static final int REMEMBERED = 20_000;

  private final Map<String, Long> sent = new HashMap<>();
  private final Set<String> unsent = new LinkedHashSet<>();
  private final Map<String, StatementName> names = new HashMap<>();

  long hashOf(String text) {
    Long hash = sent.get(text);
    if (hash == null) {
      if (sent.size() == REMEMBERED) {
        forgetSent();
      }
      hash = Hashes.of(text);
      sent.put(text, hash);
      unsent.add(text);
    }
    return hash;
  }

  StatementName nameOf(String text) {
    return names.computeIfAbsent(text, StatementName::of);
  }

  void forgetSent() {
    names.clear();
    sent.clear();
  }

  List<String> takeUnsent() {
    List<String> texts = List.copyOf(unsent);
    unsent.clear();
    return texts;
  }
}
