package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.CaptureStatus;
import reprise.postgres.capture.roster.Gateways;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Futures;
import reprise.vault.Vault;

/** Asks the nodes how far sealing and ordering have come. It waits only briefly for any. */
public record ChainLag(OffLoop loop, Vault vault, Gateways gateways, Orderers orderers) {
  private static final Duration GLANCE = Duration.ofSeconds(1);

  /** An order that is this far behind its seam is held by a transaction. */
  private static final Duration HELD = Duration.ofSeconds(3);

  /** Empty if the capture has no chain. {@code now} is in microseconds since 1970. */
  public Optional<CaptureStatus.Lag> of(String folder, long now) {
    var chain = new ManifestChain(loop, vault, folder);
    return chain.terms().map(terms -> of(chain, terms.opening().wallMicros(), now));
  }

  private CaptureStatus.Lag of(ManifestChain chain, long began, long now) {
    String folder = chain.folder();
    CompletableFuture<Orderers.State> asked = loop.start(() -> orderers.best(folder));
    CompletableFuture<List<String>> delays =
        loop.start(
            () ->
                Futures.all(
                    gateways.clients().stream()
                        .map(it -> it.call(Sealers.DELAY, folder, GLANCE).exceptionally(_ -> ""))
                        .toList()));
    Optional<SegmentManifest> newest = chain.newest();
    long sealed = newest.map(it -> it.seam().clock()).orElse(began);
    Orderers.State orderer = OffLoop.await(asked);
    Generations.Origin standing = new Generations(chain).standing();
    boolean held = orderer.works() && orderer.seam() - orderer.until() > HELD.toNanos() / 1000;
    return new CaptureStatus.Lag(
        newest.map(it -> it.number() + 1).orElse(0),
        standing.generation().number(),
        seconds(now - sealed),
        seconds(now - Math.max(began, orderer.until())),
        Stream.concat(OffLoop.await(delays).stream(), Stream.of(orderer.trouble()))
            .filter(it -> !it.isEmpty())
            .findFirst()
            .orElse(null),
        held
            ? gateways
                .longestOpen(GLANCE)
                .filter(it -> it.millis() > HELD.toMillis())
                .map(GatewayControl.Open::session)
                .orElse(null)
            : null,
        standing.isLive() ? null : standing.cause());
  }

  private static long seconds(long micros) {
    return Math.max(0, micros) / 1_000_000;
  }
}
