package reprise.postgres.rows;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import reprise.model.Failure;

/**
 * Maps hashes to numbers. A large one lies in a temporary file, and takes no heap. Several threads
 * may read it once it no longer changes.
 */
public final class SpillingMap {
  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final int MOST_BYTES_ON_HEAP = 4 << 20;

  /** Each has a hash with its lowest bit set, or 0 if it is free, and then the value. */
  private MemorySegment slots = allocate(64 * SLOT_BYTES);

  private long size;

  public long get(long hash, long absent) {
    long at = find(hash | 1);
    return slots.get(JAVA_LONG, at) == 0 ? absent : slots.get(JAVA_LONG, at + Long.BYTES);
  }

  public void put(long hash, long value) {
    if (store(hash | 1, value) && ++size * SLOT_BYTES > slots.byteSize() / 4 * 3) {
      MemorySegment old = slots;
      slots = allocate(old.byteSize() * 2);
      for (long at = 0; at < old.byteSize(); at += SLOT_BYTES) {
        if (old.get(JAVA_LONG, at) != 0) {
          store(old.get(JAVA_LONG, at), old.get(JAVA_LONG, at + Long.BYTES));
        }
      }
    }
  }

  /** Returns whether the key is new. */
  private boolean store(long key, long value) {
    long at = find(key);
    boolean isNew = slots.get(JAVA_LONG, at) == 0;
    slots.set(JAVA_LONG, at, key);
    slots.set(JAVA_LONG, at + Long.BYTES, value);
    return isNew;
  }

  private long find(long key) {
    long mask = slots.byteSize() - SLOT_BYTES;
    long at = key & mask;
    while (slots.get(JAVA_LONG, at) != 0 && slots.get(JAVA_LONG, at) != key) {
      at = (at + SLOT_BYTES) & mask;
    }
    return at;
  }

  private static MemorySegment allocate(long bytes) {
    if (bytes <= MOST_BYTES_ON_HEAP) {
      return MemorySegment.ofArray(new long[(int) bytes / Long.BYTES]);
    }
    try (var file =
        FileChannel.open(
            Files.createTempFile("reprise-rows", null), READ, WRITE, DELETE_ON_CLOSE)) {
      // A sparse file would meet a full disk as a fault in memory.
      var zeros = ByteBuffer.allocate(MOST_BYTES_ON_HEAP);
      while (file.position() < bytes) {
        file.write(zeros.clear());
      }
      return file.map(FileChannel.MapMode.READ_WRITE, 0, bytes, Arena.ofAuto());
    } catch (IOException error) {
      throw Failure.failed("could not write a temporary file: " + error.getMessage());
    }
  }
}
