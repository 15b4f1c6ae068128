package reprise.postgres.base;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Remotes;
import reprise.postgres.server.Database;
import reprise.postgres.server.ServerUrl;

/**
 * A dump's parts, on their way into an empty database.
 *
 * @param hasOwner whether the server has the user who dumped it
 */
record Archive(
    ServerUrl url, Catalog catalog, boolean hasOwner, int count, IntFunction<byte[]> parts) {
  private static final Logger LOG = LoggerFactory.getLogger(Archive.class);
  private static final Predicate<String> IS_REFRESH =
      entry -> entry.matches("\\d+; \\d+ \\d+ MATERIALIZED VIEW DATA .*");

  private static final List<Pattern> CHECKED_BY_AGE =
      List.of(
          Pattern.compile("\\d+; (2606 \\d+ CONSTRAINT|1259 \\d+ INDEX) .*"),
          Pattern.compile("\\d+; 2606 \\d+ FK CONSTRAINT .*"));

  /** Loading rows runs the database's code, so its ways to other servers are cut first. */
  void load() {
    try {
      Path list = Files.createTempFile("reprise-restore", ".list");
      try {
        load(list);
      } finally {
        Files.delete(list);
      }
    } catch (IOException error) {
      throw Failure.failed("could not run pg_restore: " + error.getMessage());
    }
  }

  private void load(Path list) throws IOException {
    run(List.of("pg_restore", "--list", "--file=" + list));
    List<String> entries = inOrderOfMaking(Files.readAllLines(list, ISO_8859_1));
    restore("--exit-on-error", "--section=pre-data");
    try (var database = new Database(url)) {
      Remotes.cut(database, catalog);
    }
    Files.write(list, entries.stream().filter(IS_REFRESH.negate()).toList(), ISO_8859_1);
    restore("--exit-on-error", "--section=data", "--section=post-data", "--use-list=" + list);
    if (entries.stream().anyMatch(IS_REFRESH)) {
      Files.write(list, entries.stream().filter(IS_REFRESH).toList(), ISO_8859_1);
      try {
        restore("--use-list=" + list);
      } catch (Failure failure) {
        LOG.warn("a materialized view stays unfilled: {}", failure.getMessage());
      }
    }
  }

  /**
   * A dump lists constraints by name, and the server checks them by age. Which comes first can
   * decide whether a statement fails, and how.
   */
  private static List<String> inOrderOfMaking(List<String> entries) {
    var ordered = new ArrayList<>(entries);
    for (Pattern kind : CHECKED_BY_AGE) {
      for (int from = 0, to = 0; from < ordered.size(); from = ++to) {
        while (to < ordered.size() && kind.matcher(ordered.get(to)).matches()) {
          to++;
        }
        ordered
            .subList(from, to)
            .sort(Comparator.comparingLong(entry -> Long.parseLong(entry.split(" ", 4)[2])));
      }
    }
    return ordered;
  }

  private void restore(String... options) {
    var command = new ArrayList<>(List.of("pg_restore", "--no-password", "--no-tablespaces"));
    command.add("--dbname=" + url.database());
    command.addAll(List.of(options));
    if (!hasOwner) {
      command.addAll(List.of("--no-owner", "--no-privileges"));
    }
    run(command);
  }

  private void run(List<String> command) {
    try (var restore = new Program(url, command)) {
      try (OutputStream out = restore.process.getOutputStream()) {
        for (int part = 0; part < count; part++) {
          out.write(parts.apply(part));
        }
      } catch (IOException endedEarly) {
        // It has read all that it needs, or its exit status says what went wrong.
      }
      restore.await();
    }
  }
}
