package reprise.capture.block;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import reprise.capture.block.Block.Section;
import reprise.model.ByteReader;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;

/** Reads a block by columns, and inflates only the sections that are asked for. */
public final class BlockReader {
  private final byte[] bytes;
  private final int count;
  private final int[] starts = new int[Section.values().length];

  /** What a reader can serve from the start of a block alone. */
  public enum Need {
    /** {@link #heads}, {@link #tables} and {@link #stamps}. */
    STAMPS(Section.STAMPS),
    /** All but {@link #requests}. */
    CALLS(Section.DIGESTS),
    EVERYTHING(Section.SAMPLES);

    private final int sections;

    Need(Section last) {
      sections = last.ordinal() + 1;
    }
  }

  /** Each request's order key, session and {@link Flags}. */
  public record Heads(long[] major, long[] minor, long[] session, byte[] flags) {}

  /**
   * What replay needs of each request, left encoded.
   *
   * @param statements each as a length and {@link CallFormat#encode}'s bytes
   * @param statement indexes into {@code statements}
   * @param bodyAt where each body starts in {@code bodies}, and where the last one ends
   */
  public record Calls(
      ByteReader statements,
      int[] statement,
      long[] startMicros,
      byte[] bodies,
      int[] bodyAt,
      long[] digest) {}

  public BlockReader(byte[] bytes) {
    this.bytes = bytes;
    var in = new ByteReader(bytes);
    int version = in.int8();
    if (version < Block.FIRST_VERSION || version > Block.VERSION) {
      throw Failure.refused(
          "a block has format version " + version + ", and this release reads " + Block.VERSION);
    }
    count = in.smallVarint();
    Arrays.fill(starts, bytes.length);
    for (int i = 0; i < starts.length && in.hasMore(); i++) {
      starts[i] = in.position();
      Packing.skip(in);
    }
  }

  /**
   * How many of a block's bytes serve the need, or -1 if {@code start} is too short to hold them.
   */
  public static int lengthFor(Need need, byte[] start) {
    var in = new ByteReader(start);
    try {
      in.int8();
      in.varint();
      for (int section = 0; section < need.sections; section++) {
        Packing.skip(in);
      }
      return in.position();
    } catch (Failure _) {
      return -1;
    }
  }

  public int count() {
    return count;
  }

  public Heads heads() {
    var heads = new Heads(new long[count], new long[count], new long[count], new byte[count]);
    ByteReader keys = section(Section.KEYS);
    ByteReader sessions = section(Section.SESSIONS);
    long major = 0;
    long minor = 0;
    long session = 0;
    for (int i = 0; i < count; i++) {
      int form = keys.int8();
      major += form >> 1 == 0 ? keys.signed() : (form >> 1) - 32;
      heads.major[i] = major;
      if ((form & 1) != 0) {
        minor += keys.signed();
        heads.minor[i] = minor;
      }
      heads.flags[i] = (byte) sessions.int8();
      session += sessions.signed();
      heads.session[i] = session;
    }
    return heads;
  }

  /** The names that touches refer to by index. */
  public List<String> tables() {
    var tables = new ArrayList<String>();
    for (ByteReader in = section(Section.TABLES); in.hasMore(); ) {
      tables.add(in.string());
    }
    return tables;
  }

  /** The shapes that calls refer to by index. */
  public List<Statement> statements() {
    var statements = new ArrayList<Statement>();
    var forms = new HashMap<ByteBuffer, Statement>();
    for (ByteReader in = section(Section.STATEMENTS); in.hasMore(); ) {
      int length = in.smallVarint();
      statements.add(CallFormat.decode(in.array(), in.skip(length), length, forms));
    }
    return statements;
  }

  /** For each request, a count and that many {@link Touches}. */
  public ByteReader stamps() {
    return section(Section.STAMPS);
  }

  public Calls calls(Heads heads) {
    ByteReader times = section(Section.STARTS);
    ByteReader bodies = section(Section.BODIES);
    ByteReader digests = section(Section.DIGESTS);
    var calls =
        new Calls(
            section(Section.STATEMENTS),
            new int[count],
            new long[count],
            bodies.array(),
            new int[count + 1],
            new long[count]);
    long start = 0;
    for (int i = 0; i < count; i++) {
      calls.statement[i] = times.smallVarint();
      start += times.signed();
      calls.startMicros[i] = start;
      calls.bodyAt[i] = bodies.position();
      CallFormat.skipBody(bodies);
      calls.digest[i] = Flags.hasDigest(heads.flags[i]) ? digests.int64() : 0;
    }
    calls.bodyAt[count] = bodies.position();
    return calls;
  }

  /** Every request whole, in the order in which they were added. */
  public List<Request> requests() {
    Heads heads = heads();
    Calls calls = calls(heads);
    List<String> tables = tables();
    List<Statement> statements = statements();
    ByteReader stamps = stamps();
    ByteReader reads = section(Section.READS);
    ByteReader samples = section(Section.SAMPLES);
    var bodies =
        new ByteReader(calls.bodies, calls.bodyAt[0], calls.bodyAt[count] - calls.bodyAt[0]);
    var cursor = new Touches();
    var requests = new ArrayList<Request>(count);
    for (int i = 0; i < count; i++) {
      List<Touch> touches = cursor.readAll(stamps, stamps.count(), tables);
      int readsPlusOne = reads.smallVarint();
      Call call = CallFormat.readCall(statements.get(calls.statement[i]), bodies);
      int flags = heads.flags[i];
      requests.add(
          new Request(
              new OrderKey(heads.major[i], heads.minor[i]),
              heads.session[i],
              Flags.kind(flags),
              Flags.opens(flags),
              Flags.closes(flags),
              calls.startMicros[i],
              call,
              touches,
              readsPlusOne == 0 ? touches : cursor.readAll(reads, readsPlusOne - 1, tables),
              CallFormat.readOutcome(bodies, calls.digest[i], CallFormat.readBytes(samples)),
              Flags.check(flags),
              Flags.snapshotNode(flags)));
    }
    return requests;
  }

  private ByteReader section(Section section) {
    int start = starts[section.ordinal()];
    return Packing.unpack(new ByteReader(bytes, start, bytes.length - start));
  }
}
