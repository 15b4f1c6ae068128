package reprise.replay.coordinator;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.Poll;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Holds differences back until every gateway has since said that it has lost no session. A lost
 * session frees its locks, which changes what others get. What is never let through, the next
 * attempt judges again.
 */
final class Quarantine {
  /** For a gateway to hear of a connection's end. */
  private static final Duration LAG = Duration.ofMillis(50);

  private record Held(long untilNanos, CompletableFuture<Done> cleared) {}

  private final Env env;
  private final Map<String, Long> soundNanos = new HashMap<>();
  private final ArrayDeque<Held> held = new ArrayDeque<>();

  /** With no gateways to wait for, it holds nothing. */
  Quarantine(Env env, List<String> gateways) {
    this.env = env;
    gateways.forEach(gateway -> soundNanos.put(gateway, env.nanoTime()));
  }

  CompletableFuture<Done> clear(Poll.Answer answer) {
    if (soundNanos.isEmpty()
        || answer.lanes().stream()
            .allMatch(it -> it.findings().isEmpty() && it.undecided().isEmpty())) {
      return Futures.done();
    }
    held.add(new Held(env.nanoTime() + LAG.toNanos(), new CompletableFuture<>()));
    return held.getLast().cleared;
  }

  /** Takes the answer to a heartbeat that was sent at that time. */
  void hear(String gateway, long sentNanos, GateControl.Report report) {
    GateControl.Broken broken = report.broken();
    if (broken == null || !broken.sessionLost()) {
      soundNanos.replace(gateway, sentNanos);
    }
    while (!held.isEmpty()
        && soundNanos.values().stream().allMatch(it -> it - held.element().untilNanos >= 0)) {
      held.remove().cleared.complete(Done.DONE);
    }
  }
}
