package reprise.postgres.proxy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Asks one worker's sessions for their state ahead of a start. It asks one at a time and rests as
 * long as each answer took, so it keeps half a server process busy at most.
 */
final class Surveyor {
  private static final Duration LEAST_REST = Duration.ofMillis(1);

  final Control.Survey survey;
  private final Env env;
  private final ArrayDeque<Session> due;

  Surveyor(Env env, Control.Survey survey, Collection<Session> sessions) {
    this.env = env;
    this.survey = survey;
    due = new ArrayDeque<>(sessions);
  }

  int left() {
    return due.size();
  }

  void proceed() {
    if (due.isEmpty()) {
      return;
    }
    long began = env.nanoTime();
    Futures.detach(
        env,
        due.element()
            .survey()
            .thenRun(
                () -> {
                  long took = env.nanoTime() - began;
                  env.schedule(
                      Duration.ofNanos(Math.max(took, LEAST_REST.toNanos())),
                      () -> {
                        due.poll();
                        proceed();
                      });
                }));
  }

  void stop() {
    due.clear();
  }
}
