package reprise.plan.format;

import java.util.Iterator;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.Statement;

/** A page's steps. The page stays compressed until the first step is asked for. */
public final class StepCursor implements Iterator<Step> {
  private static final long[] NO_PREDECESSORS = {};
  private static final int TWO_VARINTS_BYTES = 20;

  private final ByteReader page;
  private final StatementCache cache;
  private Statement[] statements = {};
  private int requestsRead;
  private @Nullable ByteReader steps;
  private int remaining;
  private long position;
  private long session;
  private long startMicros;

  public StepCursor(byte[] pageBytes, StatementCache cache) {
    this.page = new ByteReader(pageBytes);
    this.cache = cache;
    remaining = readCount(page);
  }

  /** Reads a page's header. */
  static int readCount(ByteReader page) {
    int version = page.int8();
    if (version != PageBuilder.VERSION) {
      throw Failure.refused("a page has format version " + version + ": plan the capture again");
    }
    return page.smallVarint();
  }

  /** By how much a page, once inflated, is larger than as many usual steps. */
  static long unusualBytes(byte[] pageBytes) {
    var page = new ByteReader(pageBytes);
    page.int8();
    long usual = (long) page.smallVarint() * PageBuilder.USUAL_STEP_BYTES;
    long statements = page.varint();
    page.skip(page.smallVarint());
    return Math.max(0, statements + page.varint() - usual);
  }

  /** That of the first step of a page that has steps. */
  public static long firstPosition(byte[] pageBytes) {
    var page = new ByteReader(pageBytes);
    readCount(page);
    Packing.skip(page);
    ByteReader steps = Packing.unpackStart(page, TWO_VARINTS_BYTES);
    steps.smallVarint();
    return steps.signed();
  }

  @Override
  public boolean hasNext() {
    return remaining > 0;
  }

  @Override
  public Step next() {
    if (remaining == 0) {
      throw new NoSuchElementException();
    }
    remaining--;
    if (steps == null) {
      steps = inflate();
    }
    ByteReader in = steps;
    int head = in.smallVarint();
    position += in.signed();
    session += in.signed();
    int pairs = head >> PageBuilder.HEAD_BITS;
    long[] predecessors = pairs == 0 ? NO_PREDECESSORS : new long[2 * pairs];
    Pairs.read(predecessors, 0, predecessors.length, session, position, in);
    boolean last = (head & PageBuilder.LAST_OF_SESSION) != 0;
    return new Step(
        position, session, predecessors, (head & PageBuilder.JOIN) != 0 ? null : work(in, last));
  }

  private ByteReader inflate() {
    ByteReader in = Packing.unpack(page);
    var distinct = new Statement[in.count()];
    for (int i = 0; i < distinct.length; i++) {
      int length = in.smallVarint();
      distinct[i] = cache.get(in.array(), in.skip(length), length);
    }
    statements = new Statement[in.count()];
    for (int i = 0; i < statements.length; i++) {
      statements[i] = distinct[in.smallVarint()];
    }
    return Packing.unpack(page);
  }

  private Step.Work work(ByteReader in, boolean lastOfSession) {
    int flags = in.int8();
    Statement statement = statements[requestsRead++];
    startMicros += in.signed();
    long digest = Flags.hasDigest(flags) ? in.int64() : 0;
    Call call = CallFormat.readCall(statement, in);
    return new Step.Work(
        Flags.kind(flags),
        Flags.opens(flags),
        Flags.closes(flags),
        lastOfSession,
        startMicros,
        call,
        CallFormat.readOutcome(in, digest, CallFormat.NO_BYTES),
        Flags.check(flags),
        Flags.snapshotNode(flags));
  }
}
