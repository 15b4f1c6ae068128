package reprise.postgres;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import reprise.harness.Ran;
import reprise.host.PostgresServer;

/**
 * A small application as text. Each line that starts with a backslash begins a section.
 *
 * <ul>
 *   <li>{@code \schema} runs on production before the capture, and {@code \servers} on both servers
 *       before that, and {@code \test} on the restore.
 *   <li>{@code \clients N ROUNDS [driver=option ...]} runs through the gateways, a statement a
 *       line, with {@code :client}, {@code :round} and {@code :any} (1 to 20) filled in.
 *   <li>{@code \expect VERDICTS [SQLSTATE ...]} gives a pattern for the verdict, and the errors
 *       that clients may get.
 *   <li>{@code \counts FIELD=N ...} gives counts of the replay's result.
 *   <li>{@code \says} gives texts, one a line, that the verdict's reason has.
 *   <li>{@code \shows} gives texts, one a line, that the run's report has.
 * </ul>
 */
final class Script {
  private record Section(List<String> head, List<String> lines) {}

  private final List<Section> sections = new ArrayList<>();

  /** The errors that clients got, by SQLSTATE. */
  final Map<String, String> errors = new ConcurrentSkipListMap<>();

  Script(String text) {
    for (String line : text.lines().filter(it -> !it.isBlank() && !it.startsWith("--")).toList()) {
      if (line.startsWith("\\")) {
        sections.add(new Section(List.of(line.substring(1).split(" ", -1)), new ArrayList<>()));
      } else {
        sections.getLast().lines.add(line);
      }
    }
  }

  String verdicts() {
    return all("expect").getFirst().head.get(1);
  }

  List<String> allowedErrors() {
    return all("expect").getFirst().head.stream().skip(2).toList();
  }

  List<String> counts() {
    return all("counts").stream().flatMap(section -> section.head.stream().skip(1)).toList();
  }

  List<String> reasons() {
    return text("says").lines().toList();
  }

  List<String> shown() {
    return text("shows").lines().toList();
  }

  Ran captureAndReplay(Rig rig) throws Exception {
    for (PostgresServer server : List.of(rig.production, rig.test)) {
      try (Connection direct = server.connect()) {
        Rig.execute(direct, text("servers"));
      }
    }
    rig.reset(text("schema"));
    String capture =
        rig.capture(
            () -> {
              for (Section section : all("clients")) {
                int count = Integer.parseInt(section.head.get(1));
                rig.clients(count, (_, number) -> client(rig, section, number));
              }
            });
    if (all("test").isEmpty()) {
      return rig.replay(capture);
    }
    return rig.replayAfter(capture, text("test"));
  }

  private void client(Rig rig, Section section, int number) throws SQLException {
    var options = new Properties();
    options.put("user", "postgres");
    options.put("password", rig.production.password());
    section.head.stream().skip(3).map(it -> it.split("=", 2)).forEach(o -> options.put(o[0], o[1]));
    String url = rig.cluster.url(number % 2 == 0 ? Rig.GATEWAY : Rig.OTHER_GATEWAY);
    var random = new Random(number);
    try (Connection connection =
        DriverManager.getConnection("jdbc:" + url.replaceFirst("//.*@", "//"), options)) {
      for (int round = 0; round < Integer.parseInt(section.head.get(2)); round++) {
        for (String line : section.lines) {
          String sql = line.replace(":client", "" + number).replace(":round", "" + round);
          while (sql.contains(":any")) {
            sql = sql.replaceFirst(":any", "" + (1 + random.nextInt(20)));
          }
          try (var statement = connection.prepareStatement(sql)) {
            statement.execute();
          } catch (SQLException error) {
            errors.putIfAbsent(error.getSQLState(), sql + ": " + error.getMessage());
          }
        }
      }
    }
  }

  private List<Section> all(String kind) {
    return sections.stream().filter(section -> section.head.getFirst().equals(kind)).toList();
  }

  private String text(String kind) {
    return String.join("\n", all(kind).stream().flatMap(it -> it.lines.stream()).toList());
  }
}
