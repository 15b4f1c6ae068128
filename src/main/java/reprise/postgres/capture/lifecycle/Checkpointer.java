package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Checkpoints;
import reprise.postgres.capture.checkpoint.StateCodec;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.runtime.Futures;

/** Saves a {@link LiveOrder} once enough work would be lost with it, and makes it again. */
final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);

  private static final Duration LEAST_WORK = Duration.ofSeconds(2);

  /** It rests for this many times as long as its last checkpoint took. */
  private static final int REST_FOR_COST = 8;

  private final CaptureStart start;
  private final Checkpoints checkpoints;
  private final Runnable pulse;
  private final boolean alwaysReloads;

  /** The most manifests that any had when it last resumed. */
  private int offered;

  private long unsavedNanos;
  private long restsUntil = System.nanoTime();
  private CompletableFuture<?> storing = Futures.done();

  Checkpointer(CaptureStart start, Runnable pulse, boolean alwaysReloads) {
    this.alwaysReloads = alwaysReloads;
    this.start = start;
    this.pulse = pulse;
    checkpoints = new Checkpoints(start);
  }

  /** From the generation's newest checkpoint that can be read, or else from its start. */
  LiveOrder resume(Generation generation) {
    List<Checkpoints.Head> heads = usable(generation);
    offered = heads.isEmpty() ? 0 : heads.getFirst().needs().manifests();
    for (Checkpoints.Head head : heads) {
      try {
        LiveOrder order = codec().read(checkpoints.read(head), LiveOrder.class);
        LOG.warn("ordering goes on from the checkpoint at segment {}", order.manifests);
        return order;
      } catch (RuntimeException error) {
        if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
          throw error;
        }
        LOG.warn("could not read {}", head.folder(), error);
      }
    }
    return new LiveOrder(start, generation, pulse);
  }

  /** Whether another orderer has since saved one beyond so many manifests. */
  boolean isOvertaken(Generation generation, int manifests) {
    return usable(generation).stream()
        .anyMatch(it -> it.needs().manifests() > Math.max(manifests, offered));
  }

  /** Follows a segment that took so long. Returns the order to go on with. */
  LiveOrder after(LiveOrder order, long nanos) {
    if (alwaysReloads) {
      byte[] state = codec().write(order);
      checkpoints.save(order.needs(), state);
      order.close();
      return codec().read(state, LiveOrder.class);
    }
    unsavedNanos += nanos;
    long began = System.nanoTime();
    if (unsavedNanos >= LEAST_WORK.toNanos() && began - restsUntil >= 0 && storing.isDone()) {
      save(order);
      unsavedNanos = 0;
      restsUntil = began + (1 + REST_FOR_COST) * (System.nanoTime() - began);
    }
    return order;
  }

  /** Waits for the one that is being stored. */
  void await() {
    OffLoop.await(storing);
  }

  /** One that fails costs only the time of a later takeover. */
  private void save(LiveOrder order) {
    Checkpoints.Needs needs = order.needs();
    storing =
        Futures.done()
            .thenApply(_ -> codec().write(order))
            .thenAcceptAsync(state -> store(needs, state), Thread::startVirtualThread)
            .exceptionally(
                error -> {
                  LOG.warn("could not save a checkpoint of {}", start.folder, error);
                  return null;
                });
  }

  /** Raw blocks are freed on its word, so it is first read back. */
  private void store(Checkpoints.Needs needs, byte[] state) {
    codec().read(state, LiveOrder.class).close();
    checkpoints.save(needs, state);
  }

  private List<Checkpoints.Head> usable(Generation generation) {
    return checkpoints.heads().stream()
        .filter(it -> it.isOfThisBuild() && it.needs().generation() == generation.number())
        .toList();
  }

  private StateCodec codec() {
    return OrderingPass.codec(start, LiveOrder.NO_PASSWORDS, pulse);
  }
}
