package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.postgres.raw.Snapshot;

/**
 * A stretch of the change stream, as one blob with sections. The first has the low 32 bits of its
 * transactions' IDs. The second has each one's lines, and then an empty line. A line is its LSN,
 * and the plugin's text. A large transaction goes on in the next part. Since format 14, a third
 * section has the commits that changed no rows, such as a migration's.
 */
final class Part {
  static final String COMMIT = "COMMIT ";
  static final int FULL_BYTES = 1 << 20;

  /** More than a commit's line has. */
  private static final int COMMIT_BYTES = 80;

  /** What a part has of one transaction. Only the last piece has the time of its commit. */
  record Piece(List<RowChange> changes, long committedMicros) {}

  /** Takes a change's line, with the low 32 bits of its transaction's ID. */
  interface LineVisitor {
    void visit(int xid, long position, String line);
  }

  private final ByteWriter xids = new ByteWriter();
  private final ByteWriter lines = new ByteWriter();
  private final ByteWriter rowless = new ByteWriter();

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

  void addRowless(int xid, long position, long micros) {
    rowless.int32(xid).varint(position).varint(micros);
  }

  boolean isEmpty() {
    return xids.size() == 0 && rowless.size() == 0;
  }

  boolean isFull() {
    return lines.size() >= FULL_BYTES;
  }

  /** Whether the next transaction is likely to be split if it goes here. */
  boolean isNearlyFull() {
    return lines.size() + rowless.size() >= FULL_BYTES - FULL_BYTES / 16;
  }

  byte[] pack() {
    return Packing.of(xids, lines, rowless);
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

  static Piece piece(byte[] lines, ChangeParser parser) {
    var changes = new ArrayList<RowChange>();
    long committed = 0;
    var in = new ByteReader(lines);
    for (int length = in.count(); length > 0; length = in.count()) {
      long position = in.varint();
      String line = new String(lines, in.skip(length), length, UTF_8);
      if (line.startsWith(COMMIT)) {
        committed = timeOfCommit(line);
      } else {
        changes.add(parser.parse(position, line));
      }
    }
    return new Piece(changes, committed);
  }

  /** Adds the changes of some transactions, and returns how many of those commit in this part. */
  static int select(byte[] blob, IntPredicate wanted, List<RowChange> changes) {
    var sections = new ByteReader(blob);
    IntList xids = xids(sections);
    if (xids.intStream().noneMatch(wanted)) {
      return 0;
    }
    ByteReader in = Packing.unpack(sections);
    var parser = new ChangeParser();
    int commits = 0;
    for (int i = 0; i < xids.size(); i++) {
      boolean taken = wanted.test(xids.getInt(i));
      for (int length = in.count(); length > 0; length = in.count()) {
        long position = in.varint();
        int start = in.skip(length);
        String line = taken ? new String(in.array(), start, length, UTF_8) : "";
        if (line.startsWith(COMMIT)) {
          commits++;
        } else if (taken) {
          changes.add(parser.parse(position, line));
        }
      }
    }
    return commits;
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

  /** All that end in it, in their order. */
  static List<LoggedCommit> commits(byte[] blob, Snapshot first) {
    var sections = new ByteReader(blob);
    IntList xids = xids(sections);
    var commits = new ArrayList<LoggedCommit>(xids.size());
    ByteReader in = Packing.unpack(sections);
    for (int i = 0; i < xids.size(); i++) {
      long position = 0;
      int from = 0;
      int bytes = 0;
      for (int length = in.count(); length > 0; length = in.count()) {
        position = in.varint();
        from = in.skip(length);
        bytes = length;
      }
      String last = new String(in.array(), from, Math.min(bytes, COMMIT_BYTES), UTF_8);
      if (last.startsWith(COMMIT)) {
        commits.add(new LoggedCommit(first.widen(xids.getInt(i)), position, timeOfCommit(last)));
      }
    }
    if (sections.hasMore()) {
      for (ByteReader rest = Packing.unpack(sections); rest.hasMore(); ) {
        commits.add(new LoggedCommit(first.widen(rest.int32()), rest.varint(), rest.varint()));
      }
    }
    commits.sort(Comparator.comparingLong(LoggedCommit::position));
    return commits;
  }

  static Set<String> tables(byte[] blob) {
    var tables = new HashSet<String>();
    var parser = new ChangeParser();
    forEachChange(blob, (_, _, line) -> tables.add(parser.tableOf(line)));
    return tables;
  }

  /** The line ends as in {@code (at 2027-01-06 05:38:04.12+00)}. */
  static long timeOfCommit(String line) {
    // A DateTimeFormatter takes longer than all of a small transaction's changes.
    int at = line.indexOf("(at ") + 4;
    int zone = line.length() - 4;
    IntUnaryOperator pair = from -> Integer.parseInt(line, at + from, at + from + 2, 10);
    long seconds =
        LocalDateTime.of(
                Integer.parseInt(line, at, at + 4, 10),
                pair.applyAsInt(5),
                pair.applyAsInt(8),
                pair.applyAsInt(11),
                pair.applyAsInt(14),
                pair.applyAsInt(17))
            .toEpochSecond(ZoneOffset.ofHours(Integer.parseInt(line, zone, zone + 3, 10)));
    long micros = seconds;
    for (int digit = at + 20; digit < at + 26; digit++) {
      micros = micros * 10 + (digit < zone ? line.charAt(digit) - '0' : 0);
    }
    return micros;
  }
}
