package reprise.postgres.analysis.footprint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.model.Reloadable;
import reprise.model.SerializableFunction;
import reprise.postgres.analysis.effects.Concatenations;
import reprise.postgres.analysis.effects.Concatenations.Part;
import reprise.postgres.analysis.effects.Concatenations.Stored;
import reprise.postgres.analysis.effects.Concatenations.Text;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.CopiedTimes;
import reprise.postgres.sql.text.TimeWordParts;
import reprise.postgres.sql.text.Verb;

/**
 * Finds the casts to a time that may meet a stored word such as {@code now}, which reads the clock.
 */
public final class StoredTimes implements Reloadable {
  /** A column of the base has this text, as {@link TimeWordParts} gives it. */
  public record Found(String column, String text) {}

  /** Such a text, anywhere in a table. */
  private record Held(String table, String text) {}

  private record Sought(Columns columns, String text) {}

  /** Some of the columns that may hold text, in one table. */
  private record Columns(String table, long mask) {}

  /** Stands for every text that is less than a whole word. */
  private static final String ANY_PART = "*";

  private final Schema schema;
  private final SerializableFunction<String, Set<Found>> inBase;

  /** By table and text, the columns that have it. */
  private final Map<String, Map<String, Long>> ofBase = new HashMap<>();

  /** The columns to which the capture may have written such a word, or a part of one. */
  private final Map<Held, Long> written = new HashMap<>();

  /**
   * For each table, what its writes have read, and the columns to which they may have copied that.
   * Only a cast follows these back, so that the base is searched for no other table.
   */
  private final Map<String, Map<Columns, Long>> copied = new HashMap<>();

  /** Likewise, what its writes have put together. */
  private final Map<String, Map<List<Part>, Long>> joined = new HashMap<>();

  private transient Set<Effects> copiers = Collections.newSetFromMap(new WeakHashMap<>());

  /** What {@link #holds} has found since the last write that added to those. */
  private final Map<Sought, Boolean> known = new HashMap<>();

  /**
   * {@code inBase} gives the columns that have one in the base, by their table's qualified name.
   */
  public StoredTimes(Schema schema, SerializableFunction<String, Set<Found>> inBase) {
    this.schema = schema;
    this.inBase = inBase;
  }

  @Override
  public void reloaded() {
    copiers = Collections.newSetFromMap(new WeakHashMap<>());
  }

  /** Takes the next statement. Returns whether it may cast such a word. */
  public boolean follow(Footprint footprint) {
    Effects effects = footprint.effects;
    for (String text : footprint.storedTimeWords) {
      noteWritten(footprint, text);
    }
    if (!footprint.changes.isEmpty() && !footprint.call.outcome.failed()) {
      effects.concatenations.in(footprint.call).forEach(parts -> noteJoined(footprint, parts));
      if (effects.concatenations.rewritesLetters) {
        noteWritten(footprint, TimeWordParts.WHOLE);
      }
      if (effects.concatenations.rewritesLetters || effects.verb == Verb.COPY) {
        noteWritten(footprint, ANY_PART);
      }
    }
    if (!footprint.changes.isEmpty() && copiers.add(effects)) {
      noteCopies(effects);
    }
    return casts(
        effects,
        footprint.call,
        () ->
            footprint.uses.stream()
                .anyMatch(it -> holds(schema.table(it.rows().table()), it.columns())));
  }

  /** Whether a query with no parameters, such as a view's, may cast such a word. */
  boolean mayBeCastBy(Effects query) {
    return casts(
        query,
        new Exchange(Exchange.Type.STATEMENT, 0),
        () -> query.accesses.stream().anyMatch(it -> holds(it.table(), it.uses())));
  }

  private boolean casts(Effects effects, Exchange call, BooleanSupplier readsWord) {
    if (effects.concatenations.castsRewritten
        || (effects.times.castsAnyText && effects.concatenations.rewritesLetters)) {
      return true;
    }
    for (List<Part> parts :
        effects.times.castsAnyText
            ? effects.concatenations.in(call)
            : effects.concatenations.castIn(call)) {
      if (isWord(parts)
          || (mayBeInWord(parts)
              && TimeWordParts.WORDS.stream().anyMatch(word -> spell(parts, word, this::holds)))) {
        return true;
      }
    }
    return (effects.times.castsAnyText || effects.times.unpacksAnyText)
        ? readsWord.getAsBoolean()
        : !effects.times.castColumns.isEmpty()
            && effects.times.castColumns.entrySet().stream()
                .anyMatch(it -> holds(it.getKey(), it.getValue()));
  }

  private void noteWritten(Footprint footprint, String text) {
    footprint.changes.forEach(it -> add(written, new Held(it.rows().table(), text), it.columns()));
  }

  private void noteJoined(Footprint footprint, List<Part> parts) {
    if (isWord(parts)) {
      noteWritten(footprint, TimeWordParts.WHOLE);
    } else if (mayBeInWord(parts)) {
      for (Cells cells : footprint.changes) {
        add(
            joined.computeIfAbsent(cells.rows().table(), _ -> new HashMap<>()),
            parts,
            cells.columns());
      }
    }
  }

  private static boolean isWord(List<Part> parts) {
    return parts.stream().allMatch(Text.class::isInstance)
        && CopiedTimes.isIn(texts(parts).collect(Collectors.joining()).getBytes(UTF_8));
  }

  private static boolean mayBeInWord(List<Part> parts) {
    return texts(parts).allMatch(TimeWordParts::isOne);
  }

  private static Stream<String> texts(List<Part> parts) {
    return parts.stream().map(it -> it instanceof Text(String text) ? text : "");
  }

  private void noteCopies(Effects effects) {
    for (Effects.Access read : effects.accesses) {
      Columns source = textOf(read.table(), read.uses());
      for (Effects.Access write : effects.accesses) {
        if (source.mask != 0 && write.changes() != 0) {
          add(
              copied.computeIfAbsent(write.table().name, _ -> new HashMap<>()),
              source,
              write.changes());
        }
      }
    }
  }

  private <K> void add(Map<K, Long> masks, K key, long columns) {
    long before = masks.getOrDefault(key, 0L);
    if ((columns & ~before) != 0) {
      masks.put(key, before | columns);
      known.clear();
    }
  }

  private boolean holds(Table table, long used) {
    Columns columns = textOf(table, used);
    return TimeWordParts.WORDS.stream().anyMatch(word -> holds(new Sought(columns, word)));
  }

  private boolean holds(Sought sought) {
    return known.computeIfAbsent(sought, it -> reaches(it, new HashMap<>()));
  }

  /** {@code seen} has the answers so far, and false for the questions that are open. */
  private boolean reaches(Sought sought, Map<Sought, Boolean> seen) {
    Boolean earlier = seen.putIfAbsent(sought, false);
    String table = sought.columns.table;
    long mask = sought.columns.mask;
    if (earlier != null || mask == 0) {
      return Boolean.TRUE.equals(earlier);
    }
    boolean found =
        (written.getOrDefault(new Held(table, sought.text), 0L) & mask) != 0
            || (!TimeWordParts.WORDS.contains(sought.text)
                && (written.getOrDefault(new Held(table, ANY_PART), 0L) & mask) != 0)
            || (ofBase.computeIfAbsent(table, this::search).getOrDefault(sought.text, 0L) & mask)
                != 0
            || sources(copied, sought.columns)
                .anyMatch(it -> reaches(new Sought(it, sought.text), seen))
            || sources(joined, sought.columns)
                .anyMatch(parts -> spell(parts, sought.text, it -> reaches(it, seen)));
    seen.put(sought, found);
    return found;
  }

  private static <S> Stream<S> sources(Map<String, Map<S, Long>> notes, Columns target) {
    return notes.getOrDefault(target.table, Map.of()).entrySet().stream()
        .filter(it -> (it.getValue() & target.mask) != 0)
        .map(Map.Entry::getKey);
  }

  /** Whether the parts may give just this text. A column may be empty. */
  private static boolean spell(List<Part> parts, String text, Predicate<Sought> isStored) {
    var ends = new BitSet();
    ends.set(0);
    for (Part part : parts) {
      int[] starts = ends.stream().toArray();
      ends.clear();
      for (int start : starts) {
        for (int end = start; end <= text.length(); end++) {
          String piece = text.substring(start, end);
          if (part instanceof Stored(Table table, long columns)
              ? piece.isEmpty() || isStored.test(new Sought(textOf(table, columns), piece))
              : part instanceof Concatenations.Unknown || part.equals(new Text(piece))) {
            ends.set(end);
          }
        }
      }
    }
    return ends.get(text.length());
  }

  /** Any column of a table that no catalog shows may be text. */
  private static Columns textOf(Table table, long used) {
    return new Columns(
        table.name,
        table.parts.isEmpty()
            ? Table.ALL
            : used & table.maskWhere(it -> ValueType.of(it.type()).mayHoldText()));
  }

  private Map<String, Long> search(String name) {
    Table table = schema.table(name);
    return table.qualifiedNames().stream()
        .flatMap(it -> inBase.apply(it).stream())
        .collect(
            Collectors.toMap(Found::text, it -> table.mask(List.of(it.column)), (a, b) -> a | b));
  }
}
