package reprise.postgres.gateway.wire;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.runtime.Env;

/**
 * Keeps clients' large messages within the {@link MemoryBudget}. Each arrives in parts, and is
 * gathered if there is room. Otherwise it passes in parts, and cannot be recorded. So during a
 * capture it first waits for room, but not for long: those who have the room may wait for its
 * locks.
 */
public final class LargeRequests {
  /** A larger message comes in parts. */
  public static final int WHOLE_BYTES = 256 << 10;

  static final Duration FOR_ROOM = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(5);

  /** The message, and the text or arguments that are read from it. */
  private static final int COPIES = 2;

  /** With those for running it again, and for encoding its record. */
  private static final int RECORDED_COPIES = 6;

  /** The session whose messages they are. */
  public interface Owner {
    boolean mayBeRecorded();

    /** Called now and then while a message waits for room, and when that has ended. */
    void waited();
  }

  private final Env env;
  private final MemoryBudget budget;
  private final UnsentMessages unsent;
  private final Owner owner;

  /** What has been read from the start of a message that waits for room. */
  private final ArrayDeque<Frame> stalled = new ArrayDeque<>(0);

  private @Nullable ByteWriter gathered;
  private long cost;
  private long deadline;
  private boolean polling;
  private boolean ended;

  /** For messages that are complete. */
  private long charged;

  public LargeRequests(Env env, MemoryBudget budget, UnsentMessages unsent, Owner owner) {
    this.env = env;
    this.budget = budget;
    this.unsent = unsent;
    this.owner = owner;
  }

  /** Takes the client's next frame, unless it is a whole message that need not wait here. */
  public boolean takes(Frame frame) {
    if (isWaiting()) {
      stalled.add(frame.copy());
    } else if (gathered == null && !unsent.isCutShort() && frame.missingBytes() == 0) {
      return false;
    } else if (!passes(frame, true)) {
      stalled.add(frame.copy());
      deadline = env.nanoTime() + FOR_ROOM.toNanos();
      poll();
    }
    return true;
  }

  /** Nothing more must be read from the client meanwhile. */
  public boolean isWaiting() {
    return !stalled.isEmpty();
  }

  public boolean isCharged() {
    return charged > 0;
  }

  /** The session is done with the complete messages, and nothing holds them after that future. */
  public void release(CompletableFuture<?> after) {
    long bytes = charged;
    charged = 0;
    after.whenComplete((_, _) -> budget.giveBack(bytes));
  }

  /** The client sends no more. A message that it has cut short is dropped. */
  public void end() {
    ended = true;
    retry();
    if (gathered != null) {
      budget.giveBack(cost);
      gathered = null;
    }
  }

  private void poll() {
    if (isWaiting() && !polling) {
      polling = true;
      env.schedule(
          POLL,
          () -> {
            polling = false;
            retry();
            poll();
            owner.waited();
          });
    }
  }

  private void retry() {
    while (isWaiting() && passes(stalled.element(), !ended && env.nanoTime() - deadline < 0)) {
      stalled.remove();
    }
  }

  private boolean passes(Frame frame, boolean mayWait) {
    if (gathered == null && isWorthGathering(frame)) {
      int size = frame.length() + frame.missingBytes();
      cost = (long) size * (owner.mayBeRecorded() ? RECORDED_COPIES : COPIES);
      if (budget.take(cost)) {
        gathered = new ByteWriter(size);
      } else if (mayWait && owner.mayBeRecorded() && cost <= budget.total) {
        return false;
      }
    }
    if (gathered == null) {
      unsent.add(frame);
    } else if (gathered.raw(frame.bytes(), frame.offset(), frame.length()).size()
        == gathered.array().length) {
      unsent.keep(new Frame(gathered.array(), 0, gathered.size()));
      charged += cost;
      gathered = null;
    }
    return true;
  }

  /** A COPY's data is recorded in parts. */
  private boolean isWorthGathering(Frame frame) {
    return !unsent.isCutShort()
        && frame.type() != 'd'
        && frame.missingBytes() > 0
        && frame.length() + frame.missingBytes() - 1 <= Wire.MAX_MESSAGE_BYTES;
  }
}
