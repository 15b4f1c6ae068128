package reprise.postgres.state.base;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.model.Failure;
import reprise.postgres.connection.ServerUrl;

/** A dump's parts, as pg_restore reads them. */
public record Archive(int count, IntFunction<byte[]> parts) {
  static final String INDEX = "CONSTRAINT|INDEX(?! ATTACH)";

  private static final List<String> CHECKED_BY_AGE = List.of(INDEX, "FK CONSTRAINT");

  /** A foreign key's triggers fire in the order of their names, which end in OIDs. */
  private static final Comparator<TocEntry> BY_TRIGGER_NAME =
      Comparator.comparing(it -> Long.toString(it.oid()));

  private static final Pattern DATABASE = Pattern.compile("(?m)^; +dbname: (.*)$");

  private static final Pattern VERSION =
      Pattern.compile("(?m)^;\\s+Dumped from database version: (\\d+)");

  private static final Pattern DUMPER =
      Pattern.compile("(?m)^;\\s+Dumped by pg_dump version: (\\d+)");

  /** What a dump holds, the name of the database that it is of, and its pg_dump's major version. */
  record Listing(String database, int dumper, List<TocEntry> entries) {}

  /**
   * A dump lists constraints by name, and the server checks them by age. Which comes first can
   * decide whether a statement fails, and how. So they are listed here in the order of their
   * making.
   */
  Listing list(ServerUrl url) {
    var entries = new ArrayList<TocEntry>();
    String listed = print(url, List.of(), List.of("--list"));
    listed
        .lines()
        .filter(line -> line.matches("(?s)\\d+; \\d+ \\d+ .*"))
        .forEach(line -> entries.add(new TocEntry(line)));
    for (String kind : CHECKED_BY_AGE) {
      for (int from = 0, to = 0; from < entries.size(); from = ++to) {
        while (to < entries.size() && entries.get(to).is(kind)) {
          to++;
        }
        entries
            .subList(from, to)
            .sort(
                kind.startsWith("FK") ? BY_TRIGGER_NAME : Comparator.comparingLong(TocEntry::oid));
      }
    }
    return new Listing(header(DATABASE, listed), Integer.parseInt(header(DUMPER, listed)), entries);
  }

  private static String header(Pattern line, String listed) {
    return line.matcher(listed).results().findFirst().orElseThrow().group(1);
  }

  /** That of the server which was dumped. */
  public int majorVersion(ServerUrl url) {
    String listed = print(url, List.of(), List.of("--list"));
    return Integer.parseInt(header(VERSION, listed));
  }

  /** Some parts of a whole base, by their numbers there. Its first is not in any archive. */
  Archive select(List<Integer> numbers) {
    return new Archive(numbers.size(), part -> parts.apply(numbers.get(part) - 1));
  }

  /** Fetches each part as it is needed. */
  Stream<byte[]> stream() {
    return IntStream.range(0, count).mapToObj(parts);
  }

  /** The SQL that restores an entry. */
  String script(ServerUrl url, TocEntry entry) {
    return print(url, List.of(entry), List.of());
  }

  /** That of all entries, each behind its number and what it depends on. */
  String annotatedScript(ServerUrl url) {
    return print(url, List.of(), List.of("--verbose"));
  }

  /**
   * Restores the entries, and returns those that {@code errors} allowed to fail.
   *
   * @param settings for the session, as in {@code PGOPTIONS}
   */
  Map<TocEntry, RestoreErrors.Problem> restore(
      ServerUrl url,
      List<TocEntry> entries,
      List<String> options,
      String settings,
      RestoreErrors errors) {
    var all = new ArrayList<>(options);
    all.addAll(List.of("--verbose", "--no-password", "--dbname=" + url.database()));
    return run(url, entries, all, settings, errors);
  }

  private String print(ServerUrl url, List<TocEntry> entries, List<String> options) {
    return withFile(
        file -> {
          var all = new ArrayList<>(options);
          all.add("--file=" + file);
          run(url, entries, all, "", new RestoreErrors(entries, _ -> false, false, false));
          return new String(Files.readAllBytes(file), UTF_8);
        });
  }

  /** With no entries, it takes all. */
  private Map<TocEntry, RestoreErrors.Problem> run(
      ServerUrl url,
      List<TocEntry> entries,
      List<String> options,
      String settings,
      RestoreErrors errors) {
    return withFile(
        list -> {
          var command = new ArrayList<>(List.of("pg_restore"));
          command.addAll(options);
          if (!entries.isEmpty()) {
            Files.write(list, entries.stream().map(entry -> entry.id() + ";").toList());
            command.add("--use-list=" + list);
          }
          var variables = Map.of("PGOPTIONS", settings, "LC_ALL", "C");
          try (var restore = new ClientProgram(url, command, variables, errors::note)) {
            feed(restore);
            return errors.failed(restore.succeeds());
          }
        });
  }

  private void feed(ClientProgram restore) {
    try (OutputStream out = restore.process.getOutputStream()) {
      for (int part = 0; part < count; part++) {
        out.write(parts.apply(part));
      }
    } catch (IOException endedEarly) {
      // It has read all that it needs, or its exit status says what went wrong.
    }
  }

  private interface FileWork<T> {
    T with(Path file) throws IOException;
  }

  private static <T> T withFile(FileWork<T> work) {
    try {
      Path file = Files.createTempFile("reprise-restore", null);
      try {
        return work.with(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException error) {
      throw Failure.failed("could not run pg_restore: " + error.getMessage());
    }
  }
}
