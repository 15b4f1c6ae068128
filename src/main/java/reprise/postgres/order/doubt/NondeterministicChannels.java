package reprise.postgres.order.doubt;

import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.order.model.Action;

/** Finds the channels on which a replay may send other payloads than production did. */
public final class NondeterministicChannels {
  private static final int MAX_CHANNELS = 1000;
  private static final int MAX_STATEMENTS = 100;

  /** By channel, the texts of the statements in doubt that notify on it. */
  private final Map<String, Set<String>> statements = new TreeMap<>();

  /** A copy of those so far. */
  public Map<String, Set<String>> statements() {
    var copy = new TreeMap<>(statements);
    copy.replaceAll((_, texts) -> new TreeSet<>(texts));
    return copy;
  }

  void note(Action action, boolean inDoubt) {
    Footprint footprint = action.footprint;
    if (!footprint.effects.notifies() || action.failed() || !action.transaction.committed) {
      return;
    }
    boolean doubted = inDoubt || !footprint.values.unknown.isEmpty();
    if (!doubted && !footprint.effects.channels.hasNondeterministicPayload()) {
      return;
    }
    for (String channel : footprint.channels()) {
      if (statements.size() < MAX_CHANNELS || statements.containsKey(channel)) {
        Set<String> texts = statements.computeIfAbsent(channel, _ -> new TreeSet<>());
        if (doubted && texts.size() < MAX_STATEMENTS) {
          texts.add(action.call.statement.label());
        }
      }
    }
  }
}
