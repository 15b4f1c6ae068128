package reprise.postgres.state.cut;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.capture.CaptureSource;
import reprise.host.TestHosts;
import reprise.model.Json;
import reprise.model.TableDigests;
import reprise.postgres.capture.lifecycle.OrderingInput;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.vault.MemoryVault;

/** Orders saved raw streams in short segments, and reads their cuts as a follower would. */
class GrowingCutsTest {
  private static final Path SAMPLES = Path.of("src/test/resources/reprise/postgres/order/merge");
  private static final String FOLDER = "capture";

  @AutoClose private final TestHosts hosts = new TestHosts();

  @ParameterizedTest
  @ValueSource(strings = {"shop.zip", "long-readers.zip"})
  void eachPrefixAnswersAsTheWholeIndexDoes(String sample, @TempDir Path folder)
      throws IOException {
    var loop = new OffLoop(hosts.loop(folder));
    OrderingInput.Findings found =
        OrderingInput.read(SAMPLES.resolve(sample))
            .inSegments(loop, Duration.ofMillis(20), 16)
            .order(loop)
            .findings();
    var vault = new MemoryVault();
    found
        .blobs()
        .forEach(
            (key, bytes) -> {
              if (!key.startsWith(CutSegment.KEYS)) {
                loop.put(vault, FOLDER, key, bytes);
              }
            });
    var opening = new CaptureSource.Opening("postgres", "", 0, 0, TableDigests.NONE);
    var growing = new GrowingCuts(new CaptureStart(loop, vault, FOLDER, opening), Generation.FIRST);
    assertThat(growing.readOn()).isEmpty();
    var ends = new TreeSet<Long>();
    for (int number = 0; number < found.segments().size(); number++) {
      loop.put(vault, FOLDER, CutSegment.key(number), found.blobs().get(CutSegment.key(number)));
      GrowingCuts.Prefix prefix = growing.readOn().orElseThrow();
      assertThat(prefix.end()).isLessThanOrEqualTo(found.segments().get(number).requests() + 1);
      if (ends.add(prefix.end())) {
        CutIndex whole = CutIndex.open(loop, vault, FOLDER, "").orElseThrow();
        long end = prefix.end();
        long cut = whole.across(end).stream().mapToLong(Span::first).reduce(end, Math::min);
        assertThat(prefix.index().across(end))
            .map(Span::first)
            .containsExactlyInAnyOrderElementsOf(
                whole.across(end).stream().map(Span::first).toList());
        assertThat(prefix.index().across(cut))
            .containsExactlyInAnyOrderElementsOf(whole.across(cut));
        assertThat(prefix.index().commits(1, end).toArray())
            .isEqualTo(whole.commits(1, end).toArray());
        assertThat(
                Json.MAPPER
                    .valueToTree(prefix.index().sessionsAt(cut))
                    .equals(Json.MAPPER.valueToTree(whole.sessionsAt(cut))))
            .isTrue();
      }
    }
    // Idle sessions hold nothing back.
    assertThat(ends).hasSizeGreaterThan(sample.equals("shop.zip") ? 10 : 1);
    assertThat(ends.last())
        .isGreaterThan(
            sample.equals("shop.zip") ? found.segments().getLast().requests() * 3 / 4 : 1);
  }
}
