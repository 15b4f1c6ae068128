package reprise.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Captures;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.host.Host;
import reprise.host.PostgresServer;
import reprise.host.deploy.ClusterFolder;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.run.UntestedPart;
import reprise.vault.Vault;
import reprise.vault.Vaults;
import tools.jackson.databind.JsonNode;

/** Two PostgreSQL servers with a cluster in front, for tests that capture and replay. */
final class Rig implements AutoCloseable {
  private static final String TAINTED = "writes that cannot be repeated exactly may be why";
  static final String GATEWAY = "production-gateway-1";
  static final String OTHER_GATEWAY = "production-gateway-2";
  static final String REPLICA_GATEWAY = "replica-gateway-1";
  static final String TEST_GATEWAY = "test-gateway-1";

  /** The most sessions that a test opens at once. {@code -Dsessions=6000} is production's size. */
  static final int SESSIONS = Integer.getInteger("sessions", 80);

  /**
   * {@code -Dsegment=0.05} gives scripts and generated workloads segments of that many seconds, and
   * slows their clients so that they meet many seams.
   */
  static final String SEGMENT = System.getProperty("segment");

  private static final Duration SLOWED_TO = Duration.ofSeconds(3);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(120);

  static final String[] SETTINGS = {
    "fsync = off", "deadlock_timeout = 50ms", "max_connections = " + (SESSIONS + 20)
  };

  /** Work for a client to do. */
  interface Work {
    void run() throws Exception;
  }

  /** The work of one of several clients. */
  interface Client {
    void run(Connection connection, int number) throws Exception;
  }

  final PostgresServer production;
  final PostgresServer test;
  final LocalCluster cluster;
  @Nullable PostgresServer standby;
  private int captures;

  /** The test server is the newer version if there is one, so that each replay is an upgrade. */
  Rig(boolean upgrade) {
    this(olderBin(), upgrade ? newerBin() : olderBin());
  }

  /** Production's programs: the installed ones, unless the environment names others. */
  static Path olderBin() {
    return binOf("REPRISE_OLDER_POSTGRES");
  }

  private static Path binOf(String variable) {
    String folder = System.getenv(variable);
    return folder == null ? PostgresServer.installedBin() : Path.of(folder);
  }

  Rig(Path productionBin, Path testBin) {
    this(productionBin, testBin, PostgresServer::url);
  }

  /** {@code login} gives the URL under which Reprise knows production, which gets {@code more}. */
  Rig(Path productionBin, Path testBin, Function<PostgresServer, String> login, String... more) {
    this(productionBin, testBin, login, PostgresServer::url, more);
  }

  /** {@code testLogin} does the same for the test server. */
  Rig(
      Path productionBin,
      Path testBin,
      Function<PostgresServer, String> login,
      Function<PostgresServer, String> testLogin,
      String... more) {
    production =
        PostgresServer.start(
            productionBin, Stream.of(SETTINGS, more).flatMap(Stream::of).toArray(String[]::new));
    test = PostgresServer.start(testBin, SETTINGS);
    cluster =
        LocalCluster.up("--production", login.apply(production), "--test", testLogin.apply(test))
            .withWarmCommands(productionBin + ":" + System.getenv("PATH"));
  }

  /** The newer version's programs, or the installed ones if there is none. */
  static Path newerBin() {
    return binOf("REPRISE_NEWER_POSTGRES");
  }

  /** Runs a command with a pg_dump and a pg_restore that are new enough for production. */
  Ran withOwnPrograms(String... arguments) {
    return cluster.run(arguments);
  }

  void addReplica() {
    standby = production.startStandby("hot_standby_feedback = on");
    cluster.run("up", "--replica", standby.url()).expect(0);
  }

  /** Empties production, and runs a script there. */
  void reset(String script) throws SQLException {
    try (Connection direct = production.connect()) {
      execute(direct, "DROP SCHEMA public CASCADE; CREATE SCHEMA public;" + script);
      if (standby != null) {
        try (var primary = new Database(ServerUrl.parse(production.url()));
            var replica = new Database(ServerUrl.parse(standby.url()))) {
          String end = primary.text("SELECT pg_current_wal_flush_lsn()");
          LocalCluster.awaitUntil(
              "the standby has caught up",
              () -> replica.text("SELECT pg_last_wal_replay_lsn() >= ?::pg_lsn", end).equals("t"));
        }
      }
    }
  }

  /** Comes before each of a client's so many steps. */
  static void pace(int steps) {
    if (SEGMENT != null) {
      LockSupport.parkNanos(Math.min(LONGEST_PAUSE.toNanos(), SLOWED_TO.toNanos() / steps));
    }
  }

  /** {@code segment} is in seconds, or null for the default. */
  Ran startCapture(String name, String segment, String... flags) {
    var arguments = new ArrayList<>(List.of("capture", "start", name));
    arguments.addAll(List.of(flags));
    arguments.addAll(segment == null ? List.of() : List.of("--segment", segment));
    return cluster.run(arguments.toArray(String[]::new));
  }

  /** Waits until a recording has that many further segments. */
  void awaitSeams(String capture, int more) {
    IntSupplier sealed =
        () -> cluster.json("capture", "show", capture).at("/lag/segments").asInt(0);
    int wanted = sealed.getAsInt() + more;
    LocalCluster.awaitUntil("further segments", () -> sealed.getAsInt() >= wanted);
  }

  /** Waits until all that a recording has had so far is published. */
  void awaitOrder(String capture) {
    long began = System.nanoTime();
    LocalCluster.awaitUntil(
        "the order",
        () ->
            Duration.ofNanos(System.nanoTime() - began).toSeconds()
                > cluster
                    .json("capture", "show", capture)
                    .get("lag")
                    .get("ordering_seconds")
                    .asLong());
  }

  /** As a sealer does before it frees raw blocks. */
  void makeOrderFinal(String capture) {
    var credentials = new ClusterFolder(cluster.folder()).load().credentials(null);
    try (var host = new Host(cluster.folder().resolve(capture), credentials, Duration.ZERO)) {
      var loop = new OffLoop(host.startLoop("final"));
      Vault vault = Vaults.connect(loop.env(), cluster.cluster());
      String folder = loop.call(() -> new Captures(loop.env(), vault).get(capture)).folder();
      assertThat(new Generations(new ManifestChain(loop, vault, folder)).makeFinal(0)).isTrue();
    }
  }

  String newName() {
    return "c" + ++captures;
  }

  String start() {
    String name = newName();
    withOwnPrograms("capture", "start", name).expect(0);
    return name;
  }

  /** Records the work as a complete capture, and returns its name. */
  String capture(Work work) throws Exception {
    String name = start();
    try {
      work.run();
    } catch (Exception | AssertionError failure) {
      cluster.run("capture", "stop", name);
      throw failure;
    }
    cluster.run("capture", "stop", name).expect(0);
    return name;
  }

  Ran replay(String capture, String... flags) {
    var arguments = new ArrayList<>(List.of("replay", capture, "--speed", "max", "--json"));
    arguments.addAll(List.of(flags));
    return withOwnPrograms(arguments.toArray(String[]::new));
  }

  /**
   * The option that accepts the writes to these tables which bypassed the gateways, on an upgrade.
   */
  String acceptingBypassesTo(String... tables) {
    try {
      String upgrade =
          "PostgreSQL is %s and was %s".formatted(versionOf(test), versionOf(production));
      List<String> names =
          Stream.of(tables)
              .map("the writes to public.%s that passed no gateway"::formatted)
              .map(it -> UntestedPart.of(it, upgrade).name())
              .toList();
      return "--accept="
          + Files.write(Files.createTempFile(cluster.folder(), "accepted", ""), names);
    } catch (IOException | SQLException error) {
      throw new AssertionError(error);
    }
  }

  private static Object versionOf(PostgresServer server) throws SQLException {
    try (Connection direct = server.connect()) {
      return direct.getMetaData().getDatabaseMajorVersion();
    }
  }

  /** Restores, makes a change to the test database, and replays on that. */
  Ran replayAfter(String capture, String change, String... flags) {
    withOwnPrograms("restore", capture).expect(0);
    cluster.psql(TEST_GATEWAY, change).expect(0);
    return replay(
        capture, Stream.concat(Stream.of("--no-restore"), Stream.of(flags)).toArray(String[]::new));
  }

  /** Replays, and expects every request to match. */
  JsonNode expectConsistent(String capture) {
    return expectConsistent(replay(capture));
  }

  /** A run that reached its end with no mismatch, and that only undecidable requests hold back. */
  JsonNode expectOnlyUndecidable(Ran replay) {
    JsonNode result = replay.json();
    if (result.path("undecidable").asLong(0) == 0 && !result.toString().contains(TAINTED)) {
      return expectConsistent(replay);
    }
    System.out.println(result.toString().replaceAll("\\s+", " "));
    assertThat(result.get("mismatches").asLong()).as(() -> mismatches(replay)).isZero();
    assertThat(replay.expect(4).json().get("reason").asString())
        .matches("(" + TAINTED + "|[\\d,]+ requests? (is|are) undecidable and not accepted).*");
    return result;
  }

  JsonNode expectConsistent(Ran replay) {
    assertThat(replay.out()).as(replay.err()).isNotEmpty();
    JsonNode result = replay.json();
    if (replay.exitCode() != 0) {
      throw new AssertionError(
          replay.out() + replay.err() + mismatches(replay) + undecidable(result));
    }
    System.out.println(result.toString().replaceAll("\\s+", " "));
    assertThat(result.get("verdict").asString()).isEqualTo("consistent");
    assertThat(result.get("mismatches").asLong()).isZero();
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
    return result;
  }

  /** The first of them, for a failure's message. */
  String mismatches(Ran replay) {
    String all = cluster.run("mismatches", replay.json().get("run").asString()).out();
    return all.substring(0, Math.min(all.length(), 6000));
  }

  /** The first undecidable request of a run, for a failure's message. */
  String undecidable(JsonNode result) {
    if (result.path("undecidable").asLong(0) == 0) {
      return "";
    }
    String run = result.get("run").asString();
    JsonNode first = cluster.json("report", run).at("/undecidable_statements/0/first_request");
    return cluster.run("explain", run, first.asString()).out();
  }

  /** Runs clients side by side, spread over both gateways. */
  void clients(int count, Client client) throws Exception {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var running = new ArrayList<Future<?>>();
      for (int i = 0; i < count; i++) {
        int number = i;
        running.add(
            threads.submit(
                () -> {
                  try (Connection connection =
                      cluster.connect(number % 2 == 0 ? GATEWAY : OTHER_GATEWAY)) {
                    client.run(connection, number);
                  }
                  return number;
                }));
      }
      for (Future<?> each : running) {
        each.get();
      }
    }
  }

  Connection connect() throws SQLException {
    return cluster.connect(GATEWAY);
  }

  static void execute(Connection connection, String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs a prepared statement, and returns the first column of its rows, if it has any. */
  static List<Object> run(Connection connection, String sql, Object... arguments)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < arguments.length; i++) {
        statement.setObject(i + 1, arguments[i]);
      }
      var column = new ArrayList<Object>();
      if (statement.execute()) {
        try (ResultSet rows = statement.getResultSet()) {
          while (rows.next()) {
            column.add(rows.getObject(1));
          }
        }
      }
      return column;
    }
  }

  @Override
  public void close() {
    cluster.close();
    if (standby != null) {
      standby.close();
    }
    production.close();
    test.close();
  }
}
