package reprise.report;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;
import reprise.host.PrivateFiles;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.run.Runs;
import reprise.runtime.Cluster;
import tools.jackson.core.JacksonException;

/** The reports in this machine's cluster folder, which has a folder for each run. */
public record ReportFiles(Path folder) {
  public ReportFiles(Cluster cluster) {
    this(cluster.folder().toAbsolutePath().resolve("reports"));
  }

  /** How the files of a comparison begin, among those of its second run. */
  static String comparisonWith(String run) {
    return "against-" + run;
  }

  /**
   * Deletes those of these runs and of the capture's deleted ones, and other runs' comparisons with
   * them. Returns what it has deleted.
   */
  public List<Path> delete(String capture, List<String> runs) {
    List<Path> all = filesIn(folder).stream().filter(it -> Runs.isName(nameOf(it))).toList();
    var unwanted = new TreeSet<>(runs);
    all.stream().filter(it -> isOf(capture, it)).forEach(it -> unwanted.add(nameOf(it)));
    var deleted = new ArrayList<Path>();
    all.stream()
        .filter(run -> !unwanted.contains(nameOf(run)))
        .flatMap(run -> filesIn(run).stream())
        .filter(
            file ->
                unwanted.stream()
                    .anyMatch(run -> nameOf(file).startsWith(comparisonWith(run) + ".")))
        .forEach(deleted::add);
    all.stream().filter(run -> unwanted.contains(nameOf(run))).forEach(deleted::add);
    deleted.forEach(PrivateFiles::delete);
    return deleted;
  }

  private static boolean isOf(String capture, Path run) {
    Path report = run.resolve("report.json");
    try {
      return Files.exists(report)
          && Json.MAPPER.readTree(report).path("capture").asString("").equals(capture);
    } catch (JacksonException error) {
      throw Failure.failed("cannot tell which capture " + report + " is of: repair or delete it");
    }
  }

  private static String nameOf(Path path) {
    return path.getFileName().toString();
  }

  private static List<Path> filesIn(Path folder) {
    if (!Files.isDirectory(folder)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
