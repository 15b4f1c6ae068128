package reprise.plan;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.HashMap;
import java.util.List;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;
import reprise.model.Statement;

/** Writes pages, one after another. {@link StepCursor} reads them. */
public final class PageBuilder implements AutoCloseable {
  static final int VERSION = 1;

  /** A step's head is its number of predecessors, shifted left over these bits. */
  static final int JOIN = 1;

  static final int LAST_OF_SESSION = 2;
  static final int HEAD_BITS = 2;

  /** A page ends with the step that takes it past this size, before compression. */
  private static final int FULL_BYTES = 256 << 10;

  private final Packing packing = new Packing();
  private final ByteWriter statements = new ByteWriter();
  private final ByteWriter steps = new ByteWriter();
  private final Int2IntOpenHashMap indexes = new Int2IntOpenHashMap();
  private int count;
  private long position;
  private long session;
  private long startMicros;

  PageBuilder() {
    indexes.defaultReturnValue(-1);
  }

  /** The bytes of one page that holds all these steps. */
  public static byte[] encode(List<Step> steps) {
    var statements = new HashMap<Statement, Integer>();
    try (var page = new PageBuilder()) {
      for (Step step : steps) {
        Step.Work work = step.work();
        long[] predecessors = step.predecessors();
        page.begin(
            step.position(),
            step.session(),
            predecessors.length / 2,
            work == null ? JOIN : work.lastOfSession() ? LAST_OF_SESSION : 0);
        for (int i = 0; i < predecessors.length; i += 2) {
          page.predecessor(predecessors[i], predecessors[i + 1]);
        }
        if (work != null) {
          long digest = work.expected().digest();
          ByteWriter body =
              page.work(
                  Flags.of(work.kind(), work.opens(), work.closes(), work.check(), digest),
                  statements.computeIfAbsent(work.call().statement(), _ -> statements.size()),
                  CallFormat.encode(work.call().statement()),
                  work.startMicros(),
                  digest);
          CallFormat.writeBody(work.call(), work.expected(), body);
        }
      }
      return page.finish();
    }
  }

  /** Starts a step. Its predecessors follow, and then its work unless it is a join. */
  void begin(long stepPosition, long stepSession, int predecessors, int headBits) {
    steps
        .varint((long) predecessors << HEAD_BITS | headBits)
        .signed(stepPosition - position)
        .signed(stepSession - session);
    position = stepPosition;
    session = stepSession;
    count++;
  }

  void predecessor(long itsSession, long itsPosition) {
    steps.signed(itsSession - session).signed(position - itsPosition);
  }

  /**
   * Returns where the request's body must be written next.
   *
   * @param number any number that stands for the encoded {@code statement} alone
   */
  ByteWriter work(int flags, int number, byte[] statement, long start, long digest) {
    int index = indexes.get(number);
    if (index < 0) {
      index = indexes.size();
      indexes.put(number, index);
      statements.bytes(statement);
    }
    steps.int8(flags).varint(index).signed(start - startMicros);
    startMicros = start;
    return Flags.hasDigest(flags) ? steps.int64(digest) : steps;
  }

  boolean isEmpty() {
    return count == 0;
  }

  boolean isFull() {
    return count >= Page.MAX_STEPS || statements.size() + steps.size() >= FULL_BYTES;
  }

  /** Returns the page, and starts an empty one. */
  byte[] finish() {
    var out = new ByteWriter(steps.size()).int8(VERSION).varint(count).varint(indexes.size());
    packing.pack(statements, out);
    packing.pack(steps, out);
    statements.truncate(0);
    steps.truncate(0);
    indexes.clear();
    count = 0;
    position = 0;
    session = 0;
    startMicros = 0;
    return out.toArray();
  }

  @Override
  public void close() {
    packing.close();
  }
}
