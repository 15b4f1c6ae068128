package reprise.postgres.rows;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;

/**
 * A stretch of the change stream, as one blob with two sections. The first has the low 32 bits of
 * its transactions' IDs. The second has each one's lines, and then an empty line. A line is its
 * position in the log, and the plugin's text. A large transaction goes on in the next part.
 */
final class Part {
  static final String COMMIT = "COMMIT ";
  static final int FULL_BYTES = 1 << 20;

  /** What a part has of one transaction. Only the last piece has the time of its commit. */
  record Piece(List<RowChange> changes, long committedMicros) {}

  /** Takes a change's line, with the low 32 bits of its transaction's ID. */
  interface LineVisitor {
    void visit(int xid, long position, String line);
  }

  private final ByteWriter xids = new ByteWriter();
  private final ByteWriter lines = new ByteWriter();

  static String key(int number) {
    return "postgres/rows/%08d".formatted(number);
  }

  void begin(int xid) {
    xids.int32(xid);
  }

  void add(long position, ByteReader text) {
    int length = text.remaining();
    lines.varint(length).varint(position).raw(text.array(), text.position(), length);
  }

  void end() {
    lines.varint(0);
  }

  boolean isEmpty() {
    return xids.size() == 0;
  }

  boolean isFull() {
    return lines.size() >= FULL_BYTES;
  }

  byte[] pack() {
    return Packing.of(xids, lines);
  }

  static IntList xids(ByteReader blob) {
    var xids = new IntArrayList();
    for (ByteReader in = Packing.unpack(blob); in.hasMore(); ) {
      xids.add(in.int32());
    }
    return xids;
  }

  /** Each transaction's lines, in the order of the commits. {@link #piece} reads them. */
  static Int2ObjectMap<byte[]> split(byte[] blob) {
    var sections = new ByteReader(blob);
    IntList xids = xids(sections);
    ByteReader in = Packing.unpack(sections);
    var pieces = new Int2ObjectLinkedOpenHashMap<byte[]>(xids.size());
    for (int i = 0; i < xids.size(); i++) {
      int from = in.position();
      for (int length = in.count(); length > 0; length = in.count()) {
        in.varint();
        in.skip(length);
      }
      pieces.put(xids.getInt(i), Arrays.copyOfRange(in.array(), from, in.position()));
    }
    return pieces;
  }

  static Piece piece(byte[] lines) {
    var changes = new ArrayList<RowChange>();
    long committed = 0;
    var in = new ByteReader(lines);
    for (int length = in.count(); length > 0; length = in.count()) {
      long position = in.varint();
      String line = new String(lines, in.skip(length), length, UTF_8);
      if (line.startsWith(COMMIT)) {
        committed = timeOfCommit(line);
      } else {
        changes.add(RowChange.parse(position, line));
      }
    }
    return new Piece(changes, committed);
  }

  static void forEachChange(byte[] blob, LineVisitor visitor) {
    var sections = new ByteReader(blob);
    IntList xids = xids(sections);
    ByteReader in = Packing.unpack(sections);
    for (int i = 0; i < xids.size(); i++) {
      for (int length = in.count(); length > 0; length = in.count()) {
        long position = in.varint();
        String line = new String(in.array(), in.skip(length), length, UTF_8);
        if (!line.startsWith(COMMIT)) {
          visitor.visit(xids.getInt(i), position, line);
        }
      }
    }
  }

  static Set<String> tables(byte[] blob) {
    var tables = new HashSet<String>();
    forEachChange(blob, (_, _, line) -> tables.add(RowChange.tableOf(line)));
    return tables;
  }

  /** The line ends as in {@code (at 2027-01-06 05:38:04.12+00)}. */
  static long timeOfCommit(String line) {
    String time = line.substring(line.indexOf("(at ") + 4, line.length() - 1);
    return ChronoUnit.MICROS.between(
        Instant.EPOCH, OffsetDateTime.parse(time.replace(' ', 'T') + ":00").toInstant());
  }
}
