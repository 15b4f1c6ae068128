package reprise.plan.objects;

import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.Map;
import reprise.model.Hashes;
import reprise.model.Touch;

/**
 * Turns one request's touches into <em>accesses</em>: a 62-bit hash of an object, and a mode in the
 * low two bits. Accesses to one object conflict unless both observe or both change. Whenever two
 * touches conflict, some of their accesses do.
 */
public final class ObjectMap {
  public static final int OBSERVE = 1;
  static final int CHANGE = 2;
  public static final int EXCLUSIVE = OBSERVE | CHANGE;
  public static final int MODE_BITS = 2;

  /** Besides its cells, a table has an object for schema changes and one for amendments. */
  private static final int SCHEMA = -1;

  private static final int AMENDMENTS = -2;

  /** The database's object in which reads of every table meet changes of any one's schema. */
  private static final int ANY_SCHEMA = -3;

  /** A table's name as a hash, and its {@link Survey} bits. */
  public record Table(long hash, long uses, boolean isEvery) {}

  private final Map<String, Long> survey;
  private final Table every;
  private final boolean someTableCommitted;
  private final boolean hasAnySchema;
  private final LongOpenHashSet schemas = new LongOpenHashSet();
  private long[] accesses = new long[64];
  private int size;

  public ObjectMap(Map<String, Long> survey) {
    this(survey, false);
  }

  /**
   * @param pairwise whether the order of two requests must not depend on any other in the survey.
   *     Neighbouring chunks of a plan by segment have different surveys, and rely on each other.
   */
  public ObjectMap(Map<String, Long> survey, boolean pairwise) {
    this.survey = survey;
    every = table(Touch.EVERY_TABLE);
    someTableCommitted = someTableIs(Survey.COMMITTED);
    survey.keySet().forEach(name -> schemas.add(object(access(table(name), SCHEMA, 0, OBSERVE))));
    hasAnySchema = pairwise && someTableIs(Survey.REPLACED);
    // Without that object, they meet only in the database's cell.
    if (someTableIs(Survey.REPLACED)) {
      schemas.add(object(access(every, pairwise ? ANY_SCHEMA : Survey.WHOLE, 0, OBSERVE)));
    }
  }

  private boolean someTableIs(long use) {
    return survey.entrySet().stream()
        .anyMatch(
            entry -> !entry.getKey().equals(Touch.EVERY_TABLE) && (entry.getValue() & use) != 0);
  }

  public static long access(long object, int mode) {
    return object << MODE_BITS | mode;
  }

  public static int mode(long access) {
    return (int) access & EXCLUSIVE;
  }

  public static long object(long access) {
    return access >>> MODE_BITS;
  }

  public Table table(String name) {
    return new Table(
        Hashes.of(name), survey.getOrDefault(name, 0L), name.equals(Touch.EVERY_TABLE));
  }

  /** Whether the touch is a schema change's. */
  public static boolean replaces(Touch.Mode mode, long low, long high) {
    return mode == Touch.Mode.WRITE && low != high;
  }

  public void add(Touch.Mode mode, Table table, long low, long high) {
    boolean replaces = replaces(mode, low, high);
    addIf(table, Survey.REPLACED, SCHEMA, replaces ? EXCLUSIVE : OBSERVE);
    boolean amendsCells = mode == Touch.Mode.AMEND && Survey.level(low, high) < Survey.WHOLE;
    if (mode != Touch.Mode.WRITE && !amendsCells) {
      addIf(table, Survey.AMENDED, AMENDMENTS, mode == Touch.Mode.READ ? OBSERVE : CHANGE);
    }
    if (hasAnySchema && (table.isEvery ? mode == Touch.Mode.READ : replaces)) {
      addIf(every, 1 << Survey.WHOLE, ANY_SCHEMA, replaces ? CHANGE : OBSERVE);
    }
    if (table.isEvery) {
      if (mode == Touch.Mode.READ && someTableCommitted) {
        add(every, Survey.WHOLE, 0, OBSERVE);
      }
      return;
    }
    addIf(every, Survey.REPLACED, SCHEMA, OBSERVE);
    if (mode == Touch.Mode.READ || replaces) {
      addIf(every, Survey.AMENDED, AMENDMENTS, OBSERVE);
    }
    if (mode == Touch.Mode.READ) {
      addRange(table, low, high);
      return;
    }
    addIf(every, 1 << Survey.WHOLE, Survey.WHOLE, CHANGE);
    if (amendsCells) {
      addAmendment(table, low, high);
    } else if (low == high) {
      addRowWrite(table, low);
    }
  }

  /**
   * Ends the request: merges its accesses to one for each object, and returns how many there are.
   * They stay readable until the next touch is added.
   */
  public int finish() {
    Arrays.sort(accesses, 0, size);
    int distinct = 0;
    for (int i = 0; i < size; i++) {
      if (distinct > 0 && object(accesses[distinct - 1]) == object(accesses[i])) {
        accesses[distinct - 1] |= accesses[i];
      } else {
        accesses[distinct++] = accesses[i];
      }
    }
    size = 0;
    return distinct;
  }

  /** One of the accesses that {@link #finish} counted. */
  public long get(int index) {
    return accesses[index];
  }

  /** Whether a schema change may conflict with it. No snapshot shields a reader from that. */
  public boolean isSchema(long access) {
    return schemas.contains(object(access));
  }

  private void addRange(Table table, long low, long high) {
    if ((table.uses & Survey.ROWS_WRITTEN) != 0) {
      int level = Survey.level(low, high);
      addCells(table, 0, 1L << level, low, high, OBSERVE);
      long amended = (table.uses >>> Survey.FIRST_AMENDED) & (-1L << level);
      addCells(table, Survey.FIRST_AMENDED, amended, low, high, OBSERVE);
    }
  }

  /** It meets wider reads in their cells, and all others in its own. */
  private void addAmendment(Table table, long low, long high) {
    int level = Survey.level(low, high);
    long scanned = table.uses & (Survey.CELL_LEVELS | 1);
    addCells(table, 0, scanned & (-2L << level), low, high, CHANGE);
    if (Long.numberOfTrailingZeros(scanned) <= level) {
      addCells(table, Survey.FIRST_AMENDED, 1L << level, low, high, CHANGE);
    }
  }

  /** Covers a range at each of some levels. {@code kind} tells scanned cells from amended ones. */
  private void addCells(Table table, int kind, long levels, long low, long high, int mode) {
    for (; levels != 0; levels &= levels - 1) {
      int level = Long.numberOfTrailingZeros(levels);
      long first = Survey.cell(low, level);
      for (int i = Survey.cells(low, high, level) - 1; i >= 0; i--) {
        add(table, kind + level, first + i, mode);
      }
    }
  }

  private void addRowWrite(Table table, long position) {
    add(table, 0, position, EXCLUSIVE);
    addCells(table, 0, table.uses & Survey.CELL_LEVELS, position, position, CHANGE);
  }

  private void addIf(Table table, int use, int level, int mode) {
    if ((table.uses & use) != 0) {
      add(table, level, 0, mode);
    }
  }

  private void add(Table table, int level, long cell, int mode) {
    accesses = LongArrays.grow(accesses, size + 1);
    accesses[size++] = access(table, level, cell, mode);
  }

  private static long access(Table table, int level, long cell, int mode) {
    return access(Hashes.of(table.hash + level, cell), mode);
  }
}
