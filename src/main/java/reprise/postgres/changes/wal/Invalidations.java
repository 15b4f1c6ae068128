package reprise.postgres.changes.wal;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Reads the messages in which a commit tells other sessions what it changed in the catalog. The
 * layout is that of PostgreSQL's sinval.h, and the hash that of its catcache.c.
 */
final class Invalidations {
  static final int BYTES = 16;
  private static final int OF_A_RELATION = -2;
  private static final int SUBJECT_AT = 8;

  /** Some of a table's first columns may have been dropped. */
  private static final int COLUMNS_TRIED = 3;

  private Invalidations() {}

  /** The OID of each relation whose definition changed, or depends on one that did. */
  static IntStream relationsIn(ByteBuffer messages) {
    return subjects(messages, kind -> kind == OF_A_RELATION);
  }

  /** Tells by a relation's OID whether the rows of its first columns changed. */
  static IntPredicate ofColumns(ByteBuffer messages) {
    var keys = IntOpenHashSet.toSet(subjects(messages, kind -> kind >= 0));
    return oid ->
        IntStream.rangeClosed(1, COLUMNS_TRIED)
            .anyMatch(column -> keys.contains(hash(oid) ^ Integer.rotateLeft(hash(column), 8)));
  }

  private static IntStream subjects(ByteBuffer messages, IntPredicate kind) {
    return IntStream.iterate(0, at -> at < messages.limit(), at -> at + BYTES)
        .filter(at -> kind.test(messages.get(at)))
        .map(at -> messages.getInt(at + SUBJECT_AT));
  }

  private static int hash(int key) {
    return HashCommon.murmurHash3(key);
  }
}
