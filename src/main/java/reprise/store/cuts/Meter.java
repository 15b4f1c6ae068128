package reprise.store.cuts;

import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.runtime.Progress;

/** Counts the blobs that a task has read, and is how the task is stopped. */
final class Meter {
  private final String phase;
  private final Progress progress;
  private long done;
  private long total;
  private @Nullable Failure stopped;

  Meter(String phase, Progress progress) {
    this.phase = phase;
    this.progress = progress;
  }

  void expect(int blobs) {
    total += blobs;
  }

  void advance() {
    done++;
    check();
  }

  /** Throws once the task has been stopped. */
  void check() {
    if (stopped != null) {
      throw stopped;
    }
    progress.update(phase, done, total, "");
  }

  void stop(Failure why) {
    stopped = why;
  }
}
