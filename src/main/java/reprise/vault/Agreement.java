package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Chooses one value for a key that several commands may try to write: single-decree Paxos, with the
 * vault as the acceptors. A proposer writes its ballot before it looks for accepted values, and its
 * value before it looks for higher ballots, so of two that race at least one sees the other.
 */
public final class Agreement {
  private static final int MAX_BACKOFF_MILLIS = 200;

  private final Env env;
  private final Vault vault;
  private final String folder;
  private final String key;
  private final String ballots;
  private final String values;

  private Agreement(Env env, Vault vault, String folder, String key) {
    this.env = env;
    this.vault = vault;
    this.folder = folder;
    this.key = key;
    ballots = key + ".vote/ballot/";
    values = key + ".vote/value/";
  }

  /** The value that was chosen, which {@link Vault#get} then finds under the key. */
  public static CompletableFuture<byte[]> decide(
      Env env, Vault vault, String folder, String key, byte[] proposal) {
    return new Agreement(env, vault, folder, key)
        .propose(1, proposal)
        .thenCompose(chosen -> vault.put(folder, key, chosen).thenApply(_ -> chosen));
  }

  private CompletableFuture<byte[]> propose(int round, byte[] proposal) {
    String ballot = String.format(Locale.ROOT, "%09d-%016x", round, env.random().nextLong());
    return vault
        .put(folder, ballots + ballot, new byte[0])
        .thenCompose(_ -> vault.keys(folder, values))
        .thenCompose(accepted -> latest(accepted, proposal))
        .thenCompose(
            value ->
                vault
                    .put(folder, values + ballot, value)
                    .thenCompose(_ -> vault.keys(folder, ballots))
                    .thenCompose(
                        seen ->
                            !seen.isEmpty() && seen.getLast().equals(ballots + ballot)
                                ? completedFuture(value)
                                : outbid(seen, proposal)));
  }

  /** The value of the highest ballot. One that has vanished was never confirmed. */
  private CompletableFuture<byte[]> latest(List<String> accepted, byte[] proposal) {
    if (accepted.isEmpty()) {
      return completedFuture(proposal);
    }
    return vault
        .get(folder, accepted.getLast())
        .thenCompose(
            value ->
                value.isPresent()
                    ? completedFuture(value.get())
                    : latest(accepted.subList(0, accepted.size() - 1), proposal));
  }

  private CompletableFuture<byte[]> outbid(List<String> seen, byte[] proposal) {
    if (seen.isEmpty()) {
      return failedFuture(Protocol.deleted(folder));
    }
    String highest = seen.getLast().substring(ballots.length());
    int round = Integer.parseInt(highest.substring(0, highest.indexOf('-')));
    return Futures.sleep(env, Duration.ofMillis(env.random().nextInt(MAX_BACKOFF_MILLIS)))
        .thenCompose(_ -> vault.get(folder, key))
        .thenCompose(
            chosen ->
                chosen.isPresent() ? completedFuture(chosen.get()) : propose(round + 1, proposal));
  }
}
