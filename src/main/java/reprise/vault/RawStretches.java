package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.runtime.Futures;

/**
 * Lets the first blocks of a raw stream be freed, though recorders delete only whole folders. In a
 * folder whose name ends in {@code /raw}, the keys {@code block/STREAM/NUMBER} lie in subfolders,
 * one for each stretch of numbers. The first stretch stays in the folder itself, as all did in
 * earlier releases. Only {@code put}, {@code get}, {@code keys} and {@code delete} know of them.
 */
public final class RawStretches extends ForwardingVault {
  /** A deleted folder's name is kept for good, so only the first stretches are short. */
  private static final int SHORT = 16;

  private static final int LONG = 128;

  private static final String RAW = "/raw";
  private static final String KEYS = "block/";
  private static final Pattern BLOCK = Pattern.compile(KEYS + "(.+)/(\\d{9})");
  private static final int AT_ONCE = 16;

  RawStretches(Vault behind) {
    super(behind);
  }

  /** The folders that hold none of a stream's blocks but those with numbers up to {@code last}. */
  public static CompletableFuture<List<String>> upTo(
      Vault vault, String folder, String stream, int last) {
    String stem = stemOf(folder, stream);
    return vault
        .folders(stem)
        .thenApply(
            all ->
                all.stream()
                    .filter(
                        it -> Integer.parseInt(it.substring(stem.length())) < stretchOf(last + 1))
                    .toList());
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    return behind.put(homeOf(folder, key), key, bytes);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(
      String folder, String key, int skip, int maxBytes) {
    String home = homeOf(folder, key);
    CompletableFuture<Optional<byte[]>> there = behind.get(home, key, skip, maxBytes);
    return home.equals(folder)
        ? there
        : there.thenCompose(
            it -> it.isPresent() ? completedFuture(it) : behind.get(folder, key, skip, maxBytes));
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    if (!folder.endsWith(RAW) || !(prefix.startsWith(KEYS) || KEYS.startsWith(prefix))) {
      return behind.keys(folder, prefix);
    }
    var all = new TreeSet<String>();
    return behind
        .keys(folder, prefix)
        .thenApply(all::addAll)
        .thenCompose(_ -> behind.folders(folder + "/"))
        .thenCompose(
            more ->
                Futures.forEach(
                    more, AT_ONCE, it -> behind.keys(it, prefix).thenApply(all::addAll)))
        .thenApply(_ -> List.copyOf(all));
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    return !folder.endsWith(RAW)
        ? behind.delete(folder)
        : behind
            .delete(folder)
            .thenCompose(_ -> behind.folders(folder + "/"))
            .thenCompose(more -> Futures.forEach(more, AT_ONCE, behind::delete));
  }

  private static String homeOf(String folder, String key) {
    if (!folder.endsWith(RAW)) {
      return folder;
    }
    Matcher block = BLOCK.matcher(key);
    int stretch = block.matches() ? stretchOf(Integer.parseInt(block.group(2))) : 0;
    return stretch == 0 ? folder : stemOf(folder, block.group(1)) + stretch;
  }

  private static int stretchOf(int number) {
    return number < LONG ? number / SHORT : LONG / SHORT - 1 + number / LONG;
  }

  private static String stemOf(String folder, String stream) {
    return folder + "/" + HexFormat.of().toHexDigits(Hashes.of(stream)) + "-";
  }
}
