package reprise.postgres.changes.logical;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import reprise.model.ByteReader;

/**
 * Keeps the stream's commit times on the server's own clock. A replication tool may give a commit
 * any time, but it truly came after the commit before it, and before the server sent it.
 */
final class CommitTimes {
  private static final long MICROS_BEFORE_2000 = 946_684_800_000_000L;
  private static final DateTimeFormatter PRINTED =
      DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss.SSSSSSx").withZone(ZoneOffset.UTC);

  private long previous;

  CommitTimes(long previous) {
    this.previous = previous;
  }

  long latest() {
    return previous;
  }

  /**
   * The line of a commit, with a time at which it had not yet freed its locks.
   *
   * @param sent the server's clock as it sent the line, in microseconds from the year 2000
   */
  ByteReader correct(ByteReader line, long sent) {
    String text = new String(line.array(), line.position(), line.remaining(), US_ASCII);
    long given = Part.timeOfCommit(text);
    long latest = sent + MICROS_BEFORE_2000;
    previous = Math.min(latest, given > latest ? previous : Math.max(previous, given));
    if (previous == given) {
      return line;
    }
    String time = PRINTED.format(Instant.EPOCH.plus(previous, ChronoUnit.MICROS));
    return new ByteReader(
        "%s(at %s)".formatted(text.substring(0, text.indexOf("(at ")), time).getBytes(US_ASCII));
  }
}
