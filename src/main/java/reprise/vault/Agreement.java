package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Chooses one value for a key that several commands may try to write: single-decree Paxos, with the
 * vault as the acceptors. A proposer writes its ballot before it looks for accepted values, and its
 * value before it looks for higher ballots, so of two that race at least one sees the other.
 *
 * <p>A write that reached one recorder may be listed and yet have no good copy. So ballots and
 * acceptances are empty blobs, whose keys say all, and a value is accepted only once it is
 * confirmed.
 */
public final class Agreement {
  private static final int MAX_BACKOFF_MILLIS = 200;

  private final Vault vault;
  private final String folder;
  private final String key;
  private final String ballots;
  private final String values;
  private final String accepted;

  private Agreement(Vault vault, String folder, String key) {
    this.vault = vault;
    this.folder = folder;
    this.key = key;
    ballots = key + ".vote/ballot/";
    values = key + ".vote/value/";
    accepted = key + ".vote/accepted/";
  }

  /** The value that was chosen, which {@link #chosen} then finds. */
  public static CompletableFuture<byte[]> decide(
      Env env, Vault vault, String folder, String key, byte[] proposal) {
    var agreement = new Agreement(vault, folder, key);
    return agreement.propose(env, 1, proposal).thenCompose(agreement::publish);
  }

  /** Whether a key is one of those that an agreement leaves beside its own. */
  public static boolean isVote(String key) {
    return key.contains(".vote/");
  }

  /** Empty if no {@link #decide} has completed. */
  public static CompletableFuture<Optional<byte[]>> chosen(Vault vault, String folder, String key) {
    return new Agreement(vault, folder, key).chosen();
  }

  /** The key is written only after the choice, and every vote from then on has its value. */
  private CompletableFuture<Optional<byte[]>> chosen() {
    return vault
        .get(folder, key)
        .exceptionallyCompose(
            error ->
                Failure.is(Failure.Kind.REFUSED, error)
                    ? latest()
                        .thenCompose(
                            value -> value.isEmpty() ? failedFuture(error) : publish(value.get()))
                        .thenApply(Optional::of)
                    : failedFuture(error));
  }

  private CompletableFuture<byte[]> publish(byte[] value) {
    return vault.put(folder, key, value).thenApply(_ -> value);
  }

  private CompletableFuture<byte[]> propose(Env env, int round, byte[] proposal) {
    String ballot = String.format(Locale.ROOT, "%09d-%016x", round, env.random().nextLong());
    return vault
        .put(folder, ballots + ballot, new byte[0])
        .thenCompose(_ -> latest())
        .thenApply(value -> value.orElse(proposal))
        .thenCompose(
            value ->
                vault
                    .put(folder, values + ballot, value)
                    .thenCompose(_ -> vault.put(folder, accepted + ballot, new byte[0]))
                    .thenCompose(_ -> vault.keys(folder, ballots))
                    .thenCompose(
                        seen ->
                            !seen.isEmpty() && seen.getLast().equals(ballots + ballot)
                                ? completedFuture(value)
                                : outbid(env, seen, proposal)));
  }

  /** The accepted value of the highest ballot. */
  private CompletableFuture<Optional<byte[]>> latest() {
    return vault
        .keys(folder, accepted)
        .thenCompose(
            votes ->
                votes.isEmpty()
                    ? completedFuture(Optional.empty())
                    : vault
                        .get(folder, values + votes.getLast().substring(accepted.length()))
                        .thenApply(
                            value ->
                                Optional.of(value.orElseThrow(() -> Protocol.deleted(folder)))));
  }

  private CompletableFuture<byte[]> outbid(Env env, List<String> seen, byte[] proposal) {
    if (seen.isEmpty()) {
      return failedFuture(Protocol.deleted(folder));
    }
    String highest = seen.getLast().substring(ballots.length());
    int round = Integer.parseInt(highest.substring(0, highest.indexOf('-')));
    return Futures.sleep(env, Duration.ofMillis(env.random().nextInt(MAX_BACKOFF_MILLIS)))
        .thenCompose(_ -> chosen())
        .thenCompose(
            value ->
                value.isPresent()
                    ? completedFuture(value.get())
                    : propose(env, round + 1, proposal));
  }
}
