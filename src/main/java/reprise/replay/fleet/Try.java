package reprise.replay.fleet;

import java.util.ArrayDeque;
import java.util.OptionalLong;

/** One test database's try at one slice, and how fast it is going. Times are in milliseconds. */
final class Try {
  /** Its rate is that of this last stretch of time. */
  private static final long WINDOW = 5000;

  /** A shorter stretch says little, since a replay starts slowly. */
  private static final long LEAST_WINDOW = 3000;

  final int slice;
  final int testDatabase;
  final long started;

  /** Whether its database has stopped answering. */
  boolean silent;

  boolean abandoned;

  private final long requests;
  private final ArrayDeque<Sample> recent = new ArrayDeque<>();
  private long replayed;

  /** How many of its positions it has passed. Not all of them are requests that it judges. */
  private long progress;

  private long replayStarted = -1;
  private long moved;

  private record Sample(long time, long progress) {}

  Try(int slice, int testDatabase, long requests, long now) {
    this.slice = slice;
    this.testDatabase = testDatabase;
    this.requests = requests;
    started = now;
  }

  void observe(long replayedSoFar, long now) {
    if (isRestoring()) {
      replayStarted = now;
      moved = now;
    }
    replayed = Math.max(replayed, replayedSoFar);
    pass(replayed, now);
    recent.add(new Sample(now, progress));

    while (now - recent.element().time > WINDOW) {
      recent.remove();
    }
  }

  void pass(long positions, long now) {
    if (positions > progress) {
      progress = positions;
      moved = now;
    }
  }

  long progress() {
    return progress;
  }

  long requests() {
    return requests;
  }

  boolean isRestoring() {
    return replayStarted < 0;
  }

  long replayed() {
    return replayed;
  }

  long replayingFor(long now) {
    return isRestoring() ? 0 : now - replayStarted;
  }

  /** Empty while it is too early to tell. */
  OptionalLong timeLeft(long now) {
    return isRestoring() ? OptionalLong.empty() : timeLeft(recent.element(), now);
  }

  OptionalLong timeLeftOnAverage(long now) {
    return timeLeft(new Sample(replayStarted, 0), now);
  }

  private OptionalLong timeLeft(Sample first, long now) {
    if (replayingFor(now) < LEAST_WINDOW) {
      return OptionalLong.empty();
    }
    long atItsRate =
        Math.max(0, requests - progress)
            * (now - first.time)
            / Math.max(1, progress - first.progress);
    // One that hangs after its last request is taken to hang for as long again.
    return OptionalLong.of(Math.max(atItsRate, now - moved));
  }
}
