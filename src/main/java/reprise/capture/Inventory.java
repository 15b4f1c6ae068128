package reprise.capture;

import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Futures;
import reprise.vault.Agreement;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * Lists the parts that no seal names, PostgreSQL's own and the segments, so that a lost one is
 * missed.
 */
final class Inventory {
  private static final String PREFIX = CaptureLayout.POSTGRES + "inventory/";
  private static final Codec<List<String>> KEYS =
      CaptureLayout.versioned(
          new Codec<>((keys, out) -> out.list(keys, Codec.STRING), in -> in.list(Codec.STRING)));

  private Inventory() {}

  /** Stops that race may each save one. */
  static CompletableFuture<Done> save(Vault vault, String folder) {
    return listed(vault, folder)
        .thenCompose(
            keys -> {
              byte[] bytes = KEYS.encode(keys.stream().filter(it -> !isInventory(it)).toList());
              return keys.isEmpty()
                  ? Futures.done()
                  : vault.put(folder, PREFIX + Long.toHexString(Hashes.of(bytes)), bytes);
            });
  }

  /** Those that there are now, and those that there were at the stop. */
  static CompletableFuture<List<String>> parts(Vault vault, String folder) {
    return listed(vault, folder)
        .thenCompose(
            keys -> {
              var all = new TreeSet<>(keys);
              return Futures.forEach(
                      keys.stream().filter(Inventory::isInventory).toList(),
                      1,
                      key ->
                          Refusals.orElse(
                              vault
                                  .get(folder, key)
                                  .thenApply(
                                      it -> it.map(KEYS::decode).map(all::addAll).isPresent()),
                              false))
                  .thenApply(_ -> List.copyOf(all));
            });
  }

  private static CompletableFuture<List<String>> listed(Vault vault, String folder) {
    return vault
        .keys(folder, CaptureLayout.POSTGRES)
        .thenCombine(
            vault.keys(folder, CaptureLayout.SEGMENTS),
            (own, segments) ->
                Stream.concat(own.stream(), segments.stream())
                    .filter(key -> !Agreement.isVote(key))
                    .toList());
  }

  private static boolean isInventory(String key) {
    return key.startsWith(PREFIX);
  }
}
