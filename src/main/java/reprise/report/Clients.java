package reprise.report;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.runtime.Futures;

/** The clients of the sessions that a report has met. */
final class Clients {
  static final Clients NONE = new Clients(null);

  private final Map<Long, Client> bySession = new ConcurrentHashMap<>();
  private final Client.@Nullable Reader reader;

  Clients(Client.@Nullable Reader reader) {
    this.reader = reader;
  }

  Client of(long session) {
    return bySession.getOrDefault(session, Client.UNKNOWN);
  }

  /** Looks up those of these requests that it does not know yet. */
  CompletableFuture<?> learn(Plans plans, Plan plan, Manifest capture, List<Trace> traces) {
    var unknown = new HashMap<Long, Long>();
    traces.forEach(it -> unknown.putIfAbsent(it.request().session(), it.id()));
    unknown.keySet().removeIf(bySession::containsKey);
    Client.Reader backEnd = reader;
    if (backEnd == null || unknown.isEmpty()) {
      return Futures.done();
    }
    return plans
        .connects(plan, capture, unknown)
        .thenCompose(
            steps ->
                backEnd
                    .read(capture, steps)
                    .thenAccept(
                        clients -> {
                          for (int i = 0; i < steps.size(); i++) {
                            bySession.put(steps.get(i).session(), clients.get(i));
                          }
                          unknown.keySet().forEach(it -> bySession.putIfAbsent(it, Client.UNKNOWN));
                        }));
  }
}
