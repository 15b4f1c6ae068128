package reprise.cli;

import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.function.LongSupplier;
import reprise.runtime.Progress;

/** Shows progress, rate and time left: in place on a terminal, and as plain lines otherwise. */
final class ProgressMeter implements Progress, AutoCloseable {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final long TERMINAL_INTERVAL = SECOND / 4;
  private static final long PIPE_INTERVAL = 2 * SECOND;

  /** The rate is that of about this much of the recent past. */
  private static final long RATE_WINDOW = 20 * SECOND;

  private static final String ERASE_LINE = "\r\033[K";

  /** Cuts a long line at the terminal's edge, where a wrapped one could not be erased. */
  private static final String WRAP_OFF = "\033[?7l";

  private static final String WRAP_ON = "\033[?7h";

  private record Sample(long time, long done) {}

  private final PrintStream out;
  private final boolean terminal;
  private final LongSupplier clock;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();
  private String currentPhase = "";
  private long lastShown;
  private boolean drawn;

  ProgressMeter(PrintStream out, boolean terminal, LongSupplier clock) {
    this.out = out;
    this.terminal = terminal;
    this.clock = clock;
    lastShown = clock.getAsLong();
  }

  static ProgressMeter onStandardError() {
    return new ProgressMeter(SafeText.RAW_ERROR, standardErrorIsTerminal(), System::nanoTime);
  }

  @Override
  public synchronized void update(String phase, long done, long total, String detail) {
    long now = clock.getAsLong();
    if (!phase.equals(currentPhase) || samples.isEmpty() || done < samples.getLast().done) {
      currentPhase = phase;
      samples.clear();
      samples.add(new Sample(now, done));
    }
    if (now - lastShown < (terminal ? TERMINAL_INTERVAL : PIPE_INTERVAL)) {
      return;
    }
    lastShown = now;
    String line =
        phase
            + (done == 0 && total <= 0 ? "" : ": " + figures(now, done, total))
            + (detail.isEmpty() ? "" : "; " + detail);
    out.print(terminal ? ERASE_LINE + WRAP_OFF + line + WRAP_ON : line + "\n");
    out.flush();
    drawn = terminal;
    samples.add(new Sample(now, done));
    while (now - samples.getFirst().time > RATE_WINDOW && samples.size() > 2) {
      samples.removeFirst();
    }
  }

  @Override
  public synchronized void close() {
    if (drawn) {
      out.print(ERASE_LINE);
      out.flush();
    }
  }

  private String figures(long now, long done, long total) {
    Sample first = samples.getFirst();
    double rate =
        now == first.time ? 0 : (done - first.done) * (double) SECOND / (now - first.time);
    var text = new StringBuilder(String.format(Locale.ROOT, "%,d", done));
    if (total > 0) {
      text.append(
          String.format(Locale.ROOT, " of %,d (%d%%)", total, (int) (100.0 * done / total)));
    }
    if (rate > 0) {
      text.append(
          rate < 10
              ? String.format(Locale.ROOT, ", %.1f/s", rate)
              : String.format(Locale.ROOT, ", %,.0f/s", rate));
    }
    if (rate > 0 && total > done) {
      long seconds = (long) Math.ceil((total - done) / rate);
      text.append(
          String.format(
              Locale.ROOT, ", %d:%02d:%02d left", seconds / 3600, seconds / 60 % 60, seconds % 60));
    }
    return text.toString();
  }

  /** Java tells only whether input and output are a terminal, so error is compared with input. */
  private static boolean standardErrorIsTerminal() {
    try {
      return Output.isTerminal() && Files.isSameFile(Path.of("/dev/fd/0"), Path.of("/dev/fd/2"));
    } catch (IOException _) {
      return false;
    }
  }
}
