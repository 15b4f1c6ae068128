package reprise.postgres.gateway.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.gateway.FrontDoor;
import reprise.gateway.Seat;
import reprise.host.TestHosts;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Message;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.gateway.probe.NewQuoting;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.record.RawWriter;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.record.SessionMemory;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.Deallocation;
import reprise.postgres.gateway.statement.StatementPool;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.MemoryBudget;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.raw.SessionState;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Link;
import reprise.vault.MemoryVault;

class ProxySessionTest {
  private static final ServerUrl URL = ServerUrl.parse("postgresql://localhost");
  private static final Backend WELCOME =
      new Backend.Authentication(Backend.Authentication.OK, new byte[0]);

  @ParameterizedTest
  @CsvSource({"true, false, true", "false, true, true", "false, false, false"})
  void aClientOnAnotherMachineNeedsAPassword(boolean local, boolean asked, boolean admitted) {
    var client = new Peer(local);
    var server = connect(client);
    if (asked) {
      server.say(new Backend.Authentication(Backend.Authentication.MD5, new byte[4]));
    }
    server.say(WELCOME);
    assertThat(client.heard.indexOf("28000") < 0).isEqualTo(admitted);
    assertThat(server.open).isEqualTo(admitted);
  }

  @Test
  void aSlowClientGetsTheServersLastWords() {
    var client = new Peer(true);
    var server = logIn(client);
    client.writable = false;
    server.say(new Backend.CommandComplete("first"));
    server.say(new Backend.CommandComplete("second"));
    server.say(Backend.Report.fatal("57P01", "last"));
    assertThat(client.heard).doesNotContain("second");
    server.input.closed();
    assertThat(client.heard).containsSubsequence("first", "second").containsOnlyOnce("last");
    assertThat(client.open).isFalse();
  }

  @Test
  void aSlowServerGetsTheClientsLastWords() {
    var client = new Peer(true);
    var server = logIn(client);
    server.writable = false;
    client.say(new Frontend.Query("first"));
    client.say(new Frontend.Query("COMMIT"));
    assertThat(server.heard).doesNotContain("COMMIT");
    client.input.closed();
    assertThat(server.heard).containsSubsequence("first", "COMMIT", "X", "X");
  }

  @Test
  void aServerStopsSendingToAClientThatIsGone() {
    var client = new Peer(true);
    var server = logIn(client);
    client.input.closed();
    for (int mebibytes = 0; mebibytes < 17; mebibytes++) {
      server.say(new Backend.CopyData(new byte[1 << 20]));
    }
    assertThat(server.open).isFalse();
  }

  @Test
  void aRequestThatIsSentAheadWaitsForTheLogin() {
    var client = new Peer(true);
    var server = connect(client);
    client.say(new Frontend.Query("early"));
    server.say(WELCOME);
    assertThat(server.heard).doesNotContain("early");
    server.say(new Backend.Ready('I'));
    assertThat(server.heard).contains("early");
  }

  @ParameterizedTest
  @ValueSource(strings = {"café", "caf\u00c3\u00a9", "\u00ef\u009e\u0080"})
  void aLoginKeepsItsBytesInAnyEncoding(String bytes) {
    String packet = "\0\3\0\0user\0" + bytes + "\0\0";
    var server = new Peer(true);
    server.wire.send(Startup.parse(new ByteReader(packet.getBytes(ISO_8859_1))));
    assertThat(server.heard).endsWith(packet);
  }

  @ParameterizedTest
  @CsvSource({
    "DEALLOCATE pdo_1, DEALLOCATE, false",
    "deallocate prepare \"pdo_1\";, DEALLOCATE, false",
    "DEALLOCATE pdo_2, DEALLOCATE, true",
    "DISCARD ALL, DISCARD ALL, false"
  })
  void aDeallocatedStatementIsForgotten(String sql, String tag, boolean kept) {
    var memory = new SessionMemory(commons().statements(), new ReportedSettings());
    memory
        .listener(
            OutgoingMessage.frameOf(new Frontend.Parse("pdo_1", "SELECT 1", List.of())), _ -> {})
        .reply(OutgoingMessage.frameOf(Backend.Signal.PARSE_COMPLETE));
    var replies =
        memory.listener(OutgoingMessage.frameOf(new Frontend.Query("SELECT 2; " + sql)), _ -> {});
    replies.reply(OutgoingMessage.frameOf(new Backend.CommandComplete("SELECT 1")));
    replies.reply(OutgoingMessage.frameOf(new Backend.CommandComplete(tag)));
    assertThat(memory.statement("pdo_1") != null).isEqualTo(kept);
  }

  @Test
  void aClientThatAlwaysSendsAheadIsNotProbedAfterTheStop(@TempDir Path folder) {
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      String heard =
          TestHosts.on(
              env,
              () -> {
                var worker = new Worker(env, URL, commons());
                var writer = new RawWriter(env, new MemoryVault(), ProxyTest.START, "gateway.1");
                worker.record(
                    new Recording.Shared(ProxyTest.SURVEY, writer.clock, new Seat(0)),
                    writer.newFeed());
                worker.open(Set.of());
                var client = new Peer(true);
                var server =
                    connect(
                        client, worker, new SessionState("", Map.of(), Map.of(), List.of(), false));
                server.say(new Backend.Ready('I'));
                client.say(new Frontend.Query("SHOW work_mem"));
                client.say(new Frontend.Query("SELECT 1"));
                worker.stopRecording();
                server.say(new Backend.CommandComplete("SHOW"));
                server.say(new Backend.Ready('I'));
                return CompletableFuture.completedFuture(server.heard.toString());
              });
      assertThat(heard).contains("SELECT 1").doesNotContain(Probes.PORTAL);
    }
  }

  @Test
  void aCancelReachesAQueryThatAHoldKeepsBack(@TempDir Path folder) {
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      var client = new Peer(true);
      var server = new Peer(true);
      TestHosts.on(
          env,
          () -> {
            var worker = new Worker(env, URL, commons());
            var hello = new Startup.Hello(Startup.VERSION_3, Map.of("user", "postgres"));
            var session =
                new ProxySession(
                    worker,
                    new FrontDoor.Client(client.wire, hello, true, 1, () -> {}),
                    server.wire,
                    new SessionState("", Map.of(), Map.of(), List.of(), false),
                    true);
            session.start(hello);
            server.say(new Backend.Ready('I'));
            worker.hold();
            client.say(new Frontend.Query("DELETE FROM t"));
            session.cancel(Futures.done());
            worker.release();
            session.advance();
            server.say(Backend.Report.error("26000", "no such statement"));
            return Futures.done();
          });
      assertThat(server.heard).doesNotContain("DELETE");
      assertThat(client.heard).contains("57014").doesNotContain("26000");
    }
  }

  /** Allocated bytes stand for work. A reading for each session would take 80 times as many. */
  @Test
  void sessionsOfDifferentNamesShareOneReadingOfTheirEarlierStatements(@TempDir Path folder) {
    List<String> cache =
        IntStream.range(0, 500)
            .mapToObj(i -> "SELECT " + "t.v AS v, ".repeat(100) + i + " FROM t")
            .toList();
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();
    cache.forEach(new StatementShapes(ProxyTest.SURVEY)::read);
    long oneReading = threads.getCurrentThreadAllocatedBytes() - before;
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      var worker = new Worker(env, URL, commons());
      var clients = new ArrayList<Peer>();
      var servers = new ArrayList<Peer>();
      TestHosts.on(
          env,
          () -> {
            for (int i = 0; i < 80; i++) {
              var name = Map.of("application_name", "worker " + i);
              var client = new Peer(true);
              var server =
                  connect(client, worker, new SessionState("", name, Map.of(), List.of(), false));
              server.say(new Backend.Ready('I'));
              for (int n = 0; n < cache.size(); n++) {
                client.say(new Frontend.Parse("a" + n, cache.get(n), List.of()));
                server.say(Backend.Signal.PARSE_COMPLETE);
              }
              client.say(Frontend.Signal.SYNC);
              server.say(new Backend.Ready('I'));
              server.heard.setLength(0);
              clients.add(client);
              servers.add(server);
            }
            return Futures.done();
          });
      before = threads.getTotalThreadAllocatedBytes();
      TestHosts.on(
          env,
          () -> {
            var writer = new RawWriter(env, new MemoryVault(), ProxyTest.START, "gateway.1");
            worker.record(
                new Recording.Shared(ProxyTest.SURVEY, writer.clock, new Seat(0)),
                writer.newFeed());
            worker.open(Set.of());
            clients.forEach(it -> it.say(new Frontend.Query("SHOW work_mem")));
            return Futures.repeat(
                () ->
                    Futures.sleep(env, Duration.ofMillis(20))
                        .thenApply(
                            _ -> servers.stream().filter(Peer::refusesAllButShow).count() > 0));
          });
      long spent = threads.getTotalThreadAllocatedBytes() - before;
      assertThat(spent).isBetween(oneReading / 10, 5 * oneReading);
    }
  }

  private static Worker.Commons commons() {
    var veto = new ProbeVeto(_ -> Futures.done(), _ -> Futures.done());
    return new Worker.Commons(
        new Deallocation(Futures::done),
        veto,
        new NewQuoting(veto, _ -> Futures.done()),
        new PasswordExposures(_ -> Futures.done()),
        new MemoryBudget(1 << 20),
        new StatementPool(1 << 20, _ -> {}),
        new CapturedDatabase(null, URL),
        _ -> {});
  }

  private static Peer logIn(Peer client) {
    Peer server = connect(client);
    server.say(WELCOME);
    server.say(new Backend.Ready('I'));
    return server;
  }

  /** Returns the server's end. */
  private static Peer connect(Peer client) {
    return connect(client, new Worker(null, URL, commons()), null);
  }

  private static Peer connect(Peer client, Worker worker, SessionState login) {
    var server = new Peer(true);
    var hello = new Startup.Hello(Startup.VERSION_3, Map.of("user", "postgres"));
    var arrival = new FrontDoor.Client(client.wire, hello, true, 1, () -> {});
    new ProxySession(worker, arrival, server.wire, login, true).start(hello);
    return server;
  }

  private static final class Peer implements Link {
    final Wire wire = new Wire(this, null);
    final StringBuilder heard = new StringBuilder();
    final boolean local;
    Receiver input;
    boolean open = true;
    boolean writable = true;

    Peer(boolean local) {
      this.local = local;
      wire.start();
    }

    void say(Message message) {
      Frame frame = OutgoingMessage.frameOf(message);
      input.received(frame.bytes(), frame.offset(), frame.length());
    }

    /** Answers a gateway's own questions with an error. False once it has heard the client's. */
    boolean refusesAllButShow() {
      if (heard.indexOf("SHOW work_mem") >= 0) {
        return false;
      }
      if (!heard.isEmpty()) {
        heard.setLength(0);
        say(Backend.Report.error("42501", "permission denied"));
        say(new Backend.Ready('I'));
      }
      return true;
    }

    @Override
    public void receive(Receiver receiver) {
      input = receiver;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {
      if (open) {
        heard.append(new String(bytes, offset, length, ISO_8859_1));
      }
    }

    @Override
    public boolean writable() {
      return writable;
    }

    @Override
    public void reading(boolean on) {}

    @Override
    public CompletableFuture<Done> startTls(SSLEngine engine, byte[] received) {
      return Futures.done();
    }

    @Override
    public boolean isLoopback() {
      return local;
    }

    @Override
    public void close() {
      open = false;
    }
  }
}
