package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Sensitive;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * One run's blobs in the vault. Each coordinator writes under a term of its own, so that one that
 * wakes from a pause cannot disturb its successor. Checkpoints form a chain, each naming its
 * parent. A try at a slice is a run named {@code RUN/TRY}, and its blobs lie in RUN's folder.
 */
record RunFolder(Env env, Vault vault, String run) {
  static final String PREFIX = "run/";
  static final String INFO = "info";
  static final String REPORTED = "reported";
  static final String ACCEPTED = "accepted/";
  static final String NOTES = "note/";
  static final String REMARKS = "remark/";
  static final String PROVISIONAL = "-provisional";
  static final String WITHDRAWN = "withdrawn/";
  static final String TERMS = "term/";
  static final String CHECKPOINTS = "checkpoint/";
  static final String TIMINGS = "timings/";
  static final String RESULTS = "result/";
  static final String SLICES = "slices/";
  static final String ABANDONED = "abandoned/";
  private static final String TRIES = "try/";

  private static final Logger LOG = LoggerFactory.getLogger(RunFolder.class);
  private static final int FORMAT = 12;
  static final Duration PATIENCE = Duration.ofMinutes(2);

  /** A checkpoint and an earlier one's key, or empty. None between the two has any result. */
  record Entry(String parent, Checkpoint checkpoint) {
    static final Codec<Entry> CODEC =
        new Codec<>(
            (entry, out) -> out.string(entry.parent).value(entry.checkpoint, Checkpoint.CODEC),
            in -> new Entry(in.string(), in.value(Checkpoint.CODEC)));
  }

  /** The run that this is a slice of, or else itself. */
  RunFolder whole() {
    return named(run.split("/", -1)[0]);
  }

  RunFolder named(String other) {
    return new RunFolder(env, vault, other);
  }

  /** Every try at a slice that any command has begun for this run. */
  CompletableFuture<List<RunFolder>> tries() {
    return keys(TRIES)
        .thenApply(
            keys ->
                keys.stream()
                    .map(key -> key.split("/", -1)[1])
                    .distinct()
                    .map(name -> named(run + "/" + name))
                    .toList());
  }

  boolean isSlice() {
    return isTry(run);
  }

  static boolean isTry(String run) {
    return run.contains("/");
  }

  private String vaultFolder() {
    return PREFIX + whole().run;
  }

  private String vaultKey(String key) {
    return isSlice() ? TRIES + run.substring(run.indexOf('/') + 1) + "/" + key : key;
  }

  /** Sorts by term, then by sequence. */
  static String key(String kind, long term, long sequence) {
    return String.format(Locale.ROOT, "%s%012x/%08x", kind, term, sequence);
  }

  /** A key without its kind, so that those of different kinds can be compared. */
  static String placeOf(String key) {
    return key.substring(key.indexOf('/') + 1);
  }

  static long termOf(String key) {
    return Long.parseLong(key.substring(key.indexOf('/') + 1, key.lastIndexOf('/')), 16);
  }

  <T> CompletableFuture<Done> put(String key, Codec<T> codec, T value) {
    return putBytes(key, encode(codec, value));
  }

  static <T> byte[] encode(Codec<T> codec, T value) {
    return new ByteWriter().varint(FORMAT).value(value, codec).toArray();
  }

  /** Whether this release's format is the one that the run was begun in. */
  CompletableFuture<Boolean> hasCurrentFormat() {
    return lastKey(INFO)
        .thenCompose(key -> getBytes(key.orElseThrow()))
        .thenApply(bytes -> new ByteReader(bytes).varint() == FORMAT);
  }

  /** Makes sure of a blob whose writer may have died before it was confirmed. */
  CompletableFuture<Done> confirm(String key) {
    return getBytes(key).thenCompose(bytes -> putBytes(key, bytes));
  }

  <T> CompletableFuture<T> get(String key, Codec<T> codec) {
    return getBytes(key).thenApply(bytes -> decode(bytes, codec));
  }

  /**
   * Empty if no good copy is left. A writer that was killed may have reached only a recorder whose
   * copy was then damaged, and that must not stand in the way of other runs.
   */
  <T> CompletableFuture<Optional<T>> getUnlessLost(String key, Codec<T> codec) {
    return getUnlessLost(key, bytes -> decode(bytes, codec));
  }

  private <T> CompletableFuture<Optional<T>> getUnlessLost(String key, Function<byte[], T> decode) {
    return Refusals.<Optional<byte[]>>recover(
            getBytes(key).thenApply(Optional::of),
            why -> {
              LOG.warn("{}; `reprise runs delete {}` removes that run", why, whole().run);
              return completedFuture(Optional.empty());
            })
        .thenApply(found -> found.map(decode));
  }

  /** Before format 3, a reason does not mark the values in it, so all of it counts as one. */
  CompletableFuture<Optional<RunResult>> resultUnlessLost(String key) {
    return getUnlessLost(
        key,
        bytes -> {
          RunResult result = decode(bytes, Runs.RESULT);
          return new ByteReader(bytes).varint() < 3 && !result.reason().isEmpty()
              ? result.withReason(Sensitive.of(result.reason()))
              : result;
        });
  }

  CompletableFuture<Timings> timings(String key) {
    return getBytes(key)
        .thenApply(bytes -> decode(bytes, TimingsCodec.ofFormat(new ByteReader(bytes).varint())));
  }

  <T> T decode(byte[] bytes, Codec<T> codec) {
    var in = new ByteReader(bytes);
    long format = in.varint();
    if (format > FORMAT) {
      throw Failure.refused(
          "run " + run + " has format " + format + ", which needs a newer Reprise");
    }
    return codec.reader().apply(in);
  }

  CompletableFuture<List<String>> keys(String kind) {
    int prefix = vaultKey("").length();
    return Futures.retry(env, PATIENCE, () -> vault.keys(vaultFolder(), vaultKey(kind)))
        .thenApply(keys -> keys.stream().map(key -> key.substring(prefix)).toList());
  }

  CompletableFuture<Optional<String>> lastKey(String kind) {
    return keys(kind)
        .thenApply(keys -> keys.isEmpty() ? Optional.empty() : Optional.of(keys.getLast()));
  }

  /**
   * As {@link #lastKey}, for a blob that is to be read. A writer that was killed may have reached
   * only a recorder whose copy was then damaged. Nothing relies on that write, so it does not
   * count.
   */
  CompletableFuture<Optional<String>> lastKeptKey(String kind) {
    return keys(kind).thenCompose(this::lastKeptOf);
  }

  private CompletableFuture<Optional<String>> lastKeptOf(List<String> keys) {
    if (keys.isEmpty()) {
      return completedFuture(Optional.empty());
    }
    return Futures.retry(env, PATIENCE, () -> vault.get(vaultFolder(), vaultKey(keys.getLast()), 0))
        .handle(
            (found, error) ->
                error == null
                    ? found.isPresent()
                    : Failure.codeOf(error) != Failure.Code.ONLY_COPY_LOST)
        .thenCompose(
            kept ->
                kept
                    ? completedFuture(Optional.of(keys.getLast()))
                    : lastKeptOf(keys.subList(0, keys.size() - 1)));
  }

  <T> CompletableFuture<Optional<T>> last(String kind, Codec<T> codec) {
    return lastKeptKey(kind)
        .thenCompose(
            key ->
                key.isEmpty()
                    ? completedFuture(Optional.<T>empty())
                    : get(key.get(), codec).thenApply(Optional::of));
  }

  CompletableFuture<Done> putBytes(String key, byte[] bytes) {
    return Futures.retry(env, PATIENCE, () -> vault.put(vaultFolder(), vaultKey(key), bytes));
  }

  /** A blob's first bytes, or empty if one try does not get them. */
  CompletableFuture<Optional<byte[]>> peek(String key, int mostBytes) {
    return vault.get(vaultFolder(), vaultKey(key), mostBytes).exceptionally(_ -> Optional.empty());
  }

  CompletableFuture<byte[]> getBytes(String key) {
    return Futures.retry(env, PATIENCE, () -> vault.get(vaultFolder(), vaultKey(key)))
        .thenApply(
            found ->
                found.orElseThrow(() -> Failure.failed("run " + run + " has lost its " + key)));
  }
}
