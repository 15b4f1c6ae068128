package reprise.store.kv;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tables of ordered byte keys, as a snapshot sees them. It is all that the SQL engine needs. */
public interface RowSource {
  int PAGE_BYTES = 4 << 20;

  /** Each key's value, or null where there is no row. */
  CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys);

  /** The first rows from {@code from} up to but without {@code to}, in unsigned key order. */
  CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit);

  /** A {@link #scan} that may end early, once its rows {@linkplain #fillPage fill a page}. */
  default CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scan(snapshot, table, from, to, limit);
  }

  /** A {@link #scanPage} of a table in which every key has eight bytes, as an integer's has. */
  default CompletableFuture<List<Row>> scanIntegers(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return scanPage(snapshot, table, from, to, limit);
  }

  /** Whether a page with these rows may have ended for their size. */
  static boolean fillPage(List<Row> rows) {
    long bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += rows.get(i).key().length + rows.get(i).value().length;
    }
    return bytes >= PAGE_BYTES;
  }

  /** The fewest of the rows that fill a page, which are the same however the store is laid out. */
  static List<Row> firstPage(List<Row> rows) {
    long bytes = 0;
    for (int i = 0; i < rows.size(); i++) {
      bytes += rows.get(i).key().length + rows.get(i).value().length;
      if (bytes >= PAGE_BYTES) {
        return rows.subList(0, i + 1);
      }
    }
    return rows;
  }
}
