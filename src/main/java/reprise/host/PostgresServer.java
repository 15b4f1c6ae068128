package reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import reprise.model.Failure;

/**
 * A throwaway PostgreSQL server on a free loopback port, for the demo and for tests. Its superuser
 * and database are both {@code postgres}, with a SCRAM password.
 */
public final class PostgresServer implements AutoCloseable {
  public static final String USER = "postgres";
  public static final String DATABASE = "postgres";

  /** PostgreSQL refuses to run as root. */
  private static final boolean AS_NOBODY = System.getProperty("user.name").equals("root");

  private static final String[] CRASH = {"stop", "--pgdata=data", "--mode=immediate"};

  private final Path bin;
  private final Path folder;
  private final FreePorts ports = FreePorts.claim();
  private final String password;
  private final Cleanup cleanup;

  private PostgresServer(Path bin, String password) throws IOException {
    this.password = password;
    this.bin = bin;
    folder = Files.createTempDirectory("reprise-postgres");
    var ifKilled =
        new ArrayList<>(
            List.of("sh", "-c", "cd \"$0\" && { \"$@\"; rm -rf \"$0\"; }", "" + folder));
    ifKilled.addAll(command("pg_ctl", CRASH));
    cleanup = new Cleanup(this::remove, ifKilled);
  }

  /** Starts the installed version. Each setting is a line of postgresql.conf. */
  public static PostgresServer start(String... settings) {
    return start(installedBin(), settings);
  }

  public static PostgresServer start(Path bin, String... settings) {
    try {
      var server = new PostgresServer(bin, Secrets.token());
      server.create();
      server.configure(settings);
      server.startAgain();
      return server;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** Starts a physical standby of it. */
  public PostgresServer startStandby(String... settings) {
    try {
      var standby = new PostgresServer(bin, password);
      own(standby.folder);
      standby.run(
          "pg_basebackup",
          "--dbname=" + url(),
          "--pgdata=data",
          "--write-recovery-conf",
          "--checkpoint=fast",
          "--no-sync");
      standby.configure(settings);
      standby.startAgain();
      return standby;
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  /** The server's programs: Debian's newest, or else those on the PATH. */
  public static Path installedBin() {
    File[] versions = new File("/usr/lib/postgresql").listFiles();
    Stream<Path> debian =
        Stream.of(Objects.requireNonNullElse(versions, new File[0]))
            .filter(version -> version.getName().matches("[0-9]{2}"))
            .sorted(Comparator.reverseOrder())
            .map(version -> version.toPath().resolve("bin"));
    Stream<Path> onPath =
        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1)).map(Path::of);
    return Stream.concat(debian, onPath)
        .filter(bin -> Files.isExecutable(bin.resolve("initdb")))
        .findFirst()
        .orElseThrow(
            () -> Failure.badInput("found no PostgreSQL server: install one, with initdb on PATH"));
  }

  public int port() {
    return ports.first();
  }

  public String password() {
    return password;
  }

  public Path bin() {
    return bin;
  }

  public Path dataFolder() {
    return folder.resolve("data");
  }

  /** A URL for psql or {@code reprise up}, with the password. */
  public String url(String database) {
    return "postgresql://%s:%s@127.0.0.1:%d/%s".formatted(USER, password, port(), database);
  }

  public String url() {
    return url(DATABASE);
  }

  public Connection connect(String database) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + port() + "/" + database, USER, password);
  }

  public Connection connect() throws SQLException {
    return connect(DATABASE);
  }

  /** Stops the server at once, as in a crash, and keeps its data. */
  public void crash() {
    run("pg_ctl", CRASH);
  }

  public void startAgain() {
    run("pg_ctl", "start", "--pgdata=data", "--log=server.log", "--timeout=300");
  }

  @Override
  public void close() {
    cleanup.close();
  }

  private static void own(Path file) throws IOException {
    if (AS_NOBODY) {
      Files.setOwner(
          file,
          file.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("nobody"));
    }
  }

  private void create() throws IOException {
    own(folder);
    own(Files.writeString(folder.resolve("password"), password));
    run(
        "initdb",
        "--pgdata=data",
        "--username=" + USER,
        "--pwfile=password",
        "--auth=scram-sha-256",
        "--encoding=UTF8",
        "--locale=C",
        "--no-sync");
  }

  private void configure(String... settings) throws IOException {
    var lines = new ArrayList<String>();
    lines.add("port = " + port());
    lines.add("listen_addresses = '127.0.0.1'");
    lines.add("unix_socket_directories = ''");
    lines.add("timezone = 'UTC'");
    lines.addAll(List.of(settings));
    Files.write(dataFolder().resolve("postgresql.conf"), lines, StandardOpenOption.APPEND);
  }

  private void remove() {
    if (Files.exists(dataFolder().resolve("postmaster.pid"))) {
      crash();
    }
    PrivateFiles.delete(folder);
    ports.close();
  }

  private List<String> command(String program, String... arguments) {
    var command = new ArrayList<String>();
    if (AS_NOBODY) {
      command.addAll(List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups"));
    }
    command.add(bin.toAbsolutePath().resolve(program).toString());
    command.addAll(List.of(arguments));
    return command;
  }

  /** Runs one of the server's programs as its owner, in the folder that holds {@code data}. */
  public void run(String program, String... arguments) {
    try {
      Process process =
          new ProcessBuilder(command(program, arguments))
              .directory(folder.toFile())
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        Path log = folder.resolve("server.log");
        throw Failure.failed(
            program + " failed: " + output + (Files.exists(log) ? Files.readString(log) : ""));
      }
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }
}
