package reprise.postgres.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.gateway.FrontDoor;
import reprise.model.Done;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.pgwire.Message;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.postgres.server.ServerUrl;
import reprise.runtime.Futures;
import reprise.runtime.Link;

class SessionTest {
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
    assertThat(server.heard).containsSubsequence("first", "COMMIT", "X");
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

  private static Peer logIn(Peer client) {
    Peer server = connect(client);
    server.say(WELCOME);
    server.say(new Backend.Ready('I'));
    return server;
  }

  /** Returns the server's end. */
  private static Peer connect(Peer client) {
    var server = new Peer(true);
    var hello = new Startup.Hello(Startup.VERSION_3, Map.of("user", "postgres"));
    var arrival = new FrontDoor.Client(client.wire, hello, true, 1, () -> {});
    var worker = new Worker(null, ServerUrl.parse("postgresql://localhost"));
    new Session(worker, arrival, server.wire, null).start(hello);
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
      Frame frame = Piece.frameOf(message);
      input.received(frame.bytes(), frame.offset(), frame.length());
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
