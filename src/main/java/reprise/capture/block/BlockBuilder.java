package reprise.capture.block;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import reprise.capture.block.Block.Section;
import reprise.model.ByteWriter;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;

/** Builds one block, in any order of keys. Blocks of a few thousand requests compress best. */
public final class BlockBuilder {
  private final ByteWriter[] sections = new ByteWriter[Section.values().length];
  private final Map<Statement, Integer> statements = new HashMap<>();
  private final Object2IntOpenHashMap<String> tables = new Object2IntOpenHashMap<>();
  private OrderKey lowest = new OrderKey(Long.MAX_VALUE, Long.MAX_VALUE);
  private OrderKey highest = new OrderKey(Long.MIN_VALUE, Long.MIN_VALUE);
  private int version = Block.FIRST_VERSION;
  private int count;
  private long lastMajor;
  private long lastMinor;
  private long lastSession;
  private long lastStart;

  public BlockBuilder() {
    Arrays.setAll(sections, _ -> new ByteWriter());
    tables.defaultReturnValue(-1);
  }

  /** Copies the request in, uncompressed. Cheap enough for an event loop. */
  public void add(Request request) {
    Outcome outcome = request.outcome();
    addKey(request.key());
    section(Section.SESSIONS).int8(Flags.of(request)).signed(request.session() - lastSession);
    lastSession = request.session();
    addTouches(request.touches(), section(Section.STAMPS).varint(request.touches().size()));
    if (request.reads().equals(request.touches())) {
      section(Section.READS).varint(0);
    } else {
      addTouches(request.reads(), section(Section.READS).varint(request.reads().size() + 1L));
    }
    section(Section.STARTS)
        .varint(indexOf(request.call().statement()))
        .signed(request.startMicros() - lastStart);
    lastStart = request.startMicros();
    CallFormat.writeBody(request.call(), outcome, section(Section.BODIES));
    if (outcome.digest() != 0) {
      section(Section.DIGESTS).int64(outcome.digest());
    }
    section(Section.SAMPLES).bytes(outcome.sample());
    version = request.snapshotNode() ? Math.max(version, Block.SECOND_VERSION) : version;
    count++;
  }

  /** Gives a statement its place ahead of its requests. Neighbours compress together. */
  public void list(Statement statement) {
    indexOf(statement);
  }

  public int count() {
    return count;
  }

  /** The bytes held so far, before compression. */
  public int size() {
    int size = 0;
    for (ByteWriter section : sections) {
      size += section.size();
    }
    return size;
  }

  /** Compresses the block. It may run on another thread once nothing more is added. */
  public Block finish() {
    if (count == 0) {
      throw new IllegalStateException("a block needs a request");
    }
    var out = new ByteWriter(size() / 2).int8(version).varint(count);
    int lastSectionAt = 0;
    try (var packing = new Packing()) {
      for (ByteWriter section : sections) {
        lastSectionAt = out.size();
        packing.pack(section, out);
      }
    }
    return new Block(count, lowest, highest, out.toArray(), out.size() - lastSectionAt);
  }

  /** A commit's minor of zero stays out of the deltas, so that it does not double their cost. */
  private void addKey(OrderKey key) {
    ByteWriter out = section(Section.KEYS);
    long step = key.major() - lastMajor;
    int shortStep = step >= -31 && step <= 31 ? (int) step + 32 : 0;
    out.int8(shortStep << 1 | (key.minor() == 0 ? 0 : 1));
    if (shortStep == 0) {
      out.signed(step);
    }
    if (key.minor() != 0) {
      out.signed(key.minor() - lastMinor);
      lastMinor = key.minor();
    }
    lastMajor = key.major();
    lowest = key.compareTo(lowest) < 0 ? key : lowest;
    highest = key.compareTo(highest) > 0 ? key : highest;
  }

  private void addTouches(List<Touch> touches, ByteWriter out) {
    for (Touch touch : touches) {
      int table = tables.getInt(touch.table());
      if (table < 0) {
        table = tables.size();
        tables.put(touch.table(), table);
        section(Section.TABLES).string(touch.table());
      }
      Touches.write(touch.mode(), table, touch.low(), touch.high(), out);
    }
  }

  private int indexOf(Statement statement) {
    int next = statements.size();
    int index = statements.computeIfAbsent(statement, _ -> next);
    if (index == next) {
      section(Section.STATEMENTS).bytes(CallFormat.encode(statement));
      version = statement.origin().isEmpty() ? version : Block.VERSION;
    }
    return index;
  }

  private ByteWriter section(Section section) {
    return sections[section.ordinal()];
  }
}
