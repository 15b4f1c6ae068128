package reprise.postgres.capture.lifecycle;

import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.Generations.Origin;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;

/**
 * Orders a capture's chain from its newest checkpoint to its last manifest, in one generation after
 * another.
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

    /**
     * For tests: whether to save after every segment, and go on from the saved bytes. It is off
     * since it takes several times as long. See journal/checkpoints-of-the-orderer.md.
     */
    default boolean alwaysReloads() {
      return System.getenv("REPRISE_ORDER_RELOADS") != null;
    }

    /** That of a command, which has all manifests at hand. */
    static Host of(IntFunction<SegmentManifest> manifests) {
      return new Host() {
        @Override
        public SegmentManifest manifest(int number, long stored) {
          return manifests.apply(number);
        }

        @Override
        public void reached(SegmentManifest manifest, long until) {}

        @Override
        public void beat() {}
      };
    }
  }

  private final CaptureStart start;
  private final Generations generations;
  private final Host host;
  private final SegmentCache cache;
  private final Checkpointer checkpointer;

  ChainOrder(CaptureStart start, Host host) {
    cache = new SegmentCache(start.vault, start.folder, start.loop.env().heapBytes() / 8);
    this.start = new CaptureStart(start.loop, cache, start.folder, start.opening);
    this.host = host;
    checkpointer = new Checkpointer(this.start, host::beat, host.alwaysReloads());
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

  private void fetch(SegmentManifest manifest) {
    start.loop.call(() -> cache.take(manifest));
  }

  /** Empty if it has come to the end, and else that of the generation to go on with. */
  private Optional<Origin> order(Origin origin, int first) {
    boolean wasFinal = generations.isFinal(origin.generation());
    LiveOrder order = checkpointer.resume(origin.generation());
    SegmentManifest next = null;
    try {
      SegmentManifest earlier = null;
      while (true) {
        int number = order.manifests;
        next = host.manifest(number, order.stored);
        long began = System.nanoTime();
        fetch(next);
        if (next.last()) {
          EndState ending =
              EndState.CODEC.decode(start.loop.require(start.vault, start.folder, End.KEY));
          order.draft.finish(next.numbered(number - first), ending, (_, _, _, _) -> host.beat());
          return Optional.empty();
        }
        SegmentManifest joined = earlier == null ? next : earlier.and(next);
        earlier = number < first ? joined : null;
        if (number < first) {
          order.pass(next);
          continue;
        }
        long until = order.publish(joined.numbered(number - first));
        host.reached(next, until);
        order.sift(next, until);
        order.pass(next);
        order = checkpointer.after(order, System.nanoTime() - began);
      }
    } catch (RuntimeException error) {
      String why = String.valueOf(Withdrawal.behind(error).orElseThrow(() -> error).getMessage());
      if (checkpointer.isOvertaken(origin.generation(), order.manifests)) {
        // The raw blocks that it lacked may have been freed.
        return Optional.of(origin);
      }
      LOG.info("order {} of {} is withdrawn: {}", origin.generation().number(), start.folder, why);
      try {
        return Optional.of(
            generations.withdraw(origin, next == null || next.last() ? null : next.number(), why));
      } catch (Failure refusal) {
        if (!wasFinal && generations.isFinal(origin.generation())) {
          // It may now concede what it would not before.
          return Optional.of(origin);
        }
        throw refusal;
      }
    } finally {
      order.close();
      checkpointer.await();
    }
  }
}
