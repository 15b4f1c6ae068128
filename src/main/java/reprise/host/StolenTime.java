package reprise.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The processor time that went to other programs, or that a hypervisor kept. Linux tells it. */
final class StolenTime {
  private static final Path STAT = Path.of("/proc/stat");
  private static final Duration TICK = Duration.ofMillis(10);

  /** User, nice, system and steal. Interrupts are left out, since the node causes most. */
  private static final int[] COLUMNS = {1, 2, 3, 8};

  private StolenTime() {}

  static Duration perCore() {
    try {
      return Files.isReadable(STAT)
          ? perCore(
              Files.readAllLines(STAT),
              ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO))
          : Duration.ZERO;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  static Duration perCore(List<String> stat, Duration own) {
    String[] all = stat.getFirst().split(" +", -1);
    long ticks = IntStream.of(COLUMNS).mapToLong(column -> Long.parseLong(all[column])).sum();
    long cores = stat.stream().filter(line -> line.startsWith("cpu")).count() - 1;
    return TICK.multipliedBy(ticks).minus(own).dividedBy(cores);
  }
}
