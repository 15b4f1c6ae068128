package reprise.postgres.state.stored;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import reprise.model.Codec;
import reprise.model.TableDigests;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Agreement;

/**
 * Production's last digests of the tables that a stop scans only after it has completed the
 * capture. It does so for a large database, and for a follower, which can judge them by their row
 * changes meanwhile. The capture's closing has them as unknown. See
 * journal/comparing-written-rows.md.
 *
 * <p>If the scan does not end, the next restore derives them from the row changes.
 */
public final class LateDigests {
  public static final Duration BETWEEN_BEATS = Duration.ofSeconds(4);

  private static final String WANTED = "postgres/late/wanted";
  private static final Duration SILENCE = BETWEEN_BEATS.multipliedBy(5);
  private static final Duration LOOK = Duration.ofMillis(200);
  private static final Codec<Tables> TABLES = Codec.json(Tables.class);
  private static final Codec<TableDigests> DIGESTS = Codec.json(TableDigests.class);

  private record Tables(Map<String, List<String>> leaves) {}

  private final CaptureStart capture;
  private final String keys;
  private final Lazy<Map<String, List<String>>> tables;
  private final Lazy<TableDigests> scanned;

  /** Stops that race have other snapshots, and only one becomes the {@code last}. */
  public LateDigests(CaptureStart capture, Snapshot last) {
    this.capture = capture;
    keys = "postgres/late/%d/".formatted(last.clock());
    tables = new Lazy<>(() -> find("tables", TABLES).map(Tables::leaves).orElse(Map.of()));
    scanned = new Lazy<>(this::awaitScan);
  }

  public static void ask(CaptureStart capture) {
    capture.loop.put(capture.vault, capture.folder, WANTED, new byte[0]);
  }

  public static boolean areWanted(CaptureStart capture) {
    return capture.loop.call(() -> capture.vault.get(capture.folder, WANTED)).isPresent();
  }

  /** By their names in digests, each with the tables and partitions that hold its rows. */
  public Map<String, List<String>> tables() {
    return tables.get();
  }

  /** Comes before the snapshot is agreed on. */
  public void promise(Map<String, List<String>> leaves) {
    put("tables", TABLES.encode(new Tables(new TreeMap<>(leaves))));
  }

  /** Shows that the scan goes on. */
  public void beat(int number) {
    put("beats/" + number, new byte[0]);
  }

  /** It may lack some. */
  public void saveScanned(TableDigests digests) {
    put("scanned", DIGESTS.encode(digests));
  }

  /** It lacks those that do not follow from the row changes. The first that is saved stands. */
  public void deriveOnce(Function<Set<String>, TableDigests> work) {
    capture.loop.once(
        capture.vault, capture.folder, keys + "derived", DIGESTS, () -> work.apply(toDerive()));
  }

  /** Those that the scan has left out, unless a restore has tried since. It waits for the scan. */
  public Set<String> toDerive() {
    Set<String> missing = unscanned();
    return missing.isEmpty() || derived().isPresent() ? Set.of() : missing;
  }

  /** Those of all that it has stored. It waits for the scan. */
  public List<String> storedKeys() {
    return unscanned().size() == tables().size()
        ? List.of()
        : List.of(keys + "tables", keys + "scanned");
  }

  /** Puts them in their places. It waits for the scan. */
  TableDigests addTo(TableDigests closing) {
    if (tables().isEmpty()) {
      return closing;
    }
    var all = new TreeMap<>(closing.tables());
    all.putAll(scanned.get().tables());
    if (!unscanned().isEmpty()) {
      derived().ifPresent(it -> all.putAll(it.tables()));
    }
    return new TableDigests(all);
  }

  private Set<String> unscanned() {
    var missing = new TreeSet<>(tables().keySet());
    missing.removeIf(it -> scanned.get().tables().containsKey(it));
    return missing;
  }

  private Optional<TableDigests> derived() {
    return capture
        .loop
        .call(() -> Agreement.chosen(capture.vault, capture.folder, keys + "derived"))
        .map(DIGESTS::decode);
  }

  private TableDigests awaitScan() {
    Env env = capture.loop.env();
    int beats = -1;
    for (long heard = env.nanoTime(); ; capture.loop.call(() -> Futures.sleep(env, LOOK))) {
      Optional<TableDigests> found = find("scanned", DIGESTS);
      if (found.isPresent() || derived().isPresent()) {
        return found.orElse(TableDigests.NONE);
      }
      int now = capture.loop.call(() -> capture.vault.keys(capture.folder, keys + "beats/")).size();
      if (now > beats) {
        beats = now;
        heard = env.nanoTime();
      } else if (env.nanoTime() - heard > SILENCE.toNanos()) {
        return TableDigests.NONE;
      }
    }
  }

  private <T> Optional<T> find(String key, Codec<T> codec) {
    return capture
        .loop
        .call(() -> capture.vault.get(capture.folder, keys + key))
        .map(codec::decode);
  }

  private void put(String key, byte[] blob) {
    capture.loop.put(capture.vault, capture.folder, keys + key, blob);
  }
}
