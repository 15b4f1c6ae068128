package reprise.store.backend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static reprise.pgwire.WireClient.bind;
import static reprise.pgwire.WireClient.extended;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.pgwire.Backend;
import reprise.pgwire.Frontend;
import reprise.pgwire.Frontend.Execute;
import reprise.pgwire.Frontend.Parse;
import reprise.pgwire.Startup;
import reprise.pgwire.WireClient;
import reprise.pgwire.WireClient.Reply;
import reprise.runtime.Address;
import reprise.runtime.Futures;
import reprise.sim.Simulation;
import reprise.store.backend.Production.Client;

/** What a client sees of a gateway. */
class ProtocolTest {
  private final Production production = new Production(3, 100);
  private final Simulation sim = production.sim;
  private final Address address = production.gateways.getFirst().data();
  private final Client a = production.client(0);

  ProtocolTest() {
    a.run(
        "create table t (k int primary key, v text); insert into t values (1, 'a'), (2, ''), (3,"
            + " null)");
  }

  @Test
  void aLoginNeedsThePasswordTheUserAndTheDatabase() {
    assertThat(login("wrong", Map.of("user", "reprise")).greeting().sqlState()).isEqualTo("28P01");
    assertThat(login(Production.PASSWORD, Map.of("user", "postgres")).greeting().sqlState())
        .isEqualTo("28P01");
    assertThat(
            login(Production.PASSWORD, Map.of("user", "reprise", "database", "x"))
                .greeting()
                .sqlState())
        .isEqualTo("3D000");
    WireClient skipping = sim.await(WireClient.open(production.env, address, ""));
    Reply reply =
        sim.await(
            skipping.send(
                new Startup.Hello(Startup.VERSION_3, Map.of("user", "reprise")),
                new Frontend.Query("delete from t")));
    assertThat(reply.sqlState()).isEqualTo("08P01");
    production.settle();
    assertThat(production.machine(0).metric("gateway_sessions")).isEqualTo(1);
  }

  @Test
  void settingsComeFromTheLoginAndFollowTheirTransaction() {
    Client client =
        production
        .new Client(
            login(
                Production.PASSWORD,
                Map.of(
                    "user",
                    "reprise",
                    "options",
                    "-c application_name=my\\ app --timezone=Asia/Tokyo")));
    assertThat(client.run("show application_name; show timezone"))
        .containsExactly("my app", "Asia/Tokyo");
    assertThat(client.attempt("begin; set timezone = 'UTC'").all(Backend.ParameterStatus.class))
        .containsExactly(new Backend.ParameterStatus("TimeZone", "UTC"));
    assertThat(client.run("rollback; show timezone")).containsExactly("Asia/Tokyo");
    client.run("begin; set application_name = 'kept'; set local timezone = 'UTC'; commit");
    assertThat(client.run("show application_name; show timezone"))
        .containsExactly("kept", "Asia/Tokyo");
    assertThat(client.run("discard all; show application_name")).containsExactly("my app");
  }

  @Test
  void settingTransactionReadOnlyLastsForOneTransaction() {
    String write = "update t set v = 'x'";
    assertThat(a.attempt("set transaction_read_only = on; " + write).sqlState()).isEqualTo("25006");
    a.run("begin; set transaction_read_only = on; commit");
    assertThat(a.attempt(write).types()).isEqualTo("CZ");

    a.run("set default_transaction_read_only = on");
    a.run("begin; set transaction_read_only = off; " + write + "; commit");
    assertThat(a.attempt(write).sqlState()).isEqualTo("25006");
    a.run("reset transaction_read_only");
    assertThat(a.attempt(write).sqlState()).isEqualTo("25006");
  }

  @Test
  void aQueryOfSeveralStatementsIsOneTransaction() {
    assertThat(a.attempt("delete from t where k = 1; select 1 / 0").sqlState()).isEqualTo("22012");
    assertThat(a.attempt("delete from t where k = 1; commit; selec").types()).isEqualTo("EZ");
    assertThat(a.attempt("delete from t where k = 2; commit; delete from t; select 1 / 0").status())
        .isEqualTo('I');
    assertThat(a.attempt("delete from t; begin").status()).isEqualTo('T');
    assertThat(a.run("rollback; select k from t")).containsExactly("1", "3");
    assertThat(a.attempt(" ; -- nothing").types()).isEqualTo("IZ");
    assertThat(a.attempt("commit").types()).isEqualTo("NCZ");
  }

  @Test
  void aPipelineIsOneTransactionAndAnErrorSkipsToItsSync() {
    var messages = new ArrayList<>(extended("insert into t values ($1, $2)", 4, "d"));
    messages.addAll(extended("insert into t values ($1, $2)", 1, "again"));
    messages.addAll(extended("delete from t"));
    CompletableFuture<Reply> first = a.wire.pipeline(messages);
    CompletableFuture<Reply> second = a.wire.pipeline(extended("select count(*) from t"));
    assertThat(sim.await(first).types()).isEqualTo("12C12EZ");
    assertThat(sim.await(second).rows()).containsExactly("3");
  }

  @Test
  void anAutocommitWriteThatLosesIsNeverAnsweredAsDone() {
    CompletableFuture<Done> held = production.view(0).commits.holdCalls();
    CompletableFuture<Reply> loser = a.wire.query("update t set v = 'x'");
    production.settle();
    production.client(1).run("update t set v = 'y'");
    held.complete(Done.DONE);
    assertThat(sim.await(loser).types()).isEqualTo("EZ");
    assertThat(loser.join().sqlState()).isEqualTo("40001");
  }

  @Test
  void describingGivesParameterAndColumnTypes() {
    Reply reply =
        a.pipeline(
            new Parse("s", "select v from t where k = $1", List.of()),
            new Frontend.Describe(false, "s"));
    assertThat(reply.all(Backend.ParameterDescription.class).getFirst().types())
        .containsExactly(23);
    assertThat(reply.all(Backend.RowDescription.class).getFirst().columns())
        .extracting(Backend.Column::type)
        .containsExactly(25);
    assertThat(a.pipeline(new Parse("s", "select 1", List.of())).sqlState()).isEqualTo("42P05");
    assertThat(a.pipeline(bind("", "s")).error().orElseThrow().message())
        .contains("supplies 0 parameters");
    a.run("drop table t; create table t (k int primary key, v int)");
    assertThat(a.pipeline(bind("", "s", 1), new Execute("", 0)).error().orElseThrow().message())
        .contains("must not change result type");
    a.run("deallocate s");
    assertThat(a.pipeline(bind("", "s", 1)).sqlState()).isEqualTo("26000");
  }

  @Test
  void binaryValuesNullsAndZeroBytesReplayExactly() {
    a.run("create table blobs (k int primary key, v bytea)");
    production.start("it");
    byte[] two = new ByteWriter().int32(2).toArray();
    byte[] five = new ByteWriter().int64(5).toArray();
    Reply sum =
        a.pipeline(
            new Parse("", "select $1 + $2", List.of(23, 20)),
            new Frontend.Bind("", "", List.of(1), List.of(two, five), List.of(1)),
            new Execute("", 0));
    assertThat(sum.all(Backend.DataRow.class).getFirst().values())
        .containsExactly(new ByteWriter().int64(7).toArray());
    a.pipeline(
        new Parse("", "insert into blobs values (1, $1), (2, $2), (3, $3)", List.of()),
        new Frontend.Bind(
            "", "", List.of(1), Arrays.asList(new byte[] {1, 0, 2}, new byte[0], null), List.of()),
        new Execute("", 0));
    assertThat(a.run("select v from blobs order by k")).containsExactly("\\x010002", "\\x", "NULL");
    a.run("select v from t where k = 2; select v from t where k = 3");
    HostileReplays replays = production.finish("it");
    assertThat(replays.requests.get(4).outcome().digest())
        .isNotEqualTo(replays.requests.get(5).outcome().digest());
    replays.assertConsistent(2);
  }

  @Test
  void aSuspendedPortalKeepsItsRowsWhileOtherStatementsRun() {
    fill(5000, 10);
    a.run("begin");
    Reply first =
        a.pipeline(
            new Parse("", "select k from big", List.of()), bind("p", ""), new Execute("p", 2));
    assertThat(first.types()).isEqualTo("12DDsZ");
    assertThat(a.pipeline(new Execute("p", 1)).rows()).containsExactly("2");
    a.run("delete from big");
    assertThat(a.pipeline(new Execute("p", 0)).rows())
        .hasSize(4997)
        .startsWith("3")
        .endsWith("4999");
    a.run("rollback");
    assertThat(a.pipeline(new Execute("p", 0)).sqlState()).isEqualTo("34000");
    assertThat(
            a.pipeline(
                    new Parse("", "select k from big", List.of()), bind("", ""), new Execute("", 1))
                .types())
        .isEqualTo("12DsZ");
    assertThat(production.view(0).openSnapshots).isZero();
  }

  @Test
  void aClientThatDoesNotReadHoldsItsScanUp() {
    fill(40_000, 1000);
    a.wire.wire.pause();
    CompletableFuture<Reply> all = a.wire.query("select * from big");
    sim.runFor(Duration.ofSeconds(5));
    assertThat(production.view(0).rowsScanned).isLessThan(20_000);
    a.wire.wire.resume();
    assertThat(sim.await(all).tags()).containsExactly("SELECT 40000");
  }

  @Test
  void copyToSendsALineAMessage() {
    Reply reply = a.attempt("copy t to stdout");
    assertThat(reply.types()).isEqualTo("HdddcCZ");
    assertThat(reply.all(Backend.CopyData.class))
        .extracting(line -> new String(line.data(), UTF_8))
        .containsExactly("1\ta\n", "2\t\n", "3\t\\N\n");
  }

  @Test
  void aCancelNeedsTheSecretAndSparesAnIdleSession() {
    a.run("begin");
    sim.await(production.cancel(0, a.wire.cancelRequest()));
    CompletableFuture<Done> held = production.view(0).reads.holdAnswers();
    CompletableFuture<Reply> slow = a.wire.query("select k from t");
    production.settle();
    sim.await(
        production.cancel(0, new Startup.Cancel(a.wire.cancelRequest().process(), new byte[4])));
    held.complete(Done.DONE);
    assertThat(sim.await(slow).rows()).hasSize(3);
  }

  @Test
  void badTextAndOversizedMessagesAreNamed() {
    a.wire.wire.sendRaw(
        new ByteWriter()
            .int8('Q')
            .int32(15)
            .raw("select '".getBytes(UTF_8))
            .int8(0xFF)
            .int8('\'')
            .int8(0)
            .toArray());
    assertThat(sim.await(a.wire.send()).sqlState()).isEqualTo("22021");
    assertThat(a.run("select '\uFFFD'")).containsExactly("\uFFFD");
    a.wire.wire.sendRaw(new ByteWriter().int8('Q').int32(1 << 30).toArray());
    assertThat(sim.await(a.wire.send()).error().orElseThrow().message()).contains("over the limit");
    assertThat(a.wire.isClosed()).isTrue();
  }

  @Test
  void randomMessagesNeverHangOrStopTheGatewayAndStillReplay() {
    production.start("it");
    var random = new Random(1);
    List<String> texts =
        List.of(
            "",
            "begin",
            "commit",
            "rollback",
            "select k from t",
            "select $1",
            "update t set v = $1",
            "delete from t where k = 2 returning k",
            "copy t from stdin",
            "copy t to stdout",
            "show timezone",
            "deallocate all",
            "select 1; select 2",
            "x");
    for (int round = 0; round < 1500; round++) {
      Client client = production.client(0);
      for (int i = 0; i < 25; i++) {
        String name = random.nextInt(3) == 0 ? "n" : "";
        String text = texts.get(random.nextInt(texts.size()));
        List<List<Frontend>> choices =
            List.of(
                List.of(new Frontend.Query(text)),
                List.of(new Parse(name, text, List.of())),
                List.of(
                    new Parse("", text, List.of()),
                    bind(name, ""),
                    new Execute(name, random.nextInt(3))),
                List.of(random.nextBoolean() ? bind(name, "") : bind("", name, "7")),
                List.of(new Execute(name, random.nextInt(3))),
                List.of(new Frontend.Describe(random.nextBoolean(), name)),
                List.of(new Frontend.Close(random.nextBoolean(), name)),
                List.of(new Frontend.CopyData("9\tz\n".getBytes(UTF_8)), Frontend.Signal.COPY_DONE),
                List.of(Frontend.Signal.SYNC));
        choices.get(random.nextInt(choices.size())).forEach(client.wire.wire::send);
      }
      client.wire.wire.send(Frontend.Signal.TERMINATE);
      sim.runUntil(client.wire::isClosed, Duration.ofSeconds(10));
    }
    production.settle();
    assertThat(production.view(0).openSnapshots).isZero();
    production.finish("it").assertConsistent(1);
  }

  @Test
  void tenThousandShortSessionsHalfOfThemDroppedFitInAHundredConnections() {
    production.start("it");
    List<Integer> numbers = IntStream.range(10, 10_010).boxed().toList();
    sim.await(
        Futures.forEach(
            numbers,
            40,
            number -> production.connect(0).thenCompose(client -> visit(client, "t", number))),
        Duration.ofMinutes(5));
    production.settle();
    assertThat(a.run("select count(*) from t")).containsExactly("5003");
    assertThat(production.view(0).openSnapshots).isZero();
    assertThat(production.stop("it").sessions()).isEqualTo(10_001);

    IntStream.range(1, 100).forEach(_ -> production.client(0));
    assertThat(sim.await(production.connect(0)).greeting().sqlState()).isEqualTo("53300");
  }

  /**
   * An even visitor commits a row and says goodbye. An odd one drops its connection uncommitted.
   */
  static CompletableFuture<?> visit(WireClient client, String table, int number) {
    boolean polite = number % 2 == 0;
    return client
        .query(
            "begin; insert into "
                + table
                + " values ("
                + number
                + ", '0')"
                + (polite ? "; commit" : ""))
        .thenCompose(
            reply -> {
              assertThat(reply.tags()).contains("INSERT 0 1");
              if (polite) {
                return client.send(Frontend.Signal.TERMINATE);
              }
              client.wire.close();
              return client.send();
            });
  }

  private void fill(int rows, int width) {
    a.run("create table big (k int primary key, v text)");
    a.attempt("copy big from stdin");
    for (int k = 0; k < rows; k++) {
      a.wire.wire.send(
          new Frontend.CopyData((k + "\t" + "x".repeat(width) + "\n").getBytes(UTF_8)));
    }
    assertThat(sim.await(a.wire.send(Frontend.Signal.COPY_DONE)).error()).isEmpty();
  }

  private WireClient login(String password, Map<String, String> parameters) {
    return sim.await(WireClient.connect(production.env, address, password, parameters));
  }
}
