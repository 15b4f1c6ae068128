package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Futures;

/** One coordinator's hold on a run: the only writer of its checkpoints, timings and result. */
public final class RunLog {
  /** A term's low bits are random, so that two coordinators that start at once seldom tie. */
  private static final int RANDOM_BITS = 16;

  private final RunFolder folder;
  private final Samples samples;
  private final long term;
  private String head = "";

  /** The next checkpoint's. It passes over those with no results, so that readers do too. */
  private String parent = "";

  private long sequence;

  private RunLog(RunFolder folder, long term) {
    this.folder = folder;
    samples = new Samples(folder);
    this.term = term;
  }

  /** Takes a term above every earlier one. */
  static CompletableFuture<RunLog> claim(RunFolder folder) {
    return folder
        .lastKey(RunFolder.TERMS)
        .thenCompose(
            last -> {
              long number = (last.map(RunFolder::termOf).orElse(0L) >> RANDOM_BITS) + 1;
              long term = number << RANDOM_BITS | folder.env().random().nextInt(1 << RANDOM_BITS);
              return takeAlone(folder, term)
                  .thenCompose(
                      alone -> alone ? completedFuture(new RunLog(folder, term)) : claim(folder));
            });
  }

  /** Each claim has a key of its own, so of two that take one term at least one sees the other. */
  private static CompletableFuture<Boolean> takeAlone(RunFolder folder, long term) {
    String own = RunFolder.key(RunFolder.TERMS, term, folder.env().random().nextLong());
    return folder
        .put(own, Codec.DONE, Done.DONE)
        .thenCompose(_ -> folder.keys(RunFolder.TERMS))
        .thenApply(
            keys ->
                keys.stream().allMatch(key -> key.equals(own) || RunFolder.termOf(key) != term));
  }

  public long term() {
    return term;
  }

  /** False once a later coordinator has claimed the run. */
  public CompletableFuture<Boolean> isCurrent() {
    return folder
        .lastKey(RunFolder.TERMS)
        .thenApply(last -> last.map(RunFolder::termOf).orElse(term) == term);
  }

  public CompletableFuture<Done> checkCurrent() {
    return isCurrent()
        .thenCompose(current -> current ? Futures.done() : failedFuture(takenOver(folder.run())));
  }

  public static Failure takenOver(String run) {
    return Failure.failed("another command has taken over run " + run);
  }

  /** Finds the last checkpoint, which the next one will follow. Fence its writer first. */
  public CompletableFuture<Optional<Checkpoint>> recover() {
    return folder
        .lastKeptKey(RunFolder.CHECKPOINTS)
        .thenCompose(
            last -> {
              if (last.isEmpty()) {
                return completedFuture(Optional.empty());
              }
              head = last.get();
              parent = head;
              return folder
                  .confirm(head)
                  .thenCompose(_ -> folder.get(head, RunFolder.Entry.CODEC))
                  .thenApply(entry -> Optional.of(entry.checkpoint()));
            });
  }

  /** Leaves every earlier mark, finding and timing behind. */
  public CompletableFuture<Done> startOver(Checkpoint origin) {
    return revise(origin).thenCompose(_ -> save(Timings.none()));
  }

  /** Starts a new chain, whose marks and findings replace all earlier ones. */
  public CompletableFuture<Done> revise(Checkpoint whole) {
    parent = "";
    return save(whole);
  }

  /** Keeps the differences so far for the run's result, although a new chain will follow. */
  public CompletableFuture<Done> abandon(long from) {
    return Chain.allThatDiffer(folder, from).thenCompose(this::saveAbandoned);
  }

  /** Replaces the list before. */
  CompletableFuture<Done> saveAbandoned(List<Chain> chains) {
    return chains.isEmpty()
        ? Futures.done()
        : folder.put(RunFolder.key(RunFolder.ABANDONED, term, ++sequence), Chain.LIST, chains);
  }

  /** Hands over the samples that the saved timings lack, up to the recovered checkpoint. */
  public CompletableFuture<Done> recoverSamples(Consumer<byte[]> reader) {
    return folder
        .lastKeptKey(RunFolder.TIMINGS)
        .thenCompose(
            last ->
                samples.read(RunFolder.placeOf(last.orElse("")), RunFolder.placeOf(head), reader));
  }

  /** One at a time: a checkpoint must be confirmed before its child is written. */
  public CompletableFuture<Done> save(Checkpoint checkpoint) {
    return save(checkpoint, new byte[0], null);
  }

  /**
   * @param batch the samples since the checkpoint before
   * @param timings those as of this checkpoint, if they are to replace the samples so far
   */
  public CompletableFuture<Done> save(
      Checkpoint checkpoint, byte[] batch, @Nullable Timings timings) {
    byte[] entry = RunFolder.encode(RunFolder.Entry.CODEC, new RunFolder.Entry(parent, checkpoint));
    String key = RunFolder.key(RunFolder.CHECKPOINTS, term, ++sequence);
    head = key;
    if (!checkpoint.findings().isEmpty() || !checkpoint.undecidable().kept().isEmpty()) {
      parent = key;
    }
    Supplier<CompletableFuture<Done>> then = timings == null ? Futures::done : saving(timings);
    return samples
        .add(RunFolder.placeOf(key), batch)
        .thenCompose(_ -> folder.putBytes(key, entry))
        .thenCompose(_ -> then.get());
  }

  /** A name for a try at one of the run's slices. No other coordinator gives it. */
  public String nameTry() {
    return folder.run() + "/" + Long.toHexString(term) + "-" + ++sequence;
  }

  /** Replaces what a sliced run that follows its capture set out to do, as its cuts are chosen. */
  public CompletableFuture<Done> save(RunInfo info) {
    return folder.put(RunFolder.key(RunFolder.INFO + "-", term, ++sequence), Runs.INFO, info);
  }

  /** Replaces the ledger before. */
  public CompletableFuture<Done> save(SliceLedger ledger) {
    return folder.put(RunFolder.key(RunFolder.SLICES, term, ++sequence), SliceLedger.CODEC, ledger);
  }

  /** Replaces the timings before, and the samples since. */
  public CompletableFuture<Done> save(Timings timings) {
    return saving(timings).get();
  }

  /** Encodes them at once, since their histograms go on counting. */
  private Supplier<CompletableFuture<Done>> saving(Timings timings) {
    String key = RunFolder.key(RunFolder.TIMINGS, term, ++sequence);
    byte[] blob = RunFolder.encode(TimingsCodec.CODEC, timings);
    return () ->
        folder.putBytes(key, blob).thenCompose(_ -> samples.deleteBefore(RunFolder.placeOf(key)));
  }

  public CompletableFuture<Done> save(RunResult result) {
    return folder.put(RunFolder.key(RunFolder.RESULTS, term, 0), Runs.RESULT, result);
  }
}
