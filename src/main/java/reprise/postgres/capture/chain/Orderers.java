package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/** The planners, any of which can order a recording's chain. Two that do only repeat each other. */
public final class Orderers {
  /** Answers with the planner's state for a capture's folder. */
  public static final Method<String, State> LOOK =
      Method.of("postgres.order.look", Codec.STRING, Codec.json(State.class));

  /** Has it order the capture from its newest checkpoint, unless it does already. */
  public static final Method<String, Done> BEGIN = Method.of("postgres.order.begin", Codec.STRING);

  public static final Method<String, Done> DROP = Method.of("postgres.order.drop", Codec.STRING);

  private static final Duration ANSWER = Duration.ofSeconds(3);

  private static final Duration POLL = Duration.ofMillis(50);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** One that has shown no progress for this long counts as hung. */
  private static final Duration HUNG = Duration.ofSeconds(60);

  /**
   * @param running whether it is ordering the capture
   * @param trouble why it waits or would not begin, or nothing
   * @param manifests how many it has ordered
   * @param until the server's clock up to which it has published the order
   * @param seam that of the last of those manifests
   * @param quietMillis since it last showed progress, or found nothing to do
   */
  public record State(
      boolean running, String trouble, int manifests, long until, long seam, long quietMillis) {
    public static State idle(String trouble) {
      return new State(false, trouble, 0, 0, 0, 0);
    }

    public boolean works() {
      return running && quietMillis < HUNG.toMillis();
    }
  }

  private record Planner(RpcClient client, State state) {}

  private final List<RpcClient> clients;

  public Orderers(Env env, Cluster cluster) {
    clients =
        cluster.nodes(Node.Role.PLANNER).stream()
            .map(it -> new RpcClient(env, it.control()))
            .toList();
  }

  /** That of the one which is furthest, or else of one that tells why it does not work. */
  public CompletableFuture<State> best(String folder) {
    return look(folder)
        .thenApply(
            all ->
                furthest(all)
                    .or(() -> all.stream().findFirst())
                    .map(Planner::state)
                    .orElse(State.idle("no planner answers")));
  }

  /** Sees to it that exactly one works, as far as they answer. It never fails. */
  CompletableFuture<Done> keepOne(String folder) {
    return look(folder)
        .thenApply(
            all -> {
              Optional<Planner> best = furthest(all);
              if (best.isPresent()) {
                all.stream()
                    .filter(it -> it.state.running && !it.equals(best.get()))
                    .forEach(it -> it.client.tell(DROP, folder));
              } else {
                all.stream()
                    .filter(it -> !it.state.running && it.state.trouble.isEmpty())
                    .findFirst()
                    .ifPresent(it -> it.client.tell(BEGIN, folder));
              }
              return Done.DONE;
            });
  }

  /** Asks the furthest again and again, until it no longer works. */
  public CompletableFuture<Done> follow(Env env, String folder, Consumer<State> progress) {
    return look(folder)
        .thenCompose(
            all ->
                furthest(all)
                    .map(it -> follow(env, folder, it.client, progress))
                    .orElse(Futures.done()));
  }

  private static CompletableFuture<Done> follow(
      Env env, String folder, RpcClient planner, Consumer<State> progress) {
    return Futures.repeat(
        () ->
            Futures.sleep(env, POLL)
                .thenCompose(_ -> planner.callPatiently(LOOK, folder, PATIENCE))
                .exceptionally(_ -> State.idle(""))
                .thenApply(
                    state -> {
                      if (state.works()) {
                        progress.accept(state);
                      }
                      return state.works();
                    }));
  }

  private static Optional<Planner> furthest(List<Planner> all) {
    return all.stream()
        .filter(it -> it.state.works())
        .max(Comparator.comparingInt(it -> it.state.manifests));
  }

  /** Leaves out those that do not answer. */
  private CompletableFuture<List<Planner>> look(String folder) {
    return Futures.all(
            clients.stream()
                .map(
                    client ->
                        client
                            .call(LOOK, folder, ANSWER)
                            .handle(
                                (state, _) ->
                                    Optional.ofNullable(state).map(it -> new Planner(client, it))))
                .toList())
        .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
  }
}
