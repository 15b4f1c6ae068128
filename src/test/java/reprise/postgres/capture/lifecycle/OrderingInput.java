package reprise.postgres.capture.lifecycle;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import reprise.capture.CaptureSource.Opening;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.capture.SealedStream;
import reprise.model.Codec;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.postgres.capture.checkpoint.StateCodec;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.End;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Progress;
import reprise.vault.MemoryVault;
import reprise.vault.TappedVault;
import reprise.vault.Vault;

/**
 * All that an {@link OrderingPass} reads: raw streams, catalogs and row changes. It can be saved as
 * a zip file, and ordered with no server and no cluster.
 */
public final class OrderingInput {
  private static final String FOLDER = "capture";
  private static final int SMALL_BASE = 64;
  private static final String OPENING = FOLDER + "@opening";
  private static final Codec<Opening> OPENING_CODEC = Codec.json(Opening.class);

  /** All output of a pass but its requests. {@code blobs} are those that it saved. */
  public record Findings(
      Ordering.Summary summary, SortedMap<String, byte[]> blobs, List<Published> segments) {
    /** Equal findings have equal lines. */
    public List<String> lines() {
      Base64.Encoder text = Base64.getEncoder();
      var lines = new ArrayList<String>();
      lines.add(text.encodeToString(Needs.CODEC.encode(summary.needs())));
      lines.add(summary.caveats() + " " + summary.taints() + " " + summary.rows());
      lines.add(summary.recordedXids().recorded() + " " + summary.recordedXids().claimed());
      lines.add(Arrays.toString(summary.reach().firsts().requests()));
      segments.forEach(it -> lines.add(it.end + " " + it.requests + " " + it.batches));
      blobs.forEach((key, bytes) -> lines.add(key + " " + text.encodeToString(bytes)));
      return lines;
    }
  }

  /**
   * What had become final with a manifest.
   *
   * @param batches how many had been given out by then
   * @param lag how far that is behind the manifest's seam
   * @param checkpoint null unless the pass was reloaded there
   */
  public record Published(
      OrderKey end,
      long requests,
      int batches,
      Duration lag,
      Duration took,
      Checkpoint checkpoint) {}

  public record Checkpoint(int bytes, Duration writing, Duration reading) {}

  public record Ordered(List<Request> requests, List<List<Request>> batches, Findings findings) {}

  /** By {@code folder@key}. */
  private final SortedMap<String, byte[]> blobs = new TreeMap<>();

  /** Empty unless it is to be ordered in segments. */
  private List<SegmentManifest> chain = List.of();

  private int reloadsEvery = Integer.MAX_VALUE;

  private OrderingInput() {}

  /** From a capture that was stopped through a {@link TappedVault}, and so has its raw streams. */
  public static OrderingInput of(OffLoop loop, Vault vault, Manifest capture) {
    var input = new OrderingInput();
    input.blobs.put(OPENING, OPENING_CODEC.encode(capture.opening()));
    TappedVault.Listener keep =
        (folder, key, bytes) ->
            input.blobs.merge(
                folder.replace(capture.folder(), FOLDER) + "@" + key,
                bytes,
                (one, other) -> one.length > other.length ? one : other);
    var start = new CaptureStart(loop, new TappedVault(vault, keep), capture);
    // A later build may look up more than this one does.
    for (int part = 0; part < Math.min(SMALL_BASE, start.opening.baseParts()); part++) {
      var _ = loop.require(start.vault, start.folder, Captures.baseKey(part));
    }
    // Only an order in segments reads all of the WAL.
    var _ =
        new WalCommits(loop, start.vault, GatewayControl.rawFolder(start.folder))
            .setBacks(new WalCommits.SequenceTrail())
            .count();
    pass(start, _ -> {}).finish(whole(start), ending(start), Progress.NONE);
    return input;
  }

  public static OrderingInput read(Path file) throws IOException {
    var input = new OrderingInput();
    try (var zip = new ZipInputStream(Files.newInputStream(file))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        input.blobs.put(entry.getName(), zip.readAllBytes());
      }
    }
    return input;
  }

  public void write(Path file) throws IOException {
    try (var zip = new ZipOutputStream(Files.newOutputStream(file))) {
      for (Map.Entry<String, byte[]> blob : blobs.entrySet()) {
        zip.putNextEntry(new ZipEntry(blob.getKey()));
        zip.write(blob.getValue());
      }
    }
  }

  /** The same capture with a {@link MadeUpChain}. */
  public OrderingInput inSegments(OffLoop loop, Duration segment, int blockRecords) {
    var input = new OrderingInput();
    input.blobs.putAll(blobs);
    Vault vault = vault(loop);
    var start = new CaptureStart(loop, vault, FOLDER, OPENING_CODEC.decode(blobs.get(OPENING)));
    input.chain = MadeUpChain.of(start, whole(start), segment, blockRecords);
    String raw = GatewayControl.rawFolder(FOLDER);
    loop.call(() -> vault.keys(raw, ""))
        .forEach(key -> input.blobs.put(raw + "@" + key, loop.require(vault, raw, key)));
    return input;
  }

  /** Gives each manifest all row changes, so that look-ups find what they do in one. */
  public OrderingInput withRowsAtOnce() {
    RowLog.Seal rows = chain.getLast().rows();
    chain = chain.stream().map(it -> MadeUpChain.with(it, rows)).toList();
    return this;
  }

  /** Has the pass go on from a checkpoint of itself, each time after so many segments. */
  public OrderingInput reloadingEvery(int segments) {
    reloadsEvery = segments;
    return this;
  }

  public boolean hasRowChanges() {
    return blobs.containsKey(FOLDER + "@" + RowLog.SEAL);
  }

  /** The raw streams, one after the other. */
  public List<Exchange> records(OffLoop loop) {
    return streams(loop, vault(loop), FOLDER).stream().flatMap(RawBlocks::records).toList();
  }

  public Ordered order(OffLoop loop) {
    var batches = new ArrayList<CompletableFuture<List<Request>>>();
    Findings found =
        run(
            loop,
            batch -> batches.add(CompletableFuture.supplyAsync(batch)),
            () -> batches.forEach(CompletableFuture::join));
    return new Ordered(
        batches.stream()
            .flatMap(batch -> batch.join().stream())
            .sorted(Comparator.comparing(Request::key))
            .toList(),
        batches.stream().map(CompletableFuture::join).toList(),
        found);
  }

  /** {@code batches} is as for an {@link Ordering}. {@code drain} waits until all are made. */
  public Findings run(OffLoop loop, Consumer<Supplier<List<Request>>> batches, Runnable drain) {
    Vault vault = vault(loop);
    var start = new CaptureStart(loop, vault, FOLDER, OPENING_CODEC.decode(blobs.get(OPENING)));
    var given = new AtomicInteger();
    Consumer<Supplier<List<Request>>> counted = batches.andThen(_ -> given.incrementAndGet());
    OrderingPass pass = pass(start, counted);
    StateCodec codec = OrderingPass.codec(start, LiveOrder.NO_PASSWORDS, counted);
    List<SegmentManifest> manifests = chain.isEmpty() ? List.of(whole(start)) : chain;
    var segments = new ArrayList<Published>();
    for (SegmentManifest manifest : manifests.subList(0, manifests.size() - 1)) {
      long began = System.nanoTime();
      OrderingPass.Final reached = pass.take(manifest);
      drain.run();
      long taken = System.nanoTime();
      Checkpoint checkpoint = null;
      if ((manifest.number() + 1) % reloadsEvery == 0) {
        byte[] state = codec.write(pass);
        long written = System.nanoTime();
        pass.close();
        pass = codec.read(state, OrderingPass.class);
        checkpoint =
            new Checkpoint(
                state.length,
                Duration.ofNanos(written - taken),
                Duration.ofNanos(System.nanoTime() - written));
      }
      segments.add(
          new Published(
              reached.end(),
              reached.requests(),
              given.get(),
              Duration.of(manifest.seam().clock() - reached.until(), ChronoUnit.MICROS),
              Duration.ofNanos(taken - began),
              checkpoint));
    }
    Ordering.Summary summary = pass.finish(manifests.getLast(), ending(start), Progress.NONE);
    pass.saveIndexes();
    var added = new TreeMap<String, byte[]>();
    loop.call(() -> vault.keys(FOLDER, "")).stream()
        .filter(key -> !blobs.containsKey(FOLDER + "@" + key))
        .forEach(key -> added.put(key, loop.require(vault, FOLDER, key)));
    return new Findings(summary, added, segments);
  }

  /** For one that is in segments. */
  public LiveRun live(OffLoop loop, Duration roundTrip) {
    var start =
        new CaptureStart(loop, vault(loop), FOLDER, OPENING_CODEC.decode(blobs.get(OPENING)));
    return new LiveRun(start, chain, roundTrip);
  }

  /** From the first snapshot to the last. */
  public Duration window(OffLoop loop) {
    Vault vault = vault(loop);
    long first = Beginning.read(loop, vault, FOLDER).moment().snapshot().clock();
    long last =
        EndState.CODEC.decode(loop.require(vault, FOLDER, End.KEY)).moment().snapshot().clock();
    return Duration.of(last - first, ChronoUnit.MICROS);
  }

  private Vault vault(OffLoop loop) {
    var vault = new MemoryVault();
    blobs.forEach(
        (name, bytes) -> {
          String[] place = name.split("@", 2);
          loop.put(vault, place[0], place[1], bytes);
        });
    return vault;
  }

  private static OrderingPass pass(CaptureStart start, Consumer<Supplier<List<Request>>> batches) {
    return new OrderingPass(start, Generation.FIRST, LiveOrder.NO_PASSWORDS, batches);
  }

  private static EndState ending(CaptureStart start) {
    return EndState.CODEC.decode(start.loop.require(start.vault, start.folder, End.KEY));
  }

  private static SegmentManifest whole(CaptureStart start) {
    return WholeManifest.of(
        start,
        ending(start),
        start.beginning().roster(),
        streams(start.loop, start.vault, start.folder));
  }

  private static List<RawBlocks> streams(OffLoop loop, Vault vault, String folder) {
    String raw = GatewayControl.rawFolder(folder);
    return Beginning.read(loop, vault, folder).roster().stream()
        .map(name -> loop.call(() -> SealedStream.read(vault, raw, name)).orElseThrow())
        .map(stream -> new RawBlocks(loop, vault, raw, stream.blocks()))
        .toList();
  }
}
