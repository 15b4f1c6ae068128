package reprise.postgres.replay.coordinate;

import static java.util.stream.Collectors.joining;

import java.util.Set;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CaptureFormat;
import reprise.postgres.state.stored.StoredCapture;

/**
 * Refuses an earlier release's capture that has a language whose SQL passes no fence, unless the
 * user trusts it. Its requests are in no doubt, so cutting the code off would give regressions.
 */
record UndoubtedLanguages(CaptureFormat format, Set<String> trusted) {
  /** Comes before a restore, which may run the routines too. */
  void requireTrustIn(StoredCapture capture) {
    if (!format.undoubtedLanguages().isEmpty()) {
      requireTrustIn(
          Stream.concat(Stream.of(capture.start.moment()), capture.end.findMoment().stream()));
    }
  }

  void requireTrustIn(Stream<CaptureBoundary> ends) {
    require(ends.flatMap(it -> it.catalog().routines().stream()).map(Catalog.Routine::language));
  }

  /** A {@code DO} block needs no routine. */
  void requireTrustIn(Database restored) {
    require(restored.column("SELECT lanname FROM pg_language").stream());
  }

  private void require(Stream<String> languages) {
    String names =
        languages
            .distinct()
            .filter(format.undoubtedLanguages()::contains)
            .filter(it -> !trusted.contains(it))
            .sorted()
            .collect(joining(","));
    if (!names.isEmpty()) {
      throw Failure.refused(
          ("the capture is from an earlier release, so its code in %1$s cannot be cut off, and"
                  + " could act on the whole test server: capture again, or allow that with --trust"
                  + " %1$s")
              .formatted(names));
    }
  }
}
