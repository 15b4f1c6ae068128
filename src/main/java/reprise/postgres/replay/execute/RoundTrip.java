package reprise.postgres.replay.execute;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.replay.compare.Notices;
import reprise.run.StatementName;

/** The messages of one round trip, and what {@link Watchdog} has found out about their delay. */
public final class RoundTrip {
  /** The step that a batch is sent for. */
  public record Owner(long position, Step.Work work) {
    long capturedMillis() {
      return work.expected().micros() / 1000;
    }

    boolean commits() {
      return work.call().statement().equals(Statement.COMMIT);
    }

    /** With its statement's name, which reports give too. */
    String named() {
      return this + " (" + StatementName.of(work.call().statement().label()) + ")";
    }

    @Override
    public String toString() {
      return "request " + position;
    }
  }

  /** With the microseconds that it took. */
  public final CompletableFuture<Long> answered = new CompletableFuture<>();

  final Notices notices = new Notices();

  final Owner owner;

  /** Whether it waits for locks only briefly. */
  final boolean brief;

  /** Whether it is the replay's own work, which no client's timeout or latency covers. */
  boolean own;

  /** How long the server has been on it, in the watchdog's ticks. */
  long ageMillis;

  /** The part of its age since it was last seen to wait for a lock. */
  long runningMillis;

  /** Its age when it was last looked at. */
  long lookedAtMillis;

  /** Whether it was then in a lock wait that a set-back of the server's clock has stretched. */
  boolean stretched;

  /** Whether the whole server has seemed to stand still since it was sent. */
  boolean metOutage;

  /** Tells if its lock wait was cancelled, once a look that may decide its fate has ended. */
  @Nullable CompletableFuture<Boolean> cancelled;

  /** The last one that it was seen in. */
  @Nullable LockWait lockWait;

  /** Its age at the first of the latest looks that all saw it in that wait, or 0. */
  private long waitingSinceMillis;

  /** Which client's timeout it has run far past, in words, or empty. */
  String overrun = "";

  /** Set if the run can go on without its statement. */
  @Nullable Runaway runaway;

  RoundTrip(Owner owner, boolean brief) {
    this.owner = owner;
    this.brief = brief;
  }

  /** Takes what the latest look saw, and returns how long that wait has lasted at least. */
  long noteWait(@Nullable LockWait wait) {
    if (wait == null) {
      waitingSinceMillis = 0;
      return 0;
    }
    if (waitingSinceMillis == 0 || !wait.equals(lockWait)) {
      waitingSinceMillis = ageMillis;
    }
    lockWait = wait;
    return Math.max(0, lookedAtMillis - waitingSinceMillis);
  }
}
