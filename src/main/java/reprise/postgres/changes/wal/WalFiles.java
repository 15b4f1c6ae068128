package reprise.postgres.changes.wal;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.connection.Database;

/**
 * Reads the records of a server's WAL from its files, over an ordinary connection. That holds
 * nothing back on the server, so a reader that is too late finds the files gone, and fails.
 */
public final class WalFiles {
  public static final String READER = "pg_read_binary_file(text, bigint, bigint)";

  static final int RECORD_HEADER = 24;
  static final int INFO_AT = 16;
  static final int MANAGER_AT = 17;

  private static final int CHECKSUM_AT = 20;
  private static final int PAGE_ADDRESS_AT = 8;
  private static final int PAGE_HEADER = 24;
  private static final int FILE_HEADER = 40;
  private static final int ALIGNMENT = 8;
  private static final int LOG_MANAGER = 0;
  private static final int SWITCH_FILE = 0x40;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final int MAX_RECORD_BYTES = 64 << 20;

  private final Database database;
  private final long pageBytes;
  private final long fileBytes;
  private ByteBuffer record = buffer(new byte[1 << 16]);
  private ByteBuffer chunk = buffer(new byte[0]);
  private long chunkStart;
  private long position;
  private long written;

  /** {@code position} is that of a record, or where the next will go. */
  WalFiles(Database database, long position) {
    this.database = database;
    this.position = position;
    pageBytes = database.number("SHOW wal_block_size");
    fileBytes = database.number("SELECT setting FROM pg_settings WHERE name = 'wal_segment_size'");
  }

  public static void requireAccess(Database database) {
    if (database.rows("SELECT WHERE has_function_privilege(?, 'EXECUTE')", READER).isEmpty()) {
      throw Failure.failed(database.url().user() + " may not execute " + READER);
    }
  }

  long position() {
    return position;
  }

  /** Lets {@link #next} go as far as the files now do. */
  void look() {
    written = database.number("SELECT pg_current_wal_lsn() - '0/0'");
  }

  /** The next record, valid until the one after it. Null if the files do not have all of it yet. */
  @Nullable ByteBuffer next() {
    long start = position;
    record.clear();
    if (!take(RECORD_HEADER) || !take(reserve(record.getInt(0)) - RECORD_HEADER)) {
      position = start;
      return null;
    }
    record.flip();
    var checksum = new CRC32C();
    checksum.update(record.slice(RECORD_HEADER, record.limit() - RECORD_HEADER));
    checksum.update(record.slice(0, CHECKSUM_AT));
    if ((int) checksum.getValue() != record.getInt(CHECKSUM_AT)) {
      throw unreadable(start);
    }
    boolean endsFile =
        record.get(MANAGER_AT) == LOG_MANAGER && (record.get(INFO_AT) & 0xF0) == SWITCH_FILE;
    long unit = endsFile ? fileBytes : ALIGNMENT;
    position = Math.ceilDiv(position, unit) * unit;
    skipPageHeader();
    return record;
  }

  private int reserve(int length) {
    if (length < RECORD_HEADER || length > MAX_RECORD_BYTES) {
      throw unreadable(position);
    }
    if (length > record.capacity()) {
      record = buffer(new byte[length]).put(record.flip());
    }
    return length;
  }

  private boolean take(int length) {
    for (int left = length; left > 0; ) {
      skipPageHeader();
      int count = (int) Math.min(left, pageBytes - position % pageBytes);
      if (position + count > written) {
        return false;
      }
      if (position < chunkStart || position + count > chunkStart + chunk.limit()) {
        load(position);
      }
      long page = position - position % pageBytes;
      // A file that the server has begun to use again shows other addresses.
      if (chunk.getLong((int) (page - chunkStart) + PAGE_ADDRESS_AT) != page) {
        throw unreadable(page);
      }
      record.put(chunk.slice((int) (position - chunkStart), count));
      position += count;
      left -= count;
    }
    return true;
  }

  private void skipPageHeader() {
    if (position % pageBytes == 0) {
      position += position % fileBytes == 0 ? FILE_HEADER : PAGE_HEADER;
    }
  }

  private void load(long from) {
    chunkStart = from - from % pageBytes;
    long offset = chunkStart % fileBytes;
    long length = Math.min(CHUNK_BYTES, Math.min(written - chunkStart, fileBytes - offset));
    chunk =
        buffer(
            database.bytes(
                "SELECT pg_read_binary_file('pg_wal/' || pg_walfile_name(?::pg_lsn), ?, ?)",
                address(chunkStart + 1),
                offset,
                length));
    if (chunk.limit() < length) {
      throw unreadable(from);
    }
  }

  private static ByteBuffer buffer(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static String address(long position) {
    return "%X/%X".formatted(position >>> 32, (int) position);
  }

  private static Failure unreadable(long position) {
    return Failure.failed("the log has no record that can be read at " + address(position));
  }
}
