package reprise.postgres;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Properties;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import reprise.postgres.Script.Section;

/** One client of a script's {@code \clients} section, with its sessions. */
final class ScriptClient implements AutoCloseable {
  private static final Pattern LINE = Pattern.compile("(?:@(\\w+) )?(.*?)( &)?");

  private final ScriptRig servers;
  private final String capture;
  private final Section section;
  private final int number;
  private final Map<String, String> errors;
  private final Map<String, Connection> sessions = new LinkedHashMap<>();
  private final Map<String, CompletableFuture<Void>> running = new LinkedHashMap<>();

  /** The errors that it gets are added by SQLSTATE. */
  ScriptClient(
      ScriptRig servers, String capture, Section section, int number, Map<String, String> errors) {
    this.servers = servers;
    this.capture = capture;
    this.section = section;
    this.number = number;
    this.errors = errors;
  }

  void run() throws SQLException {
    var random = new Random(number);
    int rounds = Integer.parseInt(section.words().get(1));
    for (int round = 0; round < rounds; round++) {
      for (String line : section.lines()) {
        if (line.equals("SEAMS")) {
          servers.rig.awaitSeams(capture, 2);
          continue;
        }
        if (line.equals("FINAL")) {
          servers.rig.makeOrderFinal(capture);
          continue;
        }
        if (line.equals("ORDERED")) {
          servers.rig.awaitOrder(capture);
          continue;
        }
        Rig.pace(rounds * section.lines().size());
        String filled = line.replace(":client", "" + number).replace(":round", "" + round);
        while (filled.contains(":any")) {
          filled = filled.replaceFirst(":any", "" + (1 + random.nextInt(20)));
        }
        Matcher parts = LINE.matcher(filled);
        parts.matches();
        String name = parts.group(1) == null ? "" : parts.group(1);
        Connection session = session(name);
        Runnable statement = () -> execute(session, parts.group(2));
        if (parts.group(3) == null) {
          statement.run();
        } else {
          running.put(name, CompletableFuture.runAsync(statement, Thread.ofVirtual()::start));
        }
      }
    }
    running.values().forEach(CompletableFuture::join);
  }

  /** The session of this name, once it is idle. */
  private Connection session(String name) throws SQLException {
    if (running.containsKey(name)) {
      running.remove(name).join();
    }
    if (!sessions.containsKey(name)) {
      Rig rig = servers.rig;
      var options = new Properties();
      options.put("user", servers.owner());
      options.put("password", rig.production.password());
      // A script whose sessions wait for each other must fail, and not hang.
      options.put("socketTimeout", "180");
      section.words().stream()
          .skip(2)
          .map(option -> option.split("=", 2))
          .forEach(option -> options.put(option[0], option[1]));
      String url =
          name.startsWith("direct")
              ? rig.production.url()
              : rig.cluster.url(number % 2 == 0 ? Rig.GATEWAY : Rig.OTHER_GATEWAY);
      sessions.put(
          name, DriverManager.getConnection("jdbc:" + url.replaceFirst("//.*@", "//"), options));
    }
    return sessions.get(name);
  }

  private void execute(Connection session, String sql) {
    try (var statement = session.prepareStatement(sql)) {
      statement.execute();
    } catch (SQLException error) {
      errors.putIfAbsent(error.getSQLState(), sql + ": " + error.getMessage());
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection session : sessions.values()) {
      session.close();
    }
  }
}
