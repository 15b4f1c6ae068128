package reprise.postgres.gateway.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import reprise.capture.SealedStream;
import reprise.capture.block.Block;
import reprise.gateway.Seat;
import reprise.host.TestHosts;
import reprise.model.ByteWriter;
import reprise.model.Request;
import reprise.postgres.gateway.probe.ProbeVeto;
import reprise.postgres.gateway.proxy.ProxyTest;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.MemoryVault;

class RecordingTest {
  private static final String RAW = GatewayControl.rawFolder("folder");
  private static final String STREAM = "gateway.1";

  private final MemoryVault vault = new MemoryVault();
  private long greetedBy;

  /** A salvage drops the open transactions of only those sessions that it has met by a hole. */
  @Test
  void aDroppedPieceLeavesItsHoleBehindTheSessionsGreeting(@TempDir Path folder) {
    SealedStream stream = dropAPiece(folder);
    List<Request> records =
        stream.blocks().stream()
            .flatMap(key -> Block.decode(vault.get(RAW, key).join().orElseThrow()).stream())
            .limit(2)
            .toList();
    assertThat(Exchange.allOf(records))
        .extracting(it -> it.type)
        .containsExactly(Exchange.Type.HELLO, Exchange.Type.GOODBYE);
    assertThat(records).extracting(it -> it.key().major()).containsExactly(1L, 3L);
  }

  @Test
  void aDroppedPiecesGapBeginsWithItsTransaction(@TempDir Path folder) {
    assertThat(dropAPiece(folder).gaps().getFirst().fromMicros()).isLessThanOrEqualTo(greetedBy);
  }

  private SealedStream dropAPiece(Path folder) {
    try (var hosts = new TestHosts()) {
      Env env = hosts.loop(folder);
      TestHosts.on(
          env,
          () -> {
            var start = new GatewayControl.Start("folder", 1, Set.of());
            var writer = new RawWriter(env, vault, start, STREAM);
            var recording =
                new Recording(
                    env,
                    new Recording.Shared(ProxyTest.SURVEY, writer.clock, new Seat(0)),
                    writer.newFeed(),
                    new ProbeVeto(_ -> Futures.done(), _ -> Futures.done()),
                    new PasswordExposures(_ -> Futures.done()));
            var session = new SessionLog(recording, 1, () -> null);
            session.append(session.newExchange(Exchange.Type.HELLO));
            greetedBy = env.wallMicros();
            recording.store("fills-the-buffer", new ByteWriter(128 << 20));
            recording.store("dropped", new ByteWriter());
            session.close(true);
            return recording.end(Futures.done()).thenCompose(_ -> writer.seal());
          });
      return SealedStream.read(vault, RAW, STREAM).join().orElseThrow();
    }
  }
}
