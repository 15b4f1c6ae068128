package reprise.store.kv;

/** The size of the latest version of some rows, and by how much a commit would change it. */
public record RowSizes(long bytes, long growth) {
  /** What a row takes in a leaf, beside its key and value. */
  private static final int ROW_BYTES = 30;

  static long of(int keyLength, int valueLength) {
    return (long) ROW_BYTES + keyLength + valueLength;
  }

  /** The most that the writes can add. */
  public static long of(WriteSet writes) {
    return writes.bytes(ROW_BYTES);
  }

  /** How many bytes of rows fit in that much heap, given the slack that leaves keep. */
  public static long fitting(long heapBytes) {
    return heapBytes / 5 * 4;
  }

  public long after() {
    return bytes + growth;
  }

  public RowSizes plus(RowSizes other) {
    return new RowSizes(bytes + other.bytes, growth + other.growth);
  }
}
