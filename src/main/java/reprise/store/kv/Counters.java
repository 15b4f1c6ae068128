package reprise.store.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import reprise.model.ByteReader;

/**
 * The counters behind sequences and hidden row IDs. None goes back. One whose definition has left
 * the catalog is forgotten once no snapshot can see that.
 */
public final class Counters {
  /** The counter that hands out generations. */
  public static final String GENERATIONS = "generations";

  private static final long NO_GENERATION = -1;

  private final SortedMap<String, Long> last = new TreeMap<>();

  /** Oldest first. No checkpoint holds them, so a start may keep a few counters too many. */
  private final ArrayDeque<Redefinition> redefinitions = new ArrayDeque<>();

  /** When the table of each counter of row IDs was dropped, unless it has been used since. */
  private final Map<String, Long> unusedSince = new HashMap<>();

  /**
   * A commit's change to what a name stands for. Any other transaction that had drawn a generation
   * for the name by then loses a conflict with it.
   *
   * @param generation that of the sequence which it defines, if any
   * @param generations how many had been drawn
   */
  private record Redefinition(long timestamp, String name, long generation, long generations) {}

  public static String ofSequence(String name, long generation) {
    return name + "#" + generation;
  }

  public static String ofRowIds(String table) {
    return table + "#rows";
  }

  /** The last value that it has handed out, or 0. */
  long last(String counter) {
    return last.getOrDefault(counter, 0L);
  }

  Map<String, Long> all() {
    return new TreeMap<>(last);
  }

  void advance(String counter, long value) {
    last.merge(counter, value, Math::max);
    unusedSince.remove(counter);
  }

  void replaceAll(Map<String, Long> values) {
    last.clear();
    last.putAll(values);
  }

  /** For when the catalog is replaced by other means than commits. */
  void keepAll() {
    redefinitions.clear();
    unusedSince.clear();
  }

  void noteCatalogWrites(WriteSet.TableWrites writes, long timestamp) {
    for (WriteSet.Change change : writes.changes()) {
      String name = new String(change.key(), UTF_8);
      byte[] definition = change.value();
      redefinitions.add(
          new Redefinition(
              timestamp,
              name,
              definition == null ? NO_GENERATION : generationIn(definition),
              last(GENERATIONS)));
      if (definition == null) {
        unusedSince.put(ofRowIds(name), timestamp);
      } else {
        unusedSince.remove(ofRowIds(name));
      }
    }
  }

  /** A definition begins with its format, whether it is a table, and a sequence's generation. */
  private static long generationIn(byte[] definition) {
    var in = new ByteReader(definition);
    return definition.length > 2 && in.int8() == 1 && in.int8() == 0 ? in.varint() : NO_GENERATION;
  }

  /** Takes the oldest snapshot that can still be used. */
  void forgetUpTo(long horizon) {
    var latest = new HashMap<String, Redefinition>();
    while (!redefinitions.isEmpty() && redefinitions.element().timestamp <= horizon) {
      Redefinition next = redefinitions.remove();
      latest.put(next.name, next);
    }
    latest.values().forEach(this::forgetReplaced);
  }

  private void forgetReplaced(Redefinition by) {
    if (unusedSince.remove(ofRowIds(by.name), by.timestamp)) {
      last.remove(ofRowIds(by.name));
    }
    String prefix = by.name + "#";
    last.subMap(prefix + '0', prefix + (char) ('9' + 1))
        .keySet()
        .removeIf(counter -> isReplaced(counter.substring(prefix.length()), by));
  }

  /** The counters of a longer name, which has a # in it, begin alike. */
  private static boolean isReplaced(String suffix, Redefinition by) {
    if (suffix.contains("#")) {
      return false;
    }
    long generation = Long.parseLong(suffix);
    return generation != by.generation && generation <= by.generations;
  }
}
