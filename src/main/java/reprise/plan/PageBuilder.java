package reprise.plan;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.model.ByteWriter;

/** Writes one lane's pages, one after another. {@link StepCursor} reads them. */
public final class PageBuilder {
  static final int VERSION = 1;

  /** A step's head is its number of predecessors, shifted left over these bits. */
  static final int JOIN = 1;

  static final int LAST_OF_SESSION = 2;
  static final int HEAD_BITS = 2;

  /** A page ends with the step that takes it past this size, before compression. */
  private static final int FULL_BYTES = 256 << 10;

  private final StatementTable statements;
  private final ByteWriter steps = new ByteWriter();
  private final IntArrayList statementNumbers = new IntArrayList();
  private int count;

  /** An upper bound: it counts a statement again each time that it is used. */
  private long statementBytes;

  private long position;
  private long session;
  private long startMicros;

  PageBuilder(StatementTable statements) {
    this.statements = statements;
  }

  /** The bytes of one page that holds all these steps. */
  public static byte[] encode(List<Step> steps) {
    var statements = new StatementTable();
    var page = new PageBuilder(statements);
    for (Step step : steps) {
      Step.Work work = step.work();
      long[] predecessors = step.predecessors();
      int head = work == null ? JOIN : work.lastOfSession() ? LAST_OF_SESSION : 0;
      page.step(step.position(), step.session(), head, predecessors, 0, predecessors.length);
      if (work != null) {
        long digest = work.expected().digest();
        byte[] statement = CallFormat.encode(work.call().statement());
        ByteWriter body =
            page.work(
                Flags.of(work.kind(), work.opens(), work.closes(), work.check(), digest),
                statements.number(statement, 0, statement.length),
                work.startMicros(),
                digest);
        CallFormat.writeBody(work.call(), work.expected(), body);
      }
    }
    try (var packing = new Packing()) {
      return page.finish(packing);
    }
  }

  /** Adds a step, with a range of (session, position) pairs. A request's work must follow. */
  void step(long newPosition, long newSession, int headBits, long[] pairs, int from, int to) {
    steps
        .varint(((to - from) / 2L) << HEAD_BITS | headBits)
        .signed(newPosition - position)
        .signed(newSession - session);
    position = newPosition;
    session = newSession;
    Pairs.write(pairs, from, to, session, position, steps);
    count++;
  }

  /** Returns where the request's body must be written next. */
  ByteWriter work(int flags, int statement, long start, long digest) {
    statementNumbers.add(statement);
    statementBytes += statements.get(statement).length;
    steps.int8(flags).signed(start - startMicros);
    startMicros = start;
    return Flags.hasDigest(flags) ? steps.int64(digest) : steps;
  }

  boolean isEmpty() {
    return count == 0;
  }

  boolean isFull() {
    return count >= Page.MAX_STEPS || statementBytes + steps.size() >= FULL_BYTES;
  }

  /** Returns the page, and starts an empty one. */
  byte[] finish(Packing packing) {
    var out = new ByteWriter(steps.size() + 4096).int8(VERSION).varint(count);
    packing.pack(statements.section(statementNumbers), out);
    packing.pack(steps, out);
    steps.truncate(0);
    statementNumbers.clear();
    count = 0;
    statementBytes = 0;
    position = 0;
    session = 0;
    startMicros = 0;
    return out.toArray();
  }
}
