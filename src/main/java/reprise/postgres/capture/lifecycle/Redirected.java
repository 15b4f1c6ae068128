package reprise.postgres.capture.lifecycle;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Done;
import reprise.vault.ForwardingVault;
import reprise.vault.Vault;

/**
 * Shows one capture as if it were being changed, while each change goes to another. So an order
 * that was saved under the first's name can go on, and leaves that one as it is.
 */
final class Redirected extends ForwardingVault {
  private final String from;
  private final String to;
  private final Set<String> hidden;

  /** {@code hidden} are folders and keys of the first, which are not to be seen. */
  Redirected(Vault vault, String from, String to, Set<String> hidden) {
    super(vault);
    this.from = from;
    this.to = to;
    this.hidden = hidden;
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    return behind.put(twin(folder), key, bytes);
  }

  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    return behind.putRecomputable(twin(folder), blobs);
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    return behind.delete(twin(folder));
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(
      String folder, String key, int skip, int maxBytes) {
    return behind
        .get(twin(folder), key, skip, maxBytes)
        .thenCompose(
            it ->
                it.isPresent() || hidden.contains(key)
                    ? completedFuture(it)
                    : behind.get(folder, key, skip, maxBytes));
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return behind
        .keys(folder, prefix)
        .thenCombine(
            behind.keys(twin(folder), prefix),
            (old, added) ->
                Stream.concat(shown(old).stream(), added.stream()).sorted().distinct().toList());
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return behind.folders(prefix).thenApply(this::shown);
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    return behind
        .verify(folder, keys)
        .thenCombine(
            behind.verify(twin(folder), keys),
            (old, added) ->
                IntStream.range(0, keys.size())
                    .mapToObj(i -> (added.get(i).good() > 0 ? added : old).get(i))
                    .toList());
  }

  private List<String> shown(List<String> names) {
    return names.stream().filter(it -> !hidden.contains(it)).toList();
  }

  private String twin(String folder) {
    return folder.startsWith(from) ? to + folder.substring(from.length()) : folder;
  }
}
