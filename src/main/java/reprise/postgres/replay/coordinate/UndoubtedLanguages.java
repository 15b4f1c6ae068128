package reprise.postgres.replay.coordinate;

import static java.util.stream.Collectors.joining;

import java.util.Set;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.End;
import reprise.vault.Vault;

/**
 * Refuses an earlier release's capture that has a language whose SQL passes no fence, unless the
 * user trusts it. Its requests are in no doubt, so cutting the code off would give regressions.
 */
record UndoubtedLanguages(Beginning beginning, Set<String> trusted) {
  /** Comes before a restore, which may run the routines too. */
  void requireTrustIn(OffLoop loop, Vault vault, String folder) {
    if (beginning.format().undoubtedLanguages().isEmpty()) {
      return;
    }
    Stream<CaptureBoundary> ends =
        beginning.format().hasEnd()
            ? Stream.of(beginning.moment(), End.read(loop, vault, folder).moment())
            : Stream.of(beginning.moment());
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
            .filter(beginning.format().undoubtedLanguages()::contains)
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
