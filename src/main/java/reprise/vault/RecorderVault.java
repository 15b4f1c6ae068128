package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static reprise.vault.Protocol.QUORUM;
import static reprise.vault.Protocol.RECORDERS;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.runtime.Method;
import reprise.vault.Protocol.Blob;
import reprise.vault.Protocol.Checked;
import reprise.vault.Protocol.Copy;
import reprise.vault.Protocol.Holding;
import reprise.vault.Protocol.Listing;
import reprise.vault.Protocol.Name;
import reprise.vault.Protocol.Put;

/**
 * The vault's client. A good copy is believed from any recorder, and absence only from two that
 * have caught up.
 */
final class RecorderVault implements Vault {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration LIST_SILENCE = Duration.ofMillis(200);
  private static final Duration WRITE_SILENCE = Duration.ofMillis(400);
  private static final Duration CHECK_SILENCE = Duration.ofSeconds(2);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(60);
  private static final int MESSAGE_BYTES = 1 << 20;
  private static final int MESSAGES_UNDER_WAY = 6;
  private static final int CHECKED_KEYS = 32;

  private record Batch(int home, List<Blob> blobs) {}

  private final Env env;
  private final List<Remote> remotes;

  RecorderVault(Env env, Cluster cluster) {
    this.env = env;
    remotes = Remote.all(env, cluster);
  }

  @Override
  public CompletableFuture<Done> put(String folder, String key, byte[] bytes) {
    var put = new Put(folder, true, List.of(new Blob(key, bytes)));
    return patiently(new QuorumWrite<>(remotes, Protocol.PUT, put, bytes.length)::attempt);
  }

  @Override
  public boolean isOutOfReach() {
    return remotes.stream().filter(Remote::isSilent).count() > RECORDERS - QUORUM;
  }

  @Override
  public CompletableFuture<Done> delete(String folder) {
    return patiently(new QuorumWrite<>(remotes, Protocol.DELETE, folder, 0)::attempt);
  }

  /** A blob goes to its home recorder and the next, which is where {@link #get} looks first. */
  @Override
  public CompletableFuture<Done> putRecomputable(String folder, Map<String, byte[]> blobs) {
    var batches = new ArrayList<Batch>();
    var open = new Batch[RECORDERS];
    long[] sizes = new long[RECORDERS];
    new TreeMap<>(blobs)
        .forEach(
            (key, bytes) -> {
              int home = new Name(folder, key).home();
              if (open[home] == null || sizes[home] + bytes.length > MESSAGE_BYTES) {
                open[home] = new Batch(home, new ArrayList<>());
                sizes[home] = 0;
                batches.add(open[home]);
              }
              open[home].blobs.add(new Blob(key, bytes));
              sizes[home] += bytes.length + key.length();
            });
    return Futures.forEach(
        batches, MESSAGES_UNDER_WAY, batch -> patiently(() -> putTwice(folder, batch)));
  }

  private CompletableFuture<Done> putTwice(String folder, Batch batch) {
    var put = new Put(folder, false, batch.blobs);
    return Round.run(
            Remote.inTurn(remotes, batch.home),
            WRITE_SILENCE,
            remote -> remote.call(Protocol.PUT, put),
            acks -> QUORUM - acks.size(),
            _ -> false)
        .thenApply(
            round -> {
              if (round.answers().size() < QUORUM) {
                throw round.tooFew();
              }
              return Done.DONE;
            });
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(String folder, String key, int maxBytes) {
    return get(folder, key, 0, maxBytes);
  }

  @Override
  public CompletableFuture<Optional<byte[]>> get(
      String folder, String key, int skip, int maxBytes) {
    return getPieces(new Name(folder, key), skip, maxBytes, new ArrayList<>());
  }

  /** A hedged read may get three answers at once, so a long blob comes in pieces. */
  private CompletableFuture<Optional<byte[]>> getPieces(
      Name name, int from, int maxBytes, List<byte[]> pieces) {
    long most = Math.max(MESSAGE_BYTES, HeapShare.BLOB_PIECE.of(env));
    int to = (int) Math.min(maxBytes, from + most);
    var get = new Protocol.Get(name, from, to);
    return patiently(
            () ->
                Round.search(remotes, get, RecorderVault::provenAbsent)
                    .thenApply(round -> found(name, round)))
        .thenCompose(
            piece -> {
              if (piece.isEmpty()) {
                return completedFuture(piece);
              }
              pieces.add(piece.get());
              return to < maxBytes && piece.get().length == to - from
                  ? getPieces(name, to, maxBytes, pieces)
                  : completedFuture(Optional.of(joined(pieces)));
            });
  }

  private static byte[] joined(List<byte[]> pieces) {
    if (pieces.size() == 1) {
      return pieces.getFirst();
    }
    var whole = ByteBuffer.allocate(pieces.stream().mapToInt(piece -> piece.length).sum());
    pieces.forEach(whole::put);
    return whole.array();
  }

  private static Optional<byte[]> found(Name name, Round<Copy> round) {
    List<Copy> copies = round.takeAnswers();
    if (copies.stream().anyMatch(copy -> copy.holding() == Holding.DELETED)) {
      return Optional.empty();
    }
    if (!copies.isEmpty() && copies.getLast().holding().isGood()) {
      return Optional.of(copies.getLast().bytes());
    }
    if (provenAbsent(copies)) {
      return Optional.empty();
    }
    if (copies.size() == RECORDERS && copies.stream().allMatch(Copy::current)) {
      boolean heldOnce = copies.stream().filter(it -> it.holding() == Holding.DAMAGED).count() == 1;
      throw new Failure(
          Failure.Kind.REFUSED,
          heldOnce ? Failure.Code.ONLY_COPY_LOST : Failure.Code.NONE,
          "no good copy is left of " + name);
    }
    throw round.tooFew();
  }

  private static boolean provenAbsent(List<Copy> copies) {
    return copies.stream().anyMatch(copy -> copy.holding() == Holding.DELETED)
        || copies.stream()
                .filter(copy -> copy.current() && copy.holding() == Holding.ABSENT)
                .count()
            >= QUORUM;
  }

  @Override
  public CompletableFuture<List<String>> keys(String folder, String prefix) {
    return list(Protocol.KEYS, new Name(folder, prefix))
        .thenApply(all -> all.deletedFolders().isEmpty() ? all.names() : List.of());
  }

  @Override
  public CompletableFuture<Set<String>> keysHeldTwice(String folder) {
    return listings(Protocol.KEYS, new Name(folder, ""), CHECK_SILENCE)
        .thenApply(
            listings -> {
              var seen = new HashSet<String>();
              return listings.stream()
                  .flatMap(one -> one.names().stream())
                  .filter(key -> !seen.add(key))
                  .collect(Collectors.toSet());
            });
  }

  @Override
  public CompletableFuture<List<String>> folders(String prefix) {
    return list(Protocol.FOLDERS, prefix)
        .thenApply(
            all -> {
              var deleted = new HashSet<>(all.deletedFolders());
              return all.names().stream().filter(name -> !deleted.contains(name)).toList();
            });
  }

  private <Q> CompletableFuture<List<Listing>> listings(
      Method<Q, Listing> method, Q request, Duration silence) {
    return gather(
        new HashSet<>(),
        silence,
        remote -> remote.call(method, request),
        listings -> listings.stream().filter(Listing::current).count() >= QUORUM);
  }

  /** The union of the recorders' listings. */
  private <Q> CompletableFuture<Listing> list(Method<Q, Listing> method, Q request) {
    return listings(method, request, LIST_SILENCE)
        .thenApply(
            listings ->
                new Listing(
                    List.of(),
                    listings.stream()
                        .flatMap(one -> one.names().stream())
                        .sorted()
                        .distinct()
                        .toList(),
                    listings.stream().flatMap(one -> one.deletedFolders().stream()).toList()));
  }

  @Override
  public CompletableFuture<List<Copies>> verify(String folder, List<String> keys) {
    var late = new HashSet<Remote>();
    Copies[] results = new Copies[keys.size()];
    List<Integer> starts =
        IntStream.iterate(0, at -> at < keys.size(), at -> at + CHECKED_KEYS).boxed().toList();
    return Futures.forEach(
            starts,
            MESSAGES_UNDER_WAY,
            start ->
                check(
                        folder,
                        keys.subList(start, Math.min(keys.size(), start + CHECKED_KEYS)),
                        late)
                    .thenAccept(some -> System.arraycopy(some, 0, results, start, some.length)))
        .thenApply(_ -> List.of(results));
  }

  private CompletableFuture<Copies[]> check(String folder, List<String> keys, Set<Remote> late) {
    var check = new Protocol.Check(folder, keys);
    return gather(
            late,
            CHECK_SILENCE,
            remote -> remote.call(Protocol.CHECK, check, CHECK_TIMEOUT),
            answers ->
                IntStream.range(0, keys.size()).allMatch(at -> isSettled(copies(answers, at))))
        .thenApply(
            answers ->
                IntStream.range(0, keys.size())
                    .mapToObj(at -> tally(keys.get(at), copies(answers, at)))
                    .toArray(Copies[]::new));
  }

  private static List<Copy> copies(List<Checked> answers, int index) {
    return answers.stream()
        .map(answer -> new Copy(answer.awaited(), answer.holdings().get(index), new byte[0]))
        .toList();
  }

  /** Whether the blob is known to have two good copies, or none. */
  private static boolean isSettled(List<Copy> copies) {
    if (copies.stream().anyMatch(copy -> copy.holding().isGood())) {
      return tally("", copies).good() >= QUORUM;
    }
    return copies.size() == RECORDERS || provenAbsent(copies);
  }

  private static Copies tally(String key, List<Copy> copies) {
    return new Copies(
        key,
        (int) copies.stream().filter(copy -> copy.current() && copy.holding().isGood()).count(),
        (int) copies.stream().filter(copy -> copy.holding() == Holding.REPAIRED).count());
  }

  /**
   * Hears every recorder that answers in time. Those that do not are added to {@code late}, and are
   * then asked only if the others are not enough.
   */
  private <R> CompletableFuture<List<R>> gather(
      Set<Remote> late,
      Duration silence,
      Function<Remote, CompletableFuture<R>> ask,
      Predicate<List<R>> enough) {
    return patiently(
        () -> {
          int wanted = Math.max(QUORUM, RECORDERS - late.size());
          return Round.run(
                  remotes.stream().sorted(Comparator.comparing(late::contains)).toList(),
                  silence,
                  ask,
                  answers -> Math.max(wanted - answers.size(), enough.test(answers) ? 0 : 1),
                  enough)
              .thenApply(
                  round -> {
                    if (!enough.test(round.answers())) {
                      throw round.tooFew();
                    }
                    remotes.stream().filter(remote -> !round.heardFrom(remote)).forEach(late::add);
                    return round.answers();
                  });
        });
  }

  private <T> CompletableFuture<T> patiently(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retry(env, PATIENCE, attempt);
  }
}
