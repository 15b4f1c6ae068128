package reprise.plan.build;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.plan.build.PlannerCalls.Name;
import reprise.plan.format.Plan;
import reprise.plan.format.PlanFolders;
import reprise.runtime.Address;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.vault.Vault;

/** Reads the pages of a plan that is still being stored, from the planners that laid them out. */
public final class DraftPages {
  /** How long a page that is nowhere may take to be laid out again. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final Duration PAUSE = Duration.ofMillis(300);

  private final Env env;
  private final Vault vault;
  private final Plan plan;
  private final List<Address> planners;
  private final PlannerLinks links;

  /** By chunk: the planner that has it, or empty if it is to be read from the vault. */
  private final Map<Integer, CompletableFuture<Optional<Address>>> holders = new HashMap<>();

  private boolean ended;

  public DraftPages(Env env, Cluster cluster, Vault vault, Plan plan) {
    this.env = env;
    this.vault = vault;
    this.plan = plan;
    planners = cluster.nodes(Node.Role.PLANNER).stream().map(Node::control).toList();
    links = new PlannerLinks(env);
  }

  /** Empty once the build has ended, or if the page stays away for long. */
  public CompletableFuture<Optional<byte[]>> read(int chunk, String key, int maxBytes) {
    return read(chunk, new Name(plan.folder(), key, maxBytes), env.nanoTime() + PATIENCE.toNanos());
  }

  /** A later read connects again. */
  public void disconnect() {
    links.close();
  }

  private CompletableFuture<Optional<byte[]>> read(int chunk, Name name, long deadline) {
    if (ended || env.nanoTime() - deadline > 0) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Address>> holder = holders.computeIfAbsent(chunk, _ -> locate(name));
    return holder
        .thenCompose(
            at ->
                at.isEmpty()
                    ? completedFuture(Optional.<byte[]>empty())
                    : links.read(name, at.get()))
        .thenCompose(
            page -> {
              if (page.isPresent()) {
                return completedFuture(page);
              }
              holders.replace(chunk, holder, completedFuture(Optional.empty()));
              return vault.get(name.folder(), name.key(), name.maxBytes());
            })
        .thenCompose(
            page -> {
              if (page.isPresent()) {
                return completedFuture(page);
              }
              holders.computeIfPresent(chunk, (_, known) -> known.isDone() ? null : known);
              return Futures.sleep(env, PAUSE).thenCompose(_ -> read(chunk, name, deadline));
            });
  }

  private CompletableFuture<Optional<Address>> locate(Name page) {
    return new PlanFolders(vault, plan.capture())
        .isUnderWay(plan.folder())
        .exceptionally(_ -> true)
        .thenCompose(
            underWay -> {
              ended |= !underWay;
              return underWay ? firstWith(page) : completedFuture(Optional.empty());
            });
  }

  private CompletableFuture<Optional<Address>> firstWith(Name page) {
    var first = new CompletableFuture<Optional<Address>>();
    Futures.all(
            planners.stream()
                .map(
                    at ->
                        links
                            .read(page, at)
                            .thenAccept(
                                found -> found.ifPresent(_ -> first.complete(Optional.of(at)))))
                .toList())
        .whenComplete((_, _) -> first.complete(Optional.empty()));
    return first;
  }
}
