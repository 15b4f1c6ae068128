package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import reprise.model.Done;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.plan.input.Ranks;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.vault.Vault;

/** A recording capture whose requests are all known, and are published when a test says so. */
public final class StagedCapture implements CaptureSource {
  private static final int BLOCK_REQUESTS = 150;

  public final Manifest recording;
  public final Segments segments;
  private final Simulation sim;
  private final Env env;
  private final Captures captures;
  private final List<String> streams;
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Request> history;
  private final List<BlockInfo> blocks = new ArrayList<>();
  private PublishedSegment latest = PublishedSegment.before(0);

  /** The blocks of several streams overlap. */
  public StagedCapture(
      Simulation sim, Env env, Vault vault, String name, List<Request> history, int streamCount) {
    this.sim = sim;
    this.env = env;
    captures = new Captures(env, vault);
    recording = sim.await(captures.start(name, this));
    segments = new Segments(env, vault, recording.folder());
    streams = IntStream.range(0, streamCount).mapToObj(i -> "g" + i).toList();
    this.history = history;
    for (int i = 0; i < streamCount; i++) {
      int own = i;
      var writer = new StreamWriter(env, vault, recording.folder(), streams.get(i));
      history.stream()
          .filter(request -> request.session() % streamCount == own)
          .gather(Gatherers.windowFixed(BLOCK_REQUESTS))
          .forEach(
              batch -> {
                sim.await(writer.appendAll(batch));
                sim.runFor(Duration.ofSeconds(2));
              });
      sim.await(writer.seal());
      byte[] seal =
          sim.await(captures.readBlock(recording.folder(), CaptureLayout.SEALS + streams.get(i)));
      blocks.addAll(Seal.CODEC.decode(seal).blocks());
    }
    blocks.sort(Comparator.comparing(BlockInfo::lowest).thenComparing(BlockInfo::key));
  }

  /** The highest ID that is published. */
  public long published() {
    return latest.last();
  }

  /** Publishes the next segment, which may be empty. */
  public void publishThrough(long last) {
    sim.await(publishing(last));
  }

  public CompletableFuture<Done> publishing(long last) {
    Instant now = CaptureLayout.instant(env.wallMicros());
    OrderKey through = history.get((int) Math.max(0, last - 1)).key();
    Ranks.Slice slice =
        new Ranks(blocks.stream().filter(it -> it.lowest().compareTo(through) <= 0).toList())
            .slice(latest.last() + 1, last);
    latest =
        last == latest.last()
            ? latest.next(List.of(), now)
            : new PublishedSegment(
                latest.generation(),
                latest.number() + 1,
                slice.first(),
                last,
                slice.skipped(),
                slice.blocks(),
                through,
                now);
    PublishedSegment segment = latest;
    return Futures.retry(env, Duration.ofMinutes(5), () -> segments.publish(segment));
  }

  /** Has later segments be published as if the first block of the last stream had not come yet. */
  public void overlookABlock() {
    blocks.removeIf(
        block ->
            block
                .key()
                .equals(CaptureLayout.numbered(CaptureLayout.BLOCKS + streams.getLast(), 1)));
  }

  public void withdraw(String reason) {
    sim.await(segments.withdraw(latest.generation(), reason));
    latest = PublishedSegment.before(latest.generation() + 1);
  }

  public Manifest stop() {
    return sim.await(stopping());
  }

  public CompletableFuture<Manifest> stopping() {
    return Futures.retry(
        env, Duration.ofMinutes(5), () -> captures.stop(recording.name(), this, Progress.NONE));
  }

  public void stopWithAGap() {
    gaps.add(
        Gap.since(
            recording.opening(),
            env.wallMicros(),
            Uncertainty.Cause.OVERFLOW,
            "a gateway dropped requests"));
    stop();
  }

  @Override
  public CompletableFuture<Opening> start(String folder) {
    return completedFuture(
        new Opening("postgres", "production", env.wallMicros(), 0, TableDigests.NONE));
  }

  @Override
  public CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress) {
    return completedFuture(
        new Closing(streams, env.wallMicros(), TableDigests.NONE, gaps, List.of()));
  }

  @Override
  public CompletableFuture<Done> abandon(String folder) {
    return Futures.done();
  }

  @Override
  public CompletableFuture<List<String>> recording() {
    return completedFuture(List.of());
  }
}
