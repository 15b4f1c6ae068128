package reprise.plan.format;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.capture.block.CallFormat;
import reprise.capture.block.Flags;
import reprise.capture.block.Packing;
import reprise.model.ByteReader;
import reprise.model.Outcome;

/**
 * Moves over a page's steps, and shows what it takes to judge the one that it stands on. Unlike
 * {@link StepCursor}, it passes over predecessors and arguments.
 *
 * @param <T> what the reader knows a statement's text as
 */
public final class StepOutline<T> {
  private final List<T> texts = new ArrayList<>();
  private final int[] textOfRequest;
  private final ByteReader in;
  private int remaining;
  private int request = -1;
  private int head;
  private int flags;
  private long position;
  private long session;
  private long startMicros;
  private @Nullable Outcome expected;

  /** Takes a statement's {@link CallFormat} bytes where they lie. */
  public interface Texts<T> {
    T of(byte[] bytes, int offset, int length);
  }

  /** It starts before the first step. */
  public StepOutline(byte[] pageBytes, Texts<T> known) {
    var page = new ByteReader(pageBytes);
    remaining = StepCursor.readCount(page);
    ByteReader statements = Packing.unpack(page);
    for (int left = statements.count(); left > 0; left--) {
      int length = statements.smallVarint();
      texts.add(known.of(statements.array(), statements.skip(length), length));
    }
    textOfRequest = new int[statements.count()];
    for (int i = 0; i < textOfRequest.length; i++) {
      textOfRequest[i] = statements.smallVarint();
    }
    in = Packing.unpack(page);
  }

  /** Moves to the next step, if there is one. */
  public boolean advance() {
    if (remaining == 0) {
      return false;
    }
    remaining--;
    head = in.smallVarint();
    position += in.signed();
    session += in.signed();
    for (int left = 2 * (head >> PageBuilder.HEAD_BITS); left > 0; left--) {
      in.varint();
    }
    if (!isJoin()) {
      request++;
      flags = in.int8();
      startMicros += in.signed();
      long digest = Flags.hasDigest(flags) ? in.int64() : 0;
      CallFormat.skipCall(in);
      expected = CallFormat.readOutcome(in, digest, CallFormat.NO_BYTES);
    }
    return true;
  }

  public long position() {
    return position;
  }

  public long session() {
    return session;
  }

  /** The methods below are only for a step that is no join. */
  public boolean isJoin() {
    return (head & PageBuilder.JOIN) != 0;
  }

  public boolean isLastOfSession() {
    return (head & PageBuilder.LAST_OF_SESSION) != 0;
  }

  public long startMicros() {
    return startMicros;
  }

  /** See {@link Flags}. */
  public int flags() {
    return flags;
  }

  public T text() {
    return texts.get(textOfRequest[request]);
  }

  public Outcome expected() {
    return requireNonNull(expected);
  }
}
