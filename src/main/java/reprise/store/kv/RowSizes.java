package reprise.store.kv;

/** The size of the latest version of some rows, and by how much a commit would change it. */
public record RowSizes(long bytes, long growth) {
  /** What a row takes in a leaf, beside its key and value. */
  private static final int ROW_BYTES = 30;

  /** From here on a row's array may get whole regions of the heap, and fill only half of them. */
  private static final int LARGE_ROW_BYTES = 400_000;

  static long of(int keyLength, int valueLength) {
    long bytes = (long) ROW_BYTES + keyLength + valueLength;
    return bytes < LARGE_ROW_BYTES ? bytes : 2 * bytes;
  }

  /** The most that the writes can add. */
  public static long of(WriteSet writes) {
    long bytes = 0;
    for (WriteSet.TableWrites table : writes.tables()) {
      for (WriteSet.Change change : table.changes()) {
        byte[] value = change.value();
        bytes += of(change.key().length, value == null ? 0 : value.length);
      }
    }
    return bytes;
  }

  /** How many bytes of rows fit in that much heap, given the slack that leaves keep. */
  public static long fitting(long heapBytes) {
    return heapBytes / 5 * 4;
  }

  /** The inverse of {@link #fitting}. */
  public static long heapFor(long rowBytes) {
    return rowBytes / 4 * 5;
  }

  public long after() {
    return bytes + growth;
  }

  public RowSizes plus(RowSizes other) {
    return new RowSizes(bytes + other.bytes, growth + other.growth);
  }
}
