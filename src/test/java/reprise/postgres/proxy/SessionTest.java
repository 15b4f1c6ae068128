package reprise.postgres.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import reprise.gateway.FrontDoor;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Message;
import reprise.pgwire.Startup;
import reprise.pgwire.Wire;
import reprise.runtime.Link;

class SessionTest {
  @ParameterizedTest
  @CsvSource({"true, false, true", "false, true, true", "false, false, false"})
  void aClientOnAnotherMachineNeedsAPassword(boolean local, boolean asked, boolean admitted) {
    var client = new Peer(local);
    var server = new Peer(true);
    var hello = new Startup.Hello(Startup.VERSION_3, Map.of("user", "postgres"));
    var arrival = new FrontDoor.Client(client.wire, hello, true, 1, () -> {});
    new Session(null, arrival, server.wire, null).start(hello);
    if (asked) {
      server.say(new Backend.Authentication(Backend.Authentication.MD5, new byte[4]));
    }
    server.say(new Backend.Authentication(Backend.Authentication.OK, new byte[0]));
    assertThat(client.heard.indexOf("28000") < 0).isEqualTo(admitted);
    assertThat(server.open).isEqualTo(admitted);
  }

  private static final class Peer implements Link {
    final Wire wire = new Wire(this, null);
    final StringBuilder heard = new StringBuilder();
    final boolean local;
    Receiver input;
    boolean open = true;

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
      heard.append(new String(bytes, offset, length, ISO_8859_1));
    }

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void reading(boolean on) {}

    @Override
    public void startTls(SSLEngine engine) {}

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
