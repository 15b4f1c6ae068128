package reprise.vault;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RawStretchesTest {
  private static final String RAW = "capture/c/1/raw";
  private static final int BLOCKS = 400;

  private final Vault recorders = new MemoryVault();
  private final Vault vault = new RawStretches(recorders);

  @Test
  void noBlockIsFreedBeyondTheLastThatWasNamed() {
    List.of("a", "b").forEach(stream -> write(vault, stream));
    for (int last = 0; last <= BLOCKS; last++) {
      RawStretches.upTo(vault, RAW, "a", last).join().forEach(it -> vault.delete(it).join());
      assertThat(numbers("a"))
          .containsAll(IntStream.rangeClosed(last + 1, BLOCKS).boxed().toList());
    }
    assertThat(numbers("a")).hasSize(15 + BLOCKS - 383);
    assertThat(numbers("b")).hasSize(BLOCKS);
  }

  @Test
  void anEarlierReleasesBlocksAreFound() {
    write(recorders, "a");
    assertThat(numbers("a")).hasSize(BLOCKS);
    assertThat(vault.keys(RAW, "").join()).hasSize(BLOCKS);
  }

  @Test
  void theStretchesAreListedAndDeletedWithTheirFolder() {
    write(vault, "a");
    assertThat(vault.keys(RAW, "block/a/").join()).hasSize(BLOCKS).isSorted();
    vault.delete(RAW).join();
    assertThat(recorders.folders("").join()).isEmpty();
  }

  private static void write(Vault to, String stream) {
    IntStream.rangeClosed(1, BLOCKS)
        .forEach(it -> to.put(RAW, key(stream, it), new byte[1]).join());
  }

  private List<Integer> numbers(String stream) {
    return IntStream.rangeClosed(1, BLOCKS)
        .filter(it -> vault.get(RAW, key(stream, it)).join().isPresent())
        .boxed()
        .toList();
  }

  private static String key(String stream, int number) {
    return String.format(Locale.ROOT, "block/%s/%09d", stream, number);
  }
}
