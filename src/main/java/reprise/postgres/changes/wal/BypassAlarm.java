package reprise.postgres.changes.wal;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import reprise.capture.Gap;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.Suspect;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Method;
import reprise.runtime.RpcClient;
import reprise.runtime.RpcServer;
import reprise.vault.Vault;

/**
 * Tells {@code status} of a bypassing write that will be a gap, while the capture still records. It
 * is only an early warning: the stop decides.
 */
public final class BypassAlarm {
  /** Answers with those that the gateway cannot account for. */
  private static final Method<Question, List<Suspect>> UNACCOUNTED =
      Method.of(
          "postgres.unaccounted",
          new Codec<>(
              (it, out) -> out.string(it.folder).value(it.suspects, Suspect.LIST),
              in -> new Question(in.string(), in.value(Suspect.LIST))),
          Suspect.LIST);

  private static final String KEYS = "alarm/";

  /** The WAL can show a commit before its gateway has the answer. */
  private static final Duration DELAY = Duration.ofSeconds(2);

  private static final Duration ANSWER = Duration.ofSeconds(5);
  private static final int MOST_AT_ONCE = 10;
  private static final int MOST_TIMES = 20;

  private record Question(String folder, List<Suspect> suspects) {}

  private final Env env;
  private final Vault vault;
  private final Supplier<List<RpcClient>> peers;
  private final BiPredicate<String, Suspect> accountsFor;
  private final Map<String, Integer> raised = new HashMap<>();

  /** {@code accountsFor} tells whether this gateway does so, in the capture with that folder. */
  public BypassAlarm(
      Env env,
      Vault vault,
      RpcServer control,
      Supplier<List<RpcClient>> peers,
      BiPredicate<String, Suspect> accountsFor) {
    this.env = env;
    this.vault = vault;
    this.accountsFor = accountsFor;
    this.peers = peers;
    control.answer(UNACCOUNTED, question -> unaccounted(question.folder, question.suspects));
  }

  /** Call it from any thread. Nothing is raised while a gateway does not answer. */
  public void check(String folder, List<Suspect> suspects) {
    env.execute(
        () ->
            env.schedule(
                DELAY,
                () ->
                    Futures.detach(
                        env,
                        askPeers(folder, unaccounted(folder, suspects))
                            .thenCompose(left -> raise(folder, left))
                            .exceptionally(_ -> Done.DONE))));
  }

  /** The first that were raised, apart from those that the capture's base has. */
  public static List<Gap> gaps(OffLoop loop, Vault vault, String folder, Supplier<Snapshot> base) {
    String raw = GatewayControl.rawFolder(folder);
    List<String> keys = loop.call(() -> vault.keys(raw, KEYS));
    if (keys.isEmpty()) {
      return List.of();
    }
    Snapshot first = base.get();
    return keys.stream()
        .flatMap(key -> Suspect.LIST.decode(loop.require(vault, raw, key)).stream())
        .filter(suspect -> !first.sees(first.widen(suspect.xid())))
        .sorted(Comparator.comparingLong(Suspect::micros))
        .limit(MOST_AT_ONCE)
        .map(
            suspect -> {
              Instant time = Instant.EPOCH.plus(suspect.micros(), ChronoUnit.MICROS);
              return new Gap(
                  time,
                  time,
                  Cause.UNRECORDED_COMMIT,
                  "transaction %d bypassed the gateways, and %s"
                      .formatted(first.widen(suspect.xid()), suspect.what()));
            })
        .toList();
  }

  private List<Suspect> unaccounted(String folder, List<Suspect> suspects) {
    return suspects.stream().filter(it -> !accountsFor.test(folder, it)).toList();
  }

  private CompletableFuture<List<Suspect>> askPeers(String folder, List<Suspect> suspects) {
    CompletableFuture<List<Suspect>> left = completedFuture(suspects);
    for (RpcClient peer : peers.get()) {
      left =
          left.thenCompose(
              rest ->
                  rest.isEmpty()
                      ? completedFuture(rest)
                      : peer.call(UNACCOUNTED, new Question(folder, rest), ANSWER));
    }
    return left;
  }

  private CompletableFuture<Done> raise(String folder, List<Suspect> suspects) {
    return suspects.isEmpty() || raised.merge(folder, 1, Integer::sum) > MOST_TIMES
        ? Futures.done()
        : vault.put(
            GatewayControl.rawFolder(folder),
            KEYS + UUID.randomUUID(),
            Suspect.LIST.encode(suspects.subList(0, Math.min(suspects.size(), MOST_AT_ONCE))));
  }
}
