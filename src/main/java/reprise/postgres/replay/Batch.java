package reprise.postgres.replay;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.plan.format.Step;

/** The messages of one round trip, and what {@link Watchdog} has found out about their delay. */
final class Batch {
  /** The step that a batch is sent for. */
  record Owner(long position, Step.Work work) {
    long capturedMillis() {
      return work.expected().micros() / 1000;
    }

    boolean commits() {
      return work.call().statement().equals(Statement.COMMIT);
    }

    @Override
    public String toString() {
      return "request " + position;
    }
  }

  /** With the microseconds that it took. */
  final CompletableFuture<Long> answered = new CompletableFuture<>();

  final Notices notices = new Notices();

  final Owner owner;

  /** Whether it waits for locks only briefly. */
  final boolean brief;

  /** How long the server has been on it, in the watchdog's ticks. */
  long ageMillis;

  /** The part of its age since it was last seen to wait for a lock. */
  long runningMillis;

  /** Its age when it was last looked at. */
  long lookedAtMillis;

  /** Whether it was then in a lock wait that a set-back of the server's clock has stretched. */
  boolean stretched;

  /** Tells if its lock wait was cancelled, once a look that may decide its fate has ended. */
  @Nullable CompletableFuture<Boolean> cancelled;

  /** The last one that it was seen in. */
  @Nullable LockWait lockWait;

  /** Which client's timeout it has run far past, in words, or empty. */
  String overrun = "";

  Batch(Owner owner, boolean brief) {
    this.owner = owner;
    this.brief = brief;
  }
}
