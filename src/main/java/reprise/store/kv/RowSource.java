package reprise.store.kv;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tables of ordered byte keys, as a snapshot sees them. It is all that the SQL engine needs. */
public interface RowSource {
  /** Each key's value, or null where there is no row. */
  CompletableFuture<List<byte @Nullable []>> get(
      Snapshot snapshot, String table, List<byte[]> keys);

  /** The first rows from {@code from} up to but without {@code to}, in unsigned key order. */
  CompletableFuture<List<Row>> scan(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit);

  /** A {@link #scan} of a table in which every key has eight bytes, as an integer's has. */
  default CompletableFuture<List<Row>> scanIntegers(
      Snapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scan(snapshot, table, from, to, limit);
  }
}
