package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import reprise.model.Failure;
import reprise.postgres.connection.OffLoop;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Proves blobs durable while a capture records, so that its stop need not read them. */
public final class TwoCopies {
  private static final Duration PATIENCE = Duration.ofSeconds(20);
  private static final int CHECKS_AT_ONCE = 1024;

  private TwoCopies() {}

  /** The keys that have two good copies, once those that are damaged have been repaired. */
  static List<String> among(OffLoop loop, Vault vault, String folder, List<String> keys) {
    return keys.stream()
        .gather(Gatherers.windowFixed(CHECKS_AT_ONCE))
        .flatMap(
            some ->
                loop
                    .call(
                        () -> Futures.retry(loop.env(), PATIENCE, () -> vault.verify(folder, some)))
                    .stream())
        .filter(copies -> copies.good() >= 2)
        .map(Vault.Copies::key)
        .toList();
  }

  public static void require(OffLoop loop, Vault vault, String folder, List<String> keys) {
    var lost = new TreeSet<>(keys);
    among(loop, vault, folder, keys).forEach(lost::remove);
    if (!lost.isEmpty()) {
      throw Failure.failed("no good copy is left of " + lost.first());
    }
  }
}
