package reprise.store.cluster;

import reprise.runtime.Env;
import reprise.store.kv.LogRecord;

/**
 * Times the latest capture window on one voter, from the log's records and the steady clock. The
 * age is never too great, since a paced replay would wait for the excess. It lacks the time for
 * which no sequencer served, if the voter has restarted since.
 */
final class WindowClock {
  private final Env env;
  private long window;
  private long openedNanos;

  WindowClock(Env env) {
    this.env = env;
  }

  void observe(LogRecord record) {
    if (record instanceof LogRecord.WindowOpened opened) {
      atLeast(opened.timestamp(), 0);
    } else if (record instanceof LogRecord.WindowAged aged) {
      atLeast(aged.window(), aged.micros());
    }
  }

  /** A window is known by its timestamp. One that a later one has followed gives 0. */
  long ageMicros(long ofWindow) {
    return ofWindow == window ? (env.nanoTime() - openedNanos) / 1000 : 0;
  }

  private void atLeast(long ofWindow, long micros) {
    if (ofWindow != window || micros > ageMicros(window)) {
      window = ofWindow;
      openedNanos = env.nanoTime() - micros * 1000;
    }
  }
}
