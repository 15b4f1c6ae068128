package reprise.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A file as the page cache has it and as the platter has it, and the changes in between. */
final class Inode {
  private static final int SECTOR_BYTES = 512;

  /** A write, or with no bytes, a truncation. */
  private record Change(long position, byte[] bytes) {
    void applyTo(Contents contents) {
      if (bytes == null) {
        contents.resize(Math.min(position, contents.size()));
      } else {
        contents.write(position, bytes, 0, bytes.length);
      }
    }
  }

  /** The effects of calls that have not completed, oldest first. */
  final ArrayDeque<Runnable> queued = new ArrayDeque<>();

  Contents cached;
  long sizeAfterQueued;
  long lastDue;
  final Contents durable;
  private final List<Change> unsynced = new ArrayList<>();

  Inode(byte[] initial) {
    cached = new Contents(initial);
    durable = new Contents(initial);
    sizeAfterQueued = initial.length;
  }

  void change(long position, byte[] bytes) {
    var change = new Change(position, bytes);
    change.applyTo(cached);
    unsynced.add(change);
  }

  void sync() {
    unsynced.forEach(change -> change.applyTo(durable));
    unsynced.clear();
  }

  void flip(int position, int mask) {
    cached.flip(position, mask);
    durable.flip(position, mask);
  }

  /** The process got through only some of its calls. */
  void processEnded(RandomGenerator random) {
    for (int made = random.nextInt(queued.size() + 1); made > 0; made--) {
      queued.remove().run();
    }
    queued.clear();
    lastDue = 0;
    sizeAfterQueued = cached.size();
  }

  /** Some changes survive in order, and the rest are lost, or each is kept, lost or torn. */
  void losePower(RandomGenerator random) {
    if (unsynced.isEmpty()) {
      return;
    }
    int intact = random.nextBoolean() ? 0 : random.nextInt(unsynced.size() + 1);
    unsynced.subList(0, intact).forEach(change -> change.applyTo(durable));
    if (random.nextInt(3) > 0) {
      unsynced.subList(intact, unsynced.size()).forEach(change -> damage(change, random));
    }
    unsynced.clear();
    cached = new Contents(durable.all());
    sizeAfterQueued = cached.size();
  }

  private void damage(Change change, RandomGenerator random) {
    int fate = random.nextInt(change.bytes == null ? 2 : 4);
    if (fate == 1) {
      change.applyTo(durable);
    } else if (fate == 2) {
      durable.write(change.position, change.bytes, 0, random.nextInt(change.bytes.length + 1));
    } else if (fate == 3) {
      int length = change.bytes.length;
      durable.resize(Math.max(durable.size(), change.position + length));
      for (int at = (int) -(change.position % SECTOR_BYTES); at < length; at += SECTOR_BYTES) {
        if (random.nextBoolean()) {
          durable.write(
              change.position, change.bytes, Math.max(at, 0), Math.min(at + SECTOR_BYTES, length));
        }
      }
    }
  }
}
