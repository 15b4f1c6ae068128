package reprise.postgres;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A small application as text. Each line that starts with a backslash begins a section. These make
 * the capture:
 *
 * <ul>
 *   <li>{@code \with OPTION ...} chooses the servers, by {@link Option}s such as {@code
 *       row-changes}.
 *   <li>{@code \servers} runs on every server as its superuser, and then {@code \schema} on
 *       production.
 *   <li>{@code \clients N ROUNDS [driver=option ...]} runs through the gateways, a statement a
 *       line, with {@code :client}, {@code :round} and {@code :any} (1 to 20) filled in. A line
 *       that starts with {@code @NAME} runs in another session of that client, which bypasses the
 *       gateways if the name starts with {@code direct}. A line that ends with {@code &} is waited
 *       for only when its session is next used. The line {@code SEAMS} waits for two segments, and
 *       {@code ORDERED} until all so far is published. {@code FINAL} makes the order final.
 *   <li>{@code \withdrawn} gives words of the reason why the capture's segments are. Otherwise,
 *       with the option {@code segments}, they must not be.
 * </ul>
 *
 * <p>These describe a replay, and {@code \again} begins another of the same capture:
 *
 * <ul>
 *   <li>{@code \test} runs on the restore, and {@code \test-server} on the test server as its
 *       superuser.
 *   <li>{@code \accept} accepts all that was undecidable in the first replay with no change. If
 *       there was none, one is made, and must be quiet.
 *   <li>{@code \lose} stops the replay halfway, ends its connections, and resumes it.
 *   <li>{@code \expect VERDICTS [SQLSTATE ...]} gives a pattern for the verdict, and the errors
 *       that clients may get. {@code quiet} is a run that reaches its end with no mismatch. It
 *       needs a count of {@code undecidable}, and its final state is equal unless that is counted
 *       too.
 *   <li>{@code \counts FIELD=PATTERN FIELD<=N ...} gives fields of the replay's result.
 *   <li>{@code \says} gives texts, one a line, that the verdict's reason has.
 *   <li>{@code \shows} gives texts, one a line, that the run's report has.
 * </ul>
 */
record Script(String name, List<Section> sections) {
  private static final Path FOLDER = Path.of("src/test/resources/reprise/postgres/scripts");

  private static final Set<String> KINDS =
      Set.of(
          "with",
          "servers",
          "schema",
          "clients",
          "withdrawn",
          "again",
          "test",
          "test-server",
          "accept",
          "lose",
          "expect",
          "counts",
          "says",
          "shows");

  enum Option {
    /** Production allows logical decoding. */
    ROW_CHANGES,
    /** The capture has very short segments. It needs row changes. */
    SEGMENTS,
    /**
     * Reprise logs in as {@code admin}, a member of {@code shop}, which owns the database. Clients
     * log in as {@code shop}, and {@code \schema} and {@code \test} begin by taking that role.
     */
    NO_SUPERUSER,
    /** The test server has production's version, where it would have the newer one. */
    SAME_VERSION,
    /** There is a control server. */
    CONTROL,
    /**
     * The test server is an adopted clone from the capture's start, which copies nothing. It needs
     * row changes and a superuser, and has no control.
     */
    CLONE
  }

  record Section(String kind, List<String> words, List<String> lines) {}

  /** The scripts whose names begin as the pattern {@code -Dscripts} says, or else all. */
  static List<Script> chosen() throws IOException {
    var scripts = new ArrayList<Script>();
    try (Stream<Path> files = Files.list(FOLDER)) {
      for (Path file : files.sorted().toList()) {
        String name = file.getFileName().toString();
        if (name.matches("(" + System.getProperty("scripts", "") + ").*")) {
          scripts.add(parse(name, Files.readString(file)));
        }
      }
    }
    return scripts;
  }

  static Script parse(String name, String text) {
    var sections = new ArrayList<Section>();
    for (String line : text.lines().filter(it -> !it.isBlank() && !it.startsWith("--")).toList()) {
      if (line.startsWith("\\")) {
        List<String> head = List.of(line.substring(1).split(" ", -1));
        if (!KINDS.contains(head.getFirst())) {
          throw new IllegalArgumentException(name + " has an unknown section: " + line);
        }
        sections.add(new Section(head.getFirst(), head.subList(1, head.size()), new ArrayList<>()));
      } else {
        sections.getLast().lines.add(line);
      }
    }
    return new Script(name, sections);
  }

  Set<Option> options() {
    Set<Option> options = EnumSet.noneOf(Option.class);
    for (String word : words("with")) {
      options.add(Option.valueOf(word.toUpperCase(Locale.ROOT).replace('-', '_')));
    }
    return options;
  }

  /** The sections of each replay. */
  List<Script> replays() {
    var replays = new ArrayList<>(List.of(new Script(name, new ArrayList<>())));
    for (Section section : sections) {
      if (section.kind.equals("again")) {
        replays.add(new Script(name + ", replay " + (replays.size() + 1), new ArrayList<>()));
      }
      replays.getLast().sections.add(section);
    }
    return replays;
  }

  String verdicts() {
    return words("expect").getFirst();
  }

  List<String> allowedErrors() {
    return all("expect").stream().flatMap(section -> section.words.stream().skip(1)).toList();
  }

  boolean has(String kind) {
    return !all(kind).isEmpty();
  }

  List<Section> all(String kind) {
    return sections.stream().filter(section -> section.kind.equals(kind)).toList();
  }

  List<String> words(String kind) {
    return all(kind).stream().flatMap(section -> section.words.stream()).toList();
  }

  List<String> lines(String kind) {
    return all(kind).stream().flatMap(section -> section.lines.stream()).toList();
  }

  String text(String kind) {
    return String.join("\n", lines(kind));
  }
}
