package reprise.replay;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.model.Done;
import reprise.runtime.Futures;

/**
 * What a command asks a test database to begin.
 *
 * @param fault what {@code --inject} names, or empty
 * @param previous the attempt that it goes on from, or empty for the run's first
 * @param reached the last answer of {@link TestDatabase#forgetBelow}, or 0
 * @param stillWanted fails once another command has taken the run or the database over
 */
public record NextAttempt(
    String run,
    String fault,
    String previous,
    long reached,
    Supplier<CompletableFuture<Done>> stillWanted) {
  /** For a caller that has the database to itself. */
  public static NextAttempt firstOf(String run) {
    return new NextAttempt(run, "", "", 0, Futures::done);
  }

  public NextAttempt after(String attempt, long itsReach) {
    return new NextAttempt(run, fault, attempt, itsReach, stillWanted);
  }

  public boolean isFirst() {
    return previous.isEmpty();
  }
}
