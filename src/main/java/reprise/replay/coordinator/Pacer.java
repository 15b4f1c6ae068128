package reprise.replay.coordinator;

import java.util.function.LongSupplier;
import reprise.replay.protocol.GateControl.Pace;
import reprise.run.RunInfo;
import reprise.runtime.Env;

/** Says which moment of the capture is due. It starts held, until the gateways are ready. */
final class Pacer {
  /** With {@code --skip-idle}, a pause in the capture of more than twice this is cut to it. */
  private static final long IDLE_MICROS = 200_000;

  /** Every gateway hears of a start within this, so the first request is due no sooner. */
  private static final long NOTICE_MICROS = 100_000;

  private final Env env;
  private final RunInfo info;
  private final LongSupplier versions;
  private long version;
  private boolean held = true;
  private boolean paused;
  private long sinceNanos;
  private long sinceMicros;

  Pacer(Env env, RunInfo info, LongSupplier versions) {
    this.env = env;
    this.info = info;
    this.versions = versions;
    version = versions.getAsLong();
  }

  Pace pace() {
    return new Pace(version, held, info.speed(), captureMicros());
  }

  boolean isPaused() {
    return paused;
  }

  boolean isDue(long startMicros) {
    return !held && (info.speed() == 0 || startMicros <= captureMicros());
  }

  void pause(boolean wanted) {
    paused = wanted;
    if (paused) {
      hold();
    }
  }

  /** Stops the clock until a request waits for nothing else. */
  void hold() {
    if (!held) {
      held = true;
      version = versions.getAsLong();
    }
  }

  /**
   * @param nextDueMicros the earliest capture time of a request that waits for nothing else
   * @param starved whether a lane lacks its pages, so that an earlier one may yet come
   * @param running whether any request is under way
   */
  void observe(long nextDueMicros, boolean starved, boolean running) {
    if (paused || starved || nextDueMicros == Long.MAX_VALUE) {
      return;
    }
    if (held) {
      jumpTo(nextDueMicros - (long) (NOTICE_MICROS * info.speed()));
    } else if (info.skipIdle()
        && !running
        && nextDueMicros - captureMicros() > 2 * IDLE_MICROS * info.speed()) {
      jumpTo(nextDueMicros - (long) (IDLE_MICROS * info.speed()));
    }
  }

  private void jumpTo(long micros) {
    held = false;
    version = versions.getAsLong();
    sinceNanos = env.nanoTime();
    sinceMicros = micros;
  }

  private long captureMicros() {
    return held ? 0 : sinceMicros + (long) ((env.nanoTime() - sinceNanos) * info.speed() / 1000);
  }
}
