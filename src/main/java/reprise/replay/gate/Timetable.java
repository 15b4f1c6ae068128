package reprise.replay.gate;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.replay.protocol.GateControl.Pace;
import reprise.runtime.Env;

/** Holds items until their moment of the capture is due at the coordinator's pace. */
final class Timetable<T> {
  private final Env env;
  private final Consumer<T> onDue;
  private final PriorityQueue<Entry<T>> entries =
      new PriorityQueue<>(Comparator.comparingLong(Entry::captureMicros));
  private Pace pace = Pace.HELD;

  /** When the capture's start would have been due. */
  private long originNanos;

  /** When the present schedule began. Nothing was due before that. */
  private long sinceNanos;

  private boolean started;
  private Env.@Nullable Timer timer;
  private long timerNanos;

  private record Entry<T>(long captureMicros, T item) {}

  Timetable(Env env, Consumer<T> onDue) {
    this.env = env;
    this.onDue = onDue;
  }

  /** A beat can only come late, so within one version the earliest origin is the best. */
  void follow(Pace latest) {
    long now = env.nanoTime();
    long origin = now - scale(latest.captureMicros(), latest.speed());
    if (latest.version() > pace.version()) {
      pace = latest;
      started |= !latest.held();
      originNanos = origin;
      sinceNanos = now;
    } else if (latest.version() == pace.version() && origin - originNanos < 0) {
      originNanos = origin;
    }
    releaseDue();
  }

  boolean isPaced() {
    return pace.speed() > 0;
  }

  boolean isDue(long captureMicros, long now) {
    return !pace.held() && now - dueNanos(captureMicros) >= 0;
  }

  long dueNanos(long captureMicros) {
    long due = originNanos + scale(captureMicros, pace.speed());
    return due - sinceNanos > 0 ? due : sinceNanos;
  }

  long sinceNanos() {
    return sinceNanos;
  }

  /** Whether the clock has ever run. */
  boolean hasStarted() {
    return started;
  }

  boolean isHeld() {
    return pace.held();
  }

  void hold(long captureMicros, T item) {
    entries.add(new Entry<>(captureMicros, item));
    setTimer();
  }

  long nextDueMicros() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.element().captureMicros;
  }

  void clear() {
    entries.clear();
  }

  private void releaseDue() {
    long now = env.nanoTime();
    while (!entries.isEmpty() && isDue(entries.element().captureMicros, now)) {
      onDue.accept(entries.remove().item);
    }
    setTimer();
  }

  private void setTimer() {
    if (pace.held() || entries.isEmpty()) {
      return;
    }
    long due = dueNanos(entries.element().captureMicros);
    if (timer != null) {
      if (timerNanos - due <= 0) {
        return;
      }
      timer.cancel();
    }
    timerNanos = due;
    timer =
        env.schedule(
            Duration.ofNanos(Math.max(0, due - env.nanoTime())),
            () -> {
              timer = null;
              releaseDue();
            });
  }

  private static long scale(long captureMicros, double speed) {
    return speed == 0 ? 0 : (long) (captureMicros * 1000 / speed);
  }
}
