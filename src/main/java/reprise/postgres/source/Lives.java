package reprise.postgres.source;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.postgres.proxy.Control;
import reprise.runtime.Address;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * What the recorders know of the lives of production's gateways. A life announces itself before it
 * looks for captures, and a start makes its folder before it looks for lives, so one sees the
 * other.
 */
record Lives(Vault vault) {
  private static final String FOLDER = "gateways";
  private static final String BEGUN = "begun/";
  private static final String ENDED = "ended/";
  private static final String LATE = "late/";

  /** {@code name} is its incarnation's. */
  record Life(String name, Address control) {}

  CompletableFuture<Done> announce(Life life) {
    String key = BEGUN + life.name + "/" + life.control.host() + "/" + life.control.port();
    return vault.put(FOLDER, key, new byte[0]);
  }

  CompletableFuture<Done> end(Life life) {
    return vault.put(FOLDER, ENDED + life.name, new byte[0]);
  }

  /** Those that are not known to have ended. */
  CompletableFuture<List<Life>> current() {
    return vault
        .keys(FOLDER, "")
        .thenApply(
            keys ->
                keys.stream()
                    .filter(key -> key.startsWith(BEGUN))
                    .map(key -> key.split("/", -1))
                    .filter(parts -> !keys.contains(ENDED + parts[1]))
                    .map(
                        parts ->
                            new Life(parts[1], new Address(parts[2], Integer.parseInt(parts[3]))))
                    .toList());
  }

  /** Says that a life which began after the capture's folder was made has taken a request. */
  CompletableFuture<Done> markLate(String folder, Life life) {
    return Refusals.orElse(
        vault.put(Control.rawFolder(folder), LATE + life.name, new byte[0]), Done.DONE);
  }

  /** The lives that have taken a request, and have no stream on the roster. */
  CompletableFuture<List<String>> late(String folder, List<String> roster) {
    return vault
        .keys(Control.rawFolder(folder), LATE)
        .thenApply(
            keys ->
                keys.stream()
                    .map(key -> key.substring(LATE.length()))
                    .filter(life -> roster.stream().noneMatch(stream -> stream.startsWith(life)))
                    .toList());
  }
}
