package reprise.store.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringWriter;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyManager;
import reprise.harness.LocalCluster;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.host.TestHosts;
import reprise.pgwire.Frontend;
import reprise.pgwire.WireClient;
import reprise.runtime.Address;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import tools.jackson.databind.JsonNode;

/** Unmodified clients against a real cluster. What they do is captured, and must replay exactly. */
class StoreClientsIT {
  private static final String FIRST = "production-gateway-1";
  private static final String SECOND = "production-gateway-2";

  private static LocalCluster cluster;

  @BeforeAll
  static void up() {
    cluster = LocalCluster.up();
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void pgbenchInEveryModeWithTheCaptureStartedAndStoppedUnderLoad() {
    cluster.pgbench(FIRST, "-i", "-q").await().expect(0);
    assertThat(cluster.psql(SECOND, "select count(*) from pgbench_accounts").expect(0).out())
        .isEqualTo("100000\n");
    try (Running background = cluster.pgbench(SECOND, "-n", "-N", "-c8", "-T600", "-R300")) {
      cluster.json("capture", "start", "pgbench");
      for (String mode : List.of("simple", "extended", "prepared")) {
        Ran ran =
            cluster.pgbench(FIRST, "-n", "-M", mode, "-c8", "-t25", "--max-tries=10000").await();
        assertThat(ran.expect(0).out()).contains("actually processed: 200/200");
      }
      cluster.json("capture", "stop", "pgbench");
      assertThat(background.isAlive()).isTrue();
    }
    assertThat(replay("pgbench").get("requests").asLong()).isGreaterThan(3600);
  }

  @Test
  void psqlCopiesBothWaysAndIsToldWhatIsNotSupported() throws Exception {
    Files.writeString(cluster.folder().resolve("notes.csv"), "1,\"a,b\"\n2,\n");
    cluster.psql(FIRST, "create table notes (k int primary key, v text)").expect(0);
    cluster.psql(FIRST, "\\copy notes from notes.csv csv").expect(0);
    assertThat(cluster.psql(SECOND, "copy notes to stdout").expect(0).out())
        .isEqualTo("1\ta,b\n2\t\\N\n");
    assertThat(cluster.psql(FIRST, "select * from notes a join notes b using (k)").expect(1).err())
        .containsIgnoringCase("join");
    assertThat(cluster.psql("test-gateway-1", "select 1 + 1").expect(0).out()).isEqualTo("2\n");
  }

  @Test
  void jdbcWithBinaryValuesBatchesCursorsCopyAndSerialKeys() throws Exception {
    try (Connection early = cluster.connect(FIRST);
        Connection other = cluster.connect(SECOND)) {
      run(
          early,
          "create table orders (id serial primary key, note text, data bytea, price numeric(8, 2),"
              + " at timestamptz default now())");
      run(early, "set timezone = 'Asia/Tokyo'");
      early.unwrap(PGConnection.class).setPrepareThreshold(-1);
      early.setAutoCommit(false);
      PreparedStatement insert =
          early.prepareStatement("insert into orders (note, data, price, at) values (?, ?, ?, ?)");
      insertBatch(insert);
      cluster.json("capture", "start", "jdbc");
      insertBatch(insert);
      early.commit();
      insertBatch(insert);
      readWithCursorWhileUpdating(early);
      early.commit();
      copyAndAbandon(other);
      Stream.generate(
              () ->
                  CompletableFuture.runAsync(
                      StoreClientsIT::insertAndUseSerialKeys, task -> new Thread(task).start()))
          .limit(20)
          .toList()
          .forEach(CompletableFuture::join);
      assertThat(run(other, "select count(*) from orders")).isEqualTo("1302");
      run(early, "delete from orders");
      cluster.json("capture", "stop", "jdbc");
    }
    replay("jdbc");
  }

  @Test
  void sixThousandSessionsPrepareDifferentStatementsUnderOneName(@TempDir Path folder) {
    Address address = cluster.node(FIRST).data();
    String password = cluster.cluster().password();
    var clients = new TreeMap<Integer, WireClient>();
    List<Integer> numbers = IntStream.range(0, 6000).boxed().toList();
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      TestHosts.on(
          env,
          () ->
              Futures.forEach(
                  numbers,
                  32,
                  number ->
                      WireClient.connect(env, address, password)
                          .thenCompose(
                              client -> {
                                clients.put(number, client);
                                return client.pipeline(
                                    List.of(
                                        new Frontend.Parse(
                                            "s", "select $1::int + " + number, List.of())));
                              })));
      cluster.json("capture", "start", "many");
      List<Frontend> execute = List.of(WireClient.bind("", "s", 0), new Frontend.Execute("", 0));
      List<WireClient.Reply> replies =
          TestHosts.on(
              env,
              () ->
                  Futures.all(
                      clients.values().stream().map(client -> client.pipeline(execute)).toList()));
      assertThat(replies.stream().map(reply -> Integer.valueOf(reply.rows().getFirst())).toList())
          .isEqualTo(numbers);
      assertThat(cluster.json("capture", "stop", "many").get("sessions").asInt()).isEqualTo(6000);
    }
    replay("many");
  }

  @Test
  void aCancelledUpdateAndTenThousandShortSessions(@TempDir Path folder) {
    Address address = cluster.node(FIRST).data();
    String password = cluster.cluster().password();
    cluster.psql(FIRST, "create table visits (k int primary key, v int)").expect(0);
    cluster.json("capture", "start", "short");
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      List<Integer> numbers = IntStream.range(0, 10_000).boxed().toList();
      TestHosts.on(
          env,
          () ->
              Futures.forEach(
                  numbers,
                  50,
                  number ->
                      WireClient.connect(env, address, password)
                          .thenCompose(client -> ProtocolTest.visit(client, "visits", number))));
      WireClient slow = TestHosts.on(env, () -> WireClient.connect(env, address, password));
      TestHosts.on(env, () -> slow.query("begin; select 1"));
      List<String> stores =
          cluster.cluster().nodes(Node.Role.STORE, Node.Side.PRODUCTION).stream()
              .map(Node::name)
              .toList();
      stores.forEach(cluster::pause);
      WireClient.Reply reply =
          TestHosts.on(
              env,
              () -> {
                CompletableFuture<WireClient.Reply> update =
                    slow.query("update visits set v = 1; commit");
                return Futures.repeat(
                        () ->
                            WireClient.cancel(env, address, slow.cancelRequest())
                                .thenApply(_ -> !update.isDone()))
                    .thenCompose(_ -> update);
              });
      stores.forEach(cluster::resume);
      assertThat(reply.sqlState()).isEqualTo("57014");
    }
    assertThat(cluster.psql(SECOND, "select count(*), sum(v) from visits").expect(0).out())
        .isEqualTo("5000|0\n");
    cluster.json("capture", "stop", "short");
    replay("short");
  }

  private static JsonNode replay(String capture) {
    JsonNode result = cluster.json("replay", capture, "--speed", "max");
    assertThat(result.get("verdict").asString()).isEqualTo("consistent");
    assertThat(result.get("final_state").asString()).isEqualTo("equal");
    assertThat(result.get("reads_compared").asLong()).isPositive();
    return result;
  }

  private static void insertBatch(PreparedStatement insert) throws SQLException {
    for (int i = 0; i < 300; i++) {
      insert.setString(1, i % 2 == 0 ? null : "");
      insert.setBytes(2, new byte[] {1, 0, 2});
      insert.setBigDecimal(3, BigDecimal.valueOf(i, 2));
      insert.setTimestamp(4, new Timestamp(1_700_000_000_000L + i));
      insert.addBatch();
    }
    assertThat(insert.executeBatch()).hasSize(300).containsOnly(1);
  }

  private static void readWithCursorWhileUpdating(Connection connection) throws SQLException {
    try (PreparedStatement select =
        connection.prepareStatement(
            "select id, note, data, price from orders where id > ? + ? order by id")) {
      select.setFetchSize(100);
      select.setInt(1, 1);
      select.setLong(2, -1);
      int count = 0;
      for (ResultSet rows = select.executeQuery(); rows.next(); count++) {
        assertThat(rows.getString(2)).isEqualTo(count % 2 == 0 ? null : "");
        assertThat(rows.getBytes(3)).containsExactly(1, 0, 2);
        assertThat(rows.getBigDecimal(4)).isEqualTo(BigDecimal.valueOf(count % 300, 2));
        if (count % 250 == 0) {
          run(connection, "update orders set price = price + 1");
        }
      }
      assertThat(count).isEqualTo(900);
    }
  }

  private static void copyAndAbandon(Connection connection) throws Exception {
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    CopyIn whole = copies.copyIn("copy orders (note, price) from stdin");
    for (String piece : List.of("cop", "ied\t\\", "N\ncopied\t1", ".5\n")) {
      whole.writeToCopy(piece.getBytes(UTF_8), 0, piece.length());
    }
    assertThat(whole.endCopy()).isEqualTo(2);
    CopyIn abandoned = copies.copyIn("copy orders (note) from stdin");
    abandoned.writeToCopy("lost\n".getBytes(UTF_8), 0, 5);
    abandoned.cancelCopy();
    var out = new StringWriter();
    copies.copyOut("copy orders (note, price) to stdout", out);
    assertThat(out.toString()).endsWith("copied\t\\N\ncopied\t1.50\n");
  }

  private static void insertAndUseSerialKeys() {
    try (Connection writer = cluster.connect(FIRST);
        Connection reader = cluster.connect(SECOND)) {
      for (int i = 0; i < 20; i++) {
        String id = run(writer, "insert into orders (note) values ('serial') returning id, at");
        assertThat(
                run(
                    reader,
                    "update orders set price = id where id = " + id + " returning note, at"))
            .isEqualTo("serial");
      }
    } catch (SQLException error) {
      throw new AssertionError(error);
    }
  }

  /** Returns the first value of the result, if there is one. */
  private static String run(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return statement.execute(sql) && statement.getResultSet().next()
          ? statement.getResultSet().getString(1)
          : null;
    }
  }
}
