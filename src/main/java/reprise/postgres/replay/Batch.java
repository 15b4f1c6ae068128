package reprise.postgres.replay;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The messages of one round trip, and what {@link ClockWatch} has done about their delay. */
final class Batch {
  /** With the microseconds that it took. */
  final CompletableFuture<Long> answered = new CompletableFuture<>();

  final Notices notices = new Notices();

  /** Whether it waits for locks only briefly. */
  final boolean brief;

  /** Tells if its lock wait was cancelled, once that has been attempted. */
  @Nullable CompletableFuture<Boolean> cancelled;

  /** The age at which it is looked at next. */
  Duration overdue;

  boolean seenWaiting;

  Batch(boolean brief) {
    this.brief = brief;
    overdue = brief ? SessionSetup.BRIEF_LOCK_TIMEOUT : SessionSetup.LOCK_TIMEOUT;
  }
}
