package reprise.replay.agent;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.capture.block.CallFormat;
import reprise.model.Hashes;
import reprise.model.Statement;
import reprise.sqltext.SqlShape;

/** Lets latencies go by their statement's name, and has each text sent to the coordinator once. */
final class ShapeNames {
  private static final int MOST_SHAPES = 20_000;
  private static final int MOST_BYTES = 16 << 20;

  private final Long2ObjectOpenHashMap<StatementText> known = new Long2ObjectOpenHashMap<>();
  private final Map<String, StatementText> byTokens = new HashMap<>();
  private final Set<String> unsent = new LinkedHashSet<>();
  private long knownBytes;
  private long round;

  StatementText of(byte[] bytes, int offset, int length) {
    long key = Hashes.of(bytes, offset, length);
    StatementText shape = known.get(key);
    if (shape == null) {
      if (known.size() == MOST_SHAPES) {
        known.clear();
      }
      shape = of(CallFormat.decode(bytes, offset, length).label());
      known.put(key, shape);
    }
    return shape;
  }

  /** Texts that differ only in comments go by the first of them. */
  private StatementText of(String label) {
    String key =
        (label.startsWith(Statement.ON_A_REPLICA) ? Statement.ON_A_REPLICA : "")
            + SqlShape.key(label);
    StatementText shape = byTokens.get(key);
    if (shape == null) {
      if (byTokens.size() == MOST_SHAPES || knownBytes > MOST_BYTES) {
        known.clear();
        byTokens.clear();
        knownBytes = 0;
      }
      shape = new StatementText(label);
      byTokens.put(key, shape);
      knownBytes += label.length() + (key.length() < label.length() ? key.length() : 0L);
    }
    return shape;
  }

  /** The coordinator gets the text with the next answer, unless it has had it. */
  long mention(StatementText shape) {
    if (shape.sentIn != round) {
      shape.sentIn = round;
      shape.executions = 0;
      unsent.add(shape.text);
    }
    return shape.name().hash();
  }

  void forgetSent() {
    round++;
  }

  List<String> takeUnsent() {
    List<String> texts = List.copyOf(unsent);
    unsent.clear();
    return texts;
  }
}
