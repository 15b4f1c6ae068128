package reprise.capture;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import org.jspecify.annotations.Nullable;

/**
 * What a test database's rows can be made from, besides a capture's base.
 *
 * @param rowChangesLost why those that were begun are lost, or null
 * @param recoverTo null unless the base lacks the rows, and a clone of production must give them
 */
public record Basis(
    boolean rowChanges, @Nullable String rowChangesLost, @Nullable Target recoverTo) {
  /** Either will do. */
  public record Target(Instant time, String lsn) {
    /** PostgreSQL's recovery_target_time does not take a Z. */
    public String printedTime() {
      return DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ssxxx")
          .withZone(ZoneOffset.UTC)
          .format(time);
    }
  }
}
