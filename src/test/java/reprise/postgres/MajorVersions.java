package reprise.postgres;

import java.nio.file.Path;
import java.util.stream.Stream;
import reprise.host.PostgresServer;

/** The programs of each supported version of PostgreSQL, as .ci/run installs them. */
public final class MajorVersions {
  private MajorVersions() {}

  public static Stream<Path> all() {
    String folder = System.getenv().getOrDefault("TMPDIR", "/tmp");
    Stream<Path> conda =
        Stream.of(13, 14, 16, 17).map(it -> Path.of(folder, "reprise-postgresql-" + it, "bin"));
    return Stream.concat(conda, Stream.of(PostgresServer.installedBin(), Rig.newerBin()));
  }
}
