package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.host.Credentials;
import reprise.host.Host;
import reprise.model.ByteReader;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.Snapshot;
import reprise.runtime.Cluster;
import reprise.vault.MemoryVault;

class RowHistoryTest {
  private static final RowKeys.Key ID = new RowKeys.Key(List.of("id"), true);
  private static final RowKeys KEYS = new RowKeys(Map.of("a", ID, "b", ID), Set.of(), Map.of());
  private static final Snapshot FIRST = new Snapshot(100, new long[0], 0);
  private static final Snapshot LAST = new Snapshot(1 << 30, new long[0], 0);

  private final MemoryVault vault = new MemoryVault();
  private final List<RowChange> changes = new ArrayList<>();
  private Host host;
  private OffLoop loop;
  private String folder = "history";
  private int parts;

  @BeforeEach
  void start(@TempDir Path scratch) {
    var cluster = new Cluster("test", scratch, List.of(), "", Map.of());
    host = new Host(scratch, new Credentials("secret", cluster, null), Duration.ZERO);
    loop = new OffLoop(host.startLoop("history"));
  }

  @AfterEach
  void stop() {
    host.close();
  }

  /** The log grows, and each table is wanted from some part on. */
  @Test
  void itGivesWhatOnePassInMemoryDoes() {
    int known = 0;
    for (int seed = 0; seed < 200; seed++) {
      var random = new Random(seed);
      folder = "history-" + seed;
      parts = 0;
      changes.clear();
      var history = new RowHistory(KEYS);
      var wanted = new HashSet<String>();
      for (int round = 0; round < 6; round++) {
        addPart(IntStream.range(0, 20).mapToObj(_ -> anyChange(random)).toList());
        wanted.add(random.nextInt(4) == 0 ? "b" : "a");
        history.readOn(window(List.of()), wanted);
      }
      var versions = new Versions(KEYS, _ -> true);
      for (RowChange change : changes) {
        var row = new Versions.Row(change.table(), KEYS.before(change));
        Optional<RowHistory.Replacement> found = history.at(change.position(), row);
        boolean deletes = change.kind() == RowChange.Kind.DELETE;
        if (wanted.contains(row.table()) && (deletes || change.kind() == RowChange.Kind.UPDATE)) {
          Map<String, @Nullable String> expected =
              Optional.ofNullable(versions.latest.get(row))
                  .map(Versions.Version::values)
                  .map(RowHistory::abridged)
                  .orElse(null);
          assertThat(found.orElseThrow().values()).as("seed %d", seed).isEqualTo(expected);
          assertThat(found.orElseThrow().deletes()).isEqualTo(deletes);
          assertThat(found.orElseThrow().xid()).isEqualTo(change.position());
          known += expected == null ? 0 : 1;
        } else {
          assertThat(found).as("seed %d", seed).isEmpty();
        }
        versions.take(change.position(), change);
      }
    }
    assertThat(known).isGreaterThan(3000);
  }

  @Test
  void itSpills() {
    addPart(
        IntStream.range(0, 60_000)
            .mapToObj(i -> "a: UPDATE: id[integer]:%d v[integer]:%d".formatted(i % 20_000, i))
            .toList());
    var history = new RowHistory(KEYS);
    history.readOn(window(List.of()), Set.of("a"));
    for (int i = 20_000; i < 60_000; i += 7) {
      var row = new Versions.Row("a", Map.of("id", String.valueOf(i % 20_000)));
      assertThat(history.at(changes.get(i).position(), row).orElseThrow().values())
          .containsEntry("v", String.valueOf(i - 20_000));
    }
  }

  @Test
  void aLongValueDiffersByItsEndToo() {
    Map<String, @Nullable String> one = RowHistory.abridged(Map.of("v", "x".repeat(99) + "1"));
    Map<String, @Nullable String> other = RowHistory.abridged(Map.of("v", "x".repeat(99) + "2"));
    assertThat(Versions.contrast(one, other)).contains("x".repeat(40) + "…");
  }

  @Test
  void itDoesNotReadOnInAStretchThatWasReadAgain() {
    addPart(List.of("a: DELETE: id[integer]:1"));
    var history = new RowHistory(KEYS);
    history.readOn(window(List.of()), Set.of("a"));
    addPart(List.of("a: DELETE: id[integer]:2"));
    assertThat(history.canReadOn(window(takeoverAt(1)).log(), Set.of("a"))).isTrue();
    assertThat(history.canReadOn(window(takeoverAt(0)).log(), Set.of("a"))).isFalse();
  }

  private static List<Bookmark.Takeover> takeoverAt(int part) {
    return List.of(new Bookmark.Takeover(part, "other"));
  }

  private static String anyChange(Random random) {
    String table = random.nextBoolean() ? "a" : "b";
    String key = "id[integer]:" + random.nextInt(4);
    // Its cut falls inside a surrogate pair.
    String large = "'x%s%d'".formatted("😀".repeat(30), random.nextInt(9));
    String rest =
        " v[integer]:%s big[text]:".formatted(random.nextBoolean() ? "null" : random.nextInt(9));
    return switch (random.nextInt(20)) {
      case 0 -> (random.nextBoolean() ? "a, b" : table) + ": TRUNCATE: (no-flags)";
      case 1, 2 -> table + ": DELETE: " + key;
      case 3, 4, 5, 6 -> table + ": INSERT: " + key + rest + large;
      case 7, 8, 9 ->
          "%s: UPDATE: old-key: id[integer]:%d new-tuple: %s%sunchanged-toast-datum"
              .formatted(table, random.nextInt(4), key, rest);
      case 10, 11, 12, 13 -> table + ": UPDATE: " + key + rest + "unchanged-toast-datum";
      default -> table + ": UPDATE: " + key + rest + large;
    };
  }

  /** Each change is a transaction, whose ID is its position. */
  private void addPart(List<String> lines) {
    var part = new Part();
    for (String line : lines) {
      int position = 100 + changes.size();
      part.begin(position);
      part.add(position, new ByteReader(("table " + line).getBytes(UTF_8)));
      part.end();
      changes.add(RowChange.parse(position, "table " + line));
    }
    loop.put(vault, folder, Part.key(parts++), part.pack());
  }

  private RowLog.Window window(List<Bookmark.Takeover> takeovers) {
    var log = new RowLog(loop, vault, folder, new RowLog.Seal(parts, KEYS, "", takeovers));
    return new RowLog.Window(log, FIRST, LAST, _ -> true);
  }
}
