package reprise.plan.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;

/** Writes one lane's pages, one after another. {@link StepCursor} reads them. */
public final class PageBuilder {
  static final int VERSION = 1;

  /** A step's head is its number of predecessors, shifted left over these bits. */
  public static final int JOIN = 1;

  public static final int LAST_OF_SESSION = 2;
  public static final int HEAD_BITS = 2;

  /** A page ends with the step that takes it past this size, before compression. */
  private static final int FULL_BYTES = 256 << 10;

  /** A gate holds a page of each lane, so large arguments end a page sooner. */
  private static final int FULL_STEP_BYTES = 48 << 10;

  /** A step that would take a page past this size begins the next, so it is not held early. */
  private static final int MOST_STEP_BYTES = 64 << 10;

  /** A longer statement counts among the steps' bytes, once for each page. */
  private static final int LONG_STATEMENT_BYTES = 1 << 10;

  static final int USUAL_STEP_BYTES = 36;

  private final StatementTable statements;
  private final boolean earlierLayout;
  private ByteWriter steps;
  private final IntArrayList statementNumbers;
  private final IntSet longStatements = new IntOpenHashSet(0);
  private long longStatementBytes;
  private int count;

  /** An upper bound: it counts a statement again each time that it is used. */
  private long statementBytes;

  private long position;
  private long session;
  private long startMicros;

  public PageBuilder(StatementTable statements, int expectedSteps) {
    this(statements, expectedSteps, false);
  }

  /** {@code earlierLayout} ends pages as plans did before version 3, with no limit on steps. */
  public PageBuilder(StatementTable statements, int expectedSteps, boolean earlierLayout) {
    this.earlierLayout = earlierLayout;
    this.statements = statements;
    steps = new ByteWriter(USUAL_STEP_BYTES * expectedSteps);
    statementNumbers = new IntArrayList(expectedSteps);
  }

  public static int head(int predecessors, int bits) {
    return predecessors << HEAD_BITS | bits;
  }

  /** The bytes of a page without steps. */
  public static byte[] empty() {
    try (var packing = new Packing()) {
      return new PageBuilder(new StatementTable(), 0).finish(packing, new ByteWriter());
    }
  }

  /** The bytes of a page whose one step waits for nothing and does nothing. */
  public static byte[] placeholder(long position) {
    try (var packing = new Packing()) {
      var page = new PageBuilder(new StatementTable(), 1);
      page.step(position, Step.PLACEHOLDERS, JOIN, new long[0]);
      return page.finish(packing, new ByteWriter());
    }
  }

  /** Adds a step, with its (session, position) pairs. A request's work must follow. */
  public void step(long newPosition, long newSession, int headBits, long[] pairs) {
    ByteWriter out = step(newPosition, newSession, head(pairs.length / 2, headBits));
    Pairs.write(pairs, newSession, newPosition, out);
  }

  /** Begins a step, and returns where its {@link Pairs} must be written next. */
  public ByteWriter step(long newPosition, long newSession, int head) {
    steps.varint(head).signed(newPosition - position).signed(newSession - session);
    position = newPosition;
    session = newSession;
    count++;
    return steps;
  }

  /** Returns where the request's body must be written next. */
  public ByteWriter work(int flags, int statement, long start, long digest) {
    statementNumbers.add(statement);
    int length = statements.get(statement).length;
    statementBytes += length;
    if (length > LONG_STATEMENT_BYTES && longStatements.add(statement)) {
      longStatementBytes += length;
    }
    steps.int8(flags).signed(start - startMicros);
    startMicros = start;
    return Flags.hasDigest(flags) ? steps.int64(digest) : steps;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public boolean isFull() {
    return count >= Page.MAX_STEPS
        || (!earlierLayout && steps.size() + longStatementBytes >= FULL_STEP_BYTES)
        || statementBytes + steps.size() >= FULL_BYTES;
  }

  /** Whether it is one large step, which should not wait uncompressed for the lane's next. */
  public boolean isLarge() {
    return !earlierLayout && steps.size() > 2 * MOST_STEP_BYTES;
  }

  /** Whether that request must begin the next page. */
  public boolean isTooFullFor(int statement, int bodyBytes) {
    int length = statements.get(statement).length;
    long added = length > LONG_STATEMENT_BYTES && !longStatements.contains(statement) ? length : 0;
    return !earlierLayout
        && count > 0
        && steps.size() + longStatementBytes + added + bodyBytes > MOST_STEP_BYTES;
  }

  /** Returns the page, and starts an empty one. {@code out} is scratch space. */
  public byte[] finish(Packing packing, ByteWriter out) {
    out.truncate(0);
    out.int8(VERSION).varint(count);
    packing.pack(statements.section(statementNumbers), out);
    packing.pack(steps, out);
    steps = isLarge() ? new ByteWriter() : steps;
    steps.truncate(0);
    statementNumbers.clear();
    count = 0;
    statementBytes = 0;
    longStatements.clear();
    longStatementBytes = 0;
    position = 0;
    session = 0;
    startMicros = 0;
    return out.toArray();
  }
}
