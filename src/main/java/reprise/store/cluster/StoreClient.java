package reprise.store.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Lineage;
import reprise.runtime.Node;
import reprise.store.kv.CommitResult;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.Row;
import reprise.store.kv.RowPack;
import reprise.store.kv.SentCommit;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.VersionedRows;
import reprise.store.kv.WriteSet;

/** One side's store, for one loop of a gateway or of the CLI. */
public final class StoreClient implements Storage, StoreAdmin {
  /** How long a call waits for a store that is away. */
  static final Duration PATIENCE = Duration.ofSeconds(30);

  /** A commit or a load is one log entry, and leaves room there for others. */
  private static final long MAX_WRITE_BYTES = 240 << 20;

  /** A larger commit can hold the sequencer's loop for so long that it would be deposed. */
  private static final long STALLING_BYTES = 2 << 20;

  private static final long SLOWEST_BYTES_PER_MILLI = 15_000;
  private static final int LENGTH_BYTES_PER_ROW = 8;
  private static final int ROWS_PER_DIGEST_STEP = 50_000;

  final SequencerClient sequencer;
  final ShardClient shards;

  private final int partitions;

  /** {@code incarnation} is a gateway's name on rosters, or empty for a client that is none. */
  public StoreClient(Env env, Cluster cluster, Node.Side side, String incarnation) {
    StoreLayout layout = StoreLayout.of(cluster, side);
    this.shards = new ShardClient(env, layout);
    this.sequencer = new SequencerClient(env, layout, incarnation, shards::avoid);
    this.partitions = layout.partitions().size();
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    return sequencer.snapshot();
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    sequencer.release(snapshot);
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    return shards.get(snapshot, table, keys);
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return shards.scan(snapshot, table, from, to, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return shards.scanPage(snapshot, table, from, to, limit);
  }

  @Override
  public SentCommit send(StoreSnapshot snapshot, WriteSet writes) {
    long transaction = sequencer.newRequest();
    return new SentCommit(
        sized(sequencer, writes, () -> commitInTurn(transaction, snapshot, writes)),
        () -> sequencer.settle(transaction, snapshot.timestamp()));
  }

  /** The voters are warned again once a large one has room, which may take a while. */
  private CompletableFuture<CommitResult> commitInTurn(
      long transaction, StoreSnapshot snapshot, WriteSet writes) {
    long bytes = writes.bytes(LENGTH_BYTES_PER_ROW);
    return bytes <= STALLING_BYTES
        ? sequencer.commit(transaction, snapshot.timestamp(), writes)
        : sequencer.commitLarge(
            new LargeCommits.Ask(transaction, bytes, writes.rows()),
            snapshot.timestamp(),
            writes,
            () -> sequencer.announceStall(bytes / SLOWEST_BYTES_PER_MILLI));
  }

  /** Refuses a commit that is too large, and warns the voters of one that is large. */
  static CompletableFuture<CommitResult> sized(
      SequencerClient sequencer,
      WriteSet writes,
      Supplier<CompletableFuture<CommitResult>> commit) {
    long bytes = writes.bytes(LENGTH_BYTES_PER_ROW);
    if (bytes > MAX_WRITE_BYTES) {
      return tooLarge();
    } else if (bytes > STALLING_BYTES) {
      sequencer.announceStall(bytes / SLOWEST_BYTES_PER_MILLI);
    }
    return commit.get();
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count, long snapshot) {
    return sequencer.call(
        SequencerCalls.NEXT_VALUES, new SequencerCalls.Reserve(sequence, count, snapshot));
  }

  @Override
  public CompletableFuture<Map<String, Long>> sequences() {
    return sequencer.call(SequencerCalls.SEQUENCES, Done.DONE);
  }

  @Override
  public CompletableFuture<Done> advanceSequences(Map<String, Long> last) {
    return sequencer.call(SequencerCalls.ADVANCE_SEQUENCES, last);
  }

  @Override
  public CompletableFuture<String> openFolder() {
    return sequencer.call(SequencerCalls.OPEN_FOLDER, Done.DONE);
  }

  @Override
  public CompletableFuture<String> identity() {
    return sequencer.call(SequencerCalls.IDENTITY, Done.DONE);
  }

  @Override
  public CompletableFuture<Lineage> lineage() {
    return sequencer.call(SequencerCalls.LINEAGE, Done.DONE);
  }

  @Override
  public CompletableFuture<TableDigests> digests(StoreSnapshot snapshot) {
    var total = new TreeMap<String, TableDigests.Digest>();
    return shards
        .walk(
            ShardCalls.DIGEST,
            snapshot.timestamp(),
            ROWS_PER_DIGEST_STEP,
            partitions,
            part -> {
              VersionedRows.addUp(total, part);
              return Futures.done();
            })
        .thenApply(_ -> new TableDigests(total));
  }

  @Override
  public CompletableFuture<StoreSnapshot> openWindow(String folder) {
    return sequencer.call(SequencerCalls.OPEN_WINDOW, folder);
  }

  @Override
  public CompletableFuture<ClosedWindow> closeWindow(String folder) {
    return sequencer.call(SequencerCalls.CLOSE_WINDOW, folder);
  }

  @Override
  public CompletableFuture<Done> unpin(String folder) {
    return sequencer.call(SequencerCalls.UNPIN, folder);
  }

  @Override
  public CompletableFuture<Done> reset(RestoreTry by) {
    return sequencer.call(SequencerCalls.RESET, by);
  }

  @Override
  public CompletableFuture<Done> load(RowPack rows, RestoreTry by) {
    return rows.stored().length > MAX_WRITE_BYTES
        ? tooLarge()
        : sequencer.call(SequencerCalls.LOAD, new SequencerCalls.Load(rows, by));
  }

  @Override
  public CompletableFuture<Long> beginAttempt(
      String run, boolean first, String fault, long reached) {
    var attempt = new SequencerCalls.Attempt(run, first, fault, reached);
    return sequencer.call(SequencerCalls.BEGIN_ATTEMPT, attempt);
  }

  @Override
  public CompletableFuture<Long> forgetBelow(long attempt, long position) {
    return sequencer.call(SequencerCalls.FORGET_BELOW, new Ticket(attempt, position));
  }

  @Override
  public CompletableFuture<Done> reportProgress(long attempt, long saved, long judged) {
    var progress = new SequencerCalls.Progress(attempt, saved, judged);
    return sequencer.call(SequencerCalls.PROGRESS, progress);
  }

  @Override
  public CompletableFuture<Long> writeAhead() {
    return sequencer.call(SequencerCalls.WRITE_AHEAD, Done.DONE);
  }

  @Override
  public CompletableFuture<Long> endRun(String run, long attempt) {
    return sequencer.call(SequencerCalls.END_RUN, new SequencerCalls.End(run, attempt));
  }

  @Override
  public CompletableFuture<String> crowdedDuring(String run) {
    return sequencer.call(SequencerCalls.CROWDED, run);
  }

  private static <T> CompletableFuture<T> tooLarge() {
    return CompletableFuture.failedFuture(
        Failure.badInput(
            "a transaction may write at most " + (MAX_WRITE_BYTES >> 20) + " MiB to the store"));
  }
}
