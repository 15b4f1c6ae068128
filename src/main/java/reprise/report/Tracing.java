package reprise.report;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Outcome;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
import reprise.plan.read.Trace;
import reprise.run.Finding;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Gives a run's findings their paths and first causes, a few batches side by side. Only first
 * causes and the consumer take them in order.
 */
final class Tracing<T> {
  private static final int BATCHES_AT_ONCE = 5;

  record Traced(Trace trace, Outcome actual, long cause) {}

  private final Env env;
  private final Plans plans;
  private final Plan plan;
  private final Manifest capture;
  private final Clients clients;
  private final Function<Traced, T> prepare;
  private final Consumer<T> consumer;
  private final Causes causes = new Causes();
  private final ArrayDeque<CompletableFuture<Done>> underWay = new ArrayDeque<>();
  private CompletableFuture<?> lastCaused = Futures.done();
  private CompletableFuture<Done> lastConsumed = Futures.done();

  /** {@code prepare} runs on several threads at once, and {@code consumer} on the loop. */
  Tracing(
      Env env,
      Plans plans,
      Plan plan,
      Manifest capture,
      Clients clients,
      Function<Traced, T> prepare,
      Consumer<T> consumer) {
    this.env = env;
    this.plans = plans;
    this.plan = plan;
    this.capture = capture;
    this.clients = clients;
    this.prepare = prepare;
    this.consumer = consumer;
  }

  /** Takes the next findings in request order, and completes once there is room for more. */
  CompletableFuture<Done> add(List<Finding> batch) {
    var traces = new ArrayList<Trace>(batch.size());
    CompletableFuture<Done> found =
        plans.trace(
            plan, capture, batch.stream().mapToLong(Finding::request).toArray(), traces::add);
    CompletableFuture<List<Traced>> caused =
        lastCaused
            .thenCompose(_ -> found)
            .thenCompose(_ -> clients.learn(plans, plan, capture, traces))
            .thenCompose(_ -> env.offload(() -> withCauses(batch, traces)));
    CompletableFuture<List<T>> prepared =
        caused.thenCompose(all -> env.offload(() -> all.stream().map(prepare).toList()));
    lastCaused = caused;
    lastConsumed =
        lastConsumed
            .thenCompose(_ -> prepared)
            .thenApply(
                all -> {
                  all.forEach(consumer);
                  return Done.DONE;
                });
    underWay.add(lastConsumed);
    return underWay.size() < BATCHES_AT_ONCE ? Futures.done() : underWay.remove();
  }

  /** Completes once the consumer has had all that was added. */
  CompletableFuture<Done> finish() {
    return lastConsumed;
  }

  private List<Traced> withCauses(List<Finding> batch, List<Trace> traces) {
    var traced = new ArrayList<Traced>(batch.size());
    for (int i = 0; i < batch.size(); i++) {
      traced.add(new Traced(traces.get(i), batch.get(i).actual(), causes.add(traces.get(i))));
    }
    return traced;
  }
}
