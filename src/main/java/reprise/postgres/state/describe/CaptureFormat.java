package reprise.postgres.state.describe;

import java.util.List;
import java.util.Set;

/** A version of a PostgreSQL capture's stored form, and what a replay cannot check in it. */
public record CaptureFormat(int version) {
  /** What each version added to the one before, from the second to the fourth. */
  private static final List<String> ADDED =
      List.of(
          "the names and types of results' columns",
          "the roles and rights of production",
          "raised messages, the server's warnings and reported defaults, notifications, columns'"
              + " lengths, parameters' types, statements that were only prepared, transactions'"
              + " access modes, clients' timeouts, and the causes of doubts");

  /** Whether its steps lack what a replay needs to run them safely. */
  public boolean needsMigration() {
    return version < 4;
  }

  /** Whether its stop may have made mistakes of order, or lacked doubts, that are since fixed. */
  public boolean hasEarlierOrder() {
    return version < 13;
  }

  /** Whether it has the server's notices about schema changes. */
  public boolean hasNotices() {
    return version > 4;
  }

  /** Whether its stop put in doubt the requests that name immutable code which is cut off. */
  public boolean doubtsImmutableCode() {
    return version >= 4;
  }

  /** Whether its stop kept an {@link End}. */
  public boolean hasEnd() {
    return version > 1;
  }

  /** The languages whose requests its stop did not put in doubt, as it does for cut code. */
  public Set<String> undoubtedLanguages() {
    return version < 11 ? Set.of("pltcl", "plv8", "pllua", "pljava", "plrust") : Set.of();
  }

  /** A sentence for a verdict, or none. */
  public List<String> caveat() {
    if (!needsMigration()) {
      return List.of();
    }
    return List.of(
        ("The capture is from an earlier release, and lacks these, so they were not checked: %s."
                + " It keeps that release's order of requests, and its choice of those in doubt.")
            .formatted(String.join("; ", ADDED.subList(version - 1, ADDED.size()))));
  }
}
