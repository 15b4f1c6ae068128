package reprise.store.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.ObjLongConsumer;

/**
 * The tables whose definitions were deleted, until no snapshot sees them. A table of that name is
 * cleared before it is written again, so all partitions agree on its trees whenever they forget it.
 */
final class Drops {
  private record Drop(String table, long timestamp) {}

  private final PriorityQueue<Drop> drops =
      new PriorityQueue<>(Comparator.comparingLong(Drop::timestamp));

  void noteWrite(String table, byte[] key, long at, boolean exists) {
    if (!exists && table.equals(Storage.CATALOG)) {
      drops.add(new Drop(new String(key, UTF_8), at));
    }
  }

  void takeUpTo(long horizon, ObjLongConsumer<String> forget) {
    while (!drops.isEmpty() && drops.element().timestamp() <= horizon) {
      Drop drop = drops.remove();
      forget.accept(drop.table(), drop.timestamp());
    }
  }
}
