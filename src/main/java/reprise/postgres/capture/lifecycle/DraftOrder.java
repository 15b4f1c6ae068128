package reprise.postgres.capture.lifecycle;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import reprise.capture.BlockInfo;
import reprise.capture.PublishedSegment;
import reprise.capture.Segments;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.model.SerializableConsumer;
import reprise.postgres.capture.chain.TwoCopies;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Futures;
import reprise.runtime.Progress;

/**
 * One generation of a capture's order, while it is made: takes manifests, publishes each segment
 * but the last, and stores the whole. Any number may run at once, since they write the same bytes.
 */
final class DraftOrder implements AutoCloseable {
  private static final String OTHER_ORDER = "another build of Reprise has ordered it differently";

  private static final Duration PATIENCE = Duration.ofSeconds(20);

  private final CaptureStart start;
  private final OffLoop loop;
  private final Generation generation;
  private final Segments segments;
  private final DraftStream stream;
  private final OrderingPass pass;
  private PublishedSegment published;
  private OrderKey end = new OrderKey(Long.MIN_VALUE, Long.MIN_VALUE);

  /** {@code pulse} is called for each batch of requests, and may throw. */
  DraftOrder(CaptureStart start, Generation generation, KnownPasswords passwords, Runnable pulse) {
    this.start = start;
    this.generation = generation;
    loop = start.loop;
    segments = new Segments(loop.env(), start.vault, start.folder);
    published = PublishedSegment.before(generation.number());
    stream = new DraftStream(loop, start.vault, start.folder);
    pass =
        new OrderingPass(
            start,
            generation,
            passwords,
            (SerializableConsumer<Supplier<List<Request>>>)
                batch -> {
                  pulse.run();
                  stream.append(batch);
                });
  }

  PublishedSegment publish(SegmentManifest manifest) {
    OrderingPass.Final reached = pass.take(manifest);
    PublishedSegment next =
        published.next(
            stream.blocks(end, reached.end()),
            Instant.ofEpochMilli(Math.floorDiv(reached.until(), 1000)));
    if (next.last() != reached.requests()) {
      throw new IllegalStateException("the blocks hold other requests than were ordered");
    }
    Optional<PublishedSegment> earlier =
        loop.call(() -> segments.find(next.generation(), next.number()));
    if (earlier.isEmpty()) {
      TwoCopies.require(
          loop, start.vault, start.folder, next.blocks().stream().map(BlockInfo::key).toList());
      reached.facts().save(start, generation, next.number());
    } else if (!earlier.get().equals(next)) {
      throw new Withdrawal(OTHER_ORDER);
    }
    // One that was found may be on one recorder only.
    loop.call(() -> Futures.retry(loop.env(), PATIENCE, () -> segments.publish(next)));
    published = next;
    end = reached.end();
    return next;
  }

  RecordedXids recordedXids() {
    return pass.recordedXids();
  }

  /** As {@link OrderingPass#firstBlocks}. */
  Map<String, Integer> firstBlocks() {
    return pass.firstBlocks();
  }

  SavedOrder.Order finish(SegmentManifest last, EndState ending, Progress progress) {
    Ordering.Summary summary = pass.finish(last, ending, progress);
    var order =
        new SavedOrder.Order(
            stream.seal(last.seam().clock()), generation, summary, pass.decodedTables());
    if (Stop.agreedClosing(start).isPresent()) {
      // What it has read of the raw folder may not have been whole.
      return order;
    }
    pass.saveIndexes();
    return new SavedOrder(start, generation, last.seam()).save(order);
  }

  @Override
  public void close() {
    pass.close();
  }
}
