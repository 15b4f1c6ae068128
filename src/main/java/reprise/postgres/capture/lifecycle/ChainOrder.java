package reprise.postgres.capture.lifecycle;

import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.BlockInfo;
import reprise.capture.PublishedSegment;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.Generations.Origin;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.SealedTexts;
import reprise.postgres.capture.chain.SiftedWal;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * Orders a capture's chain from its first manifest to its last, in one generation after another.
 */
final class ChainOrder {
  private static final Logger LOG = LoggerFactory.getLogger(ChainOrder.class);

  /** A planner, or a stop. Each method may throw, to end the work. */
  interface Host {
    /** Waits for it. {@code stored} is the size of what has been published so far. */
    SegmentManifest manifest(int number, long stored);

    /** The order is published up to the server's clock {@code until}. */
    void reached(SegmentManifest manifest, long until);

    /** Shows that the work goes on. */
    void beat();
  }

  private final CaptureStart start;
  private final Generations generations;
  private final Host host;
  private long stored;

  ChainOrder(CaptureStart start, Host host) {
    this.start = start;
    this.host = host;
    generations = new Generations(new ManifestChain(start.loop, start.vault, start.folder));
  }

  /** Returns that of the last generation. If that is live, it has been saved. */
  Origin run(Origin first) {
    Origin origin = first;
    while (origin.isLive()) {
      Optional<Origin> next = order(origin, Objects.requireNonNull(origin.first()));
      if (next.isEmpty()) {
        break;
      }
      origin = next.get();
    }
    return origin;
  }

  /** Empty if it has come to the end, and else the next generation's. */
  private Optional<Origin> order(Origin origin, int first) {
    var texts = new SealedTexts(start);
    var wal = new SiftedWal(start, origin.generation());
    SegmentManifest next = null;
    // The gateways have kept all the chain's passwords out.
    try (var order =
        new DraftOrder(start, origin.generation(), new KnownPasswords(Set.of()), host::beat)) {
      SegmentManifest earlier = null;
      for (int number = 0; ; number++) {
        next = host.manifest(number, stored);
        if (next.last()) {
          EndState ending =
              EndState.CODEC.decode(start.loop.require(start.vault, start.folder, End.KEY));
          order.finish(next.numbered(number - first), ending, (_, _, _, _) -> host.beat());
          return Optional.empty();
        }
        SegmentManifest joined = earlier == null ? next : earlier.and(next);
        earlier = number < first ? joined : null;
        if (number >= first) {
          PublishedSegment segment = order.publish(joined.numbered(number - first));
          stored += segment.blocks().stream().mapToLong(BlockInfo::bytes).sum();
          long until = segment.until().toEpochMilli() * 1000;
          host.reached(next, until);
          wal.add(next, until, order.recordedXids());
        }
        texts.add(next);
      }
    } catch (RuntimeException error) {
      String why = String.valueOf(Withdrawal.behind(error).orElseThrow(() -> error).getMessage());
      LOG.info("order {} of {} is withdrawn: {}", origin.generation().number(), start.folder, why);
      return Optional.of(
          generations.withdraw(origin, next == null || next.last() ? null : next.number(), why));
    }
  }
}
