package reprise.store.kv;

import reprise.model.ByteWriter;
import reprise.model.Hashes;

/** The hashes that digests and write-set hashes add up, for rows outside the store. */
public final class RowHashes {
  private final ByteWriter scratch = new ByteWriter();

  /** What a row adds to its table's digest. It must be what {@link Leaf#digest} adds. */
  public long ofRow(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
    scratch.truncate(0);
    scratch.int32(Integer.reverseBytes(keyLength));
    scratch.raw(bytes, keyAt, keyLength).raw(bytes, valueAt, valueLength);
    return Hashes.of(scratch.array(), 0, scratch.size());
  }

  /** What a key adds to a write-set hash, as does the hash of its table's name. */
  public static long ofKey(long table, byte[] bytes, int keyAt, int keyLength) {
    return Hashes.of(table, Hashes.of(bytes, keyAt, keyLength));
  }

  /** What a value adds to a commit's hash, beside its key. A deletion adds nothing. */
  public static long ofValue(long keyHash, byte[] bytes, int valueAt, int valueLength) {
    return Hashes.of(keyHash, Hashes.of(bytes, valueAt, valueLength));
  }

  /** The hash that a commit's captured rows are checked against. It does not use their encoding. */
  public static int ofCommit(WriteSet writes) {
    long sum = 0;
    for (WriteSet.TableWrites written : writes.tables()) {
      long table = Hashes.of(written.table());
      sum += table + ofScope(table, written.scope().ordinal());
      for (WriteSet.Change change : written.changes()) {
        long key = ofKey(table, change.key(), 0, change.key().length);
        byte[] value = change.value();
        sum += key + (value == null ? 0 : ofValue(key, value, 0, value.length));
      }
    }
    return brief(sum);
  }

  public static long ofScope(long table, int scope) {
    return Hashes.of(table, scope);
  }

  /** The part of a sum of hashes that a capture keeps. */
  public static int brief(long sum) {
    return (int) (sum >>> 32);
  }
}
