package reprise.pgwire;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import reprise.model.ByteWriter;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.runtime.Link;

class WireTest {
  private static final byte[] SOME = {1, 0, 2};
  private static final List<Frontend> FRONTEND =
      List.of(
          new Frontend.Query("select 'é'"),
          new Frontend.Parse("s", "select $1", List.of(23, 0)),
          new Frontend.Bind(
              "p", "s", List.of(1), Arrays.asList(SOME, null, new byte[0]), List.of(0, 1)),
          new Frontend.Describe(true, "p"),
          new Frontend.Execute("p", 7),
          new Frontend.Close(false, "s"),
          new Frontend.CopyData(new byte[100_000]),
          new Frontend.CopyFail("why"),
          new Frontend.Credential(SOME),
          Frontend.Signal.SYNC);
  private static final List<Backend> BACKEND =
      List.of(
          new Backend.Authentication(10, SOME),
          new Backend.ParameterStatus("TimeZone", "UTC"),
          new Backend.KeyData(7, SOME),
          new Backend.RowDescription(List.of(new Backend.Column("id", 1, 2, 23, 4, -1, 1))),
          new Backend.ParameterDescription(List.of(25)),
          new Backend.DataRow(Arrays.asList(SOME, null)),
          new Backend.CommandComplete("SELECT 1"),
          Backend.Report.error("40001", "lost"),
          Backend.Report.notice("WARNING", "25P01", "none"),
          new Backend.CopyStart(true, false, List.of(0, 0)),
          new Backend.Other('A', SOME),
          Backend.Signal.NO_DATA,
          new Backend.Ready('T'));

  /** Both the link under a wire and the handler above it. */
  private static final class Peer implements Link, Wire.Handler {
    final Wire wire = new Wire(this, this);
    final List<Object> messages = new ArrayList<>();
    final List<String> violations = new ArrayList<>();
    final Function<Frame, ? extends Message> parser;
    Receiver input;
    boolean reading = true;
    boolean closed;
    boolean pausesAfterEach;

    Peer(Function<Frame, ? extends Message> parser) {
      this.parser = parser;
      wire.start();
    }

    void feed(byte[] bytes, Random cuts) {
      for (int at = 0; at < bytes.length; ) {
        int length = Math.min(bytes.length - at, 1 + cuts.nextInt(1 << cuts.nextInt(16)));
        input.received(bytes, at, length);
        at += length;
      }
    }

    @Override
    public void message(Frame frame) {
      messages.add(parser.apply(frame));
      if (pausesAfterEach) {
        wire.pause();
      }
    }

    @Override
    public void violated(String why) {
      violations.add(why);
    }

    @Override
    public void closed() {}

    @Override
    public void receive(Receiver receiver) {
      input = receiver;
    }

    @Override
    public void send(byte[] bytes, int offset, int length) {}

    @Override
    public boolean writable() {
      return true;
    }

    @Override
    public void reading(boolean on) {
      reading = on;
    }

    @Override
    public CompletableFuture<Done> startTls(SSLEngine engine, byte[] received) {
      return Futures.done();
    }

    @Override
    public boolean isLoopback() {
      return true;
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  @Test
  void messagesSurviveBeingCutAnywhere() {
    for (int seed = 0; seed < 50; seed++) {
      var server = new Peer(Frontend::parse);
      server.feed(encode(FRONTEND), new Random(seed));
      assertThat(encode(server.messages)).isEqualTo(encode(FRONTEND));
      assertThat(server.messages.getFirst()).isEqualTo(FRONTEND.getFirst());

      var client = new Peer(Backend::parse);
      client.feed(encode(BACKEND), new Random(seed));
      assertThat(encode(client.messages)).isEqualTo(encode(BACKEND));
      assertThat(client.messages.get(3)).isEqualTo(BACKEND.get(3));
    }
  }

  @Test
  void aPausedWireStopsReadingAndLosesNothing() {
    var peer = new Peer(Frontend::parse);
    peer.pausesAfterEach = true;
    peer.feed(encode(FRONTEND), new Random(1));
    assertThat(peer.reading).isFalse();
    for (int delivered = 1; delivered <= FRONTEND.size(); delivered++) {
      assertThat(peer.messages).hasSize(delivered);
      peer.wire.resume();
    }
    assertThat(peer.reading).isTrue();
    assertThat(encode(peer.messages)).isEqualTo(encode(FRONTEND));
  }

  @Test
  void anOversizedMessageIsRefusedByItsHeader() {
    var peer = new Peer(Frontend::parse);
    peer.feed(
        new ByteWriter().int8('Q').int32(Wire.MAX_MESSAGE_BYTES + 1).toArray(), new Random(1));
    assertThat(peer.violations)
        .singleElement()
        .asString()
        .contains("over the limit of 67108864 bytes");
    assertThat(peer.closed).isTrue();
  }

  @Test
  void plainBytesBehindARequestForTlsAreRefused() {
    var peer = new Peer(Frontend::parse);
    peer.wire.expectStartup(peer.messages::add);
    byte[] bytes = encode(List.of(Startup.Encrypt.TLS, new Frontend.Query("select 1")));
    peer.input.received(bytes, 0, bytes.length);
    assertThat(peer.messages).isEmpty();
    assertThat(peer.violations).singleElement().asString().contains("unencrypted");
  }

  @Test
  void anotherProtocolIsNamedAsSuch() {
    var peer = new Peer(Frontend::parse);
    peer.wire.expectStartup(peer.messages::add);
    peer.feed("GET / HTTP/1.1\r\n\r\n".getBytes(UTF_8), new Random(1));
    assertThat(peer.violations)
        .singleElement()
        .asString()
        .contains("over the limit of 10000 bytes");
  }

  @Test
  void damagedInputIsDeliveredOrRefusedButNeverThrows() {
    var hello = new Startup.Hello(Startup.VERSION_3, Map.of("user", "reprise"));
    var small =
        Stream.concat(Stream.of(hello), FRONTEND.stream().filter(message -> message.type() != 'd'))
            .toList();
    int refused = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      boolean fromClient = seed % 2 == 0;
      var peer = fromClient ? new Peer(Frontend::parse) : new Peer(Backend::parse);
      if (fromClient) {
        peer.wire.expectStartup(peer.messages::add);
      }
      byte[] bytes = encode(fromClient ? small : BACKEND);
      for (int flips = 1 + random.nextInt(3); flips > 0; flips--) {
        bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? -1 : random.nextInt());
      }
      peer.feed(bytes, random);
      assertThat(peer.violations).as("seed %d", seed).hasSize(peer.closed ? 1 : 0);
      refused += peer.violations.size();
    }
    assertThat(refused).isBetween(5_000, 19_999);
  }

  private static byte[] encode(List<?> messages) {
    var out = new ByteWriter();
    messages.forEach(message -> ((Message) message).writeTo(out));
    return out.toArray();
  }
}
