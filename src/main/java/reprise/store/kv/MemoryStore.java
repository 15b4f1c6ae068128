package reprise.store.kv;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Lineage;

/**
 * The store's ledger and rows in one thread, with no log and no network: every future is complete
 * on return. Its one caller is told of every window, and rosters stay empty. It has no clock, so
 * windows open at time 0 and a planted slowdown does nothing.
 */
public final class MemoryStore implements Storage, ReplayStorage, StoreAdmin {
  private static final int COMMITS_PER_COLLECTION = 1024;

  private final VersionedRows rows = new VersionedRows((_, _) -> true, Long.MAX_VALUE);
  private final Ledger ledger = new Ledger(rows::apply, Long.MAX_VALUE);
  private final OpenSnapshots open = new OpenSnapshots();
  private long requests;

  public MemoryStore() {
    this("memory");
  }

  public MemoryStore(String identity) {
    ledger.takeOver(identity);
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot() {
    return answer(() -> hold(ledger.snapshotAt(ledger.timestamp())));
  }

  @Override
  public CompletableFuture<StoreSnapshot> snapshot(Ticket ticket) {
    return answer(() -> hold(ledger.snapshotFor(ticket, ledger.timestamp())));
  }

  private StoreSnapshot hold(StoreSnapshot taken) {
    open.hold(taken.timestamp());
    return taken;
  }

  /** Its rows are all at hand. */
  @Override
  public void prefetch(String table, byte[] key) {}

  @Override
  public void prefetchIntegers(String table, byte[] from, byte @Nullable [] to) {}

  @Override
  public CompletableFuture<ReplayAllowance> allowance(long attempt, ReplayAllowance known) {
    return CompletableFuture.completedFuture(ReplayAllowance.ALL);
  }

  @Override
  public void release(StoreSnapshot snapshot) {
    open.release(snapshot.timestamp());
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    return answer(() -> rows.get(snapshot.timestamp(), table, keys));
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return answer(
        () -> rows.scan(snapshot.timestamp(), table, from, to, limit, Long.MAX_VALUE).rows());
  }

  @Override
  public CompletableFuture<LastWrite> lastWrite(StoreSnapshot snapshot, String table, byte[] key) {
    return answer(() -> rows.lastWrite(snapshot.timestamp(), table, key));
  }

  @Override
  public CompletableFuture<CommitResult> commit(
      StoreSnapshot snapshot, WriteSet writes, Ticket ticket) {
    return decide(snapshot, writes, ticket);
  }

  private CompletableFuture<CommitResult> decide(
      StoreSnapshot snapshot, WriteSet writes, @Nullable Ticket ticket) {
    if (++requests % COMMITS_PER_COLLECTION == 0) {
      ledger.collect(open.oldest(snapshot.timestamp()));
    }
    return answer(() -> ledger.commit(snapshot.timestamp(), writes, requests, ticket));
  }

  @Override
  public SentCommit send(StoreSnapshot snapshot, WriteSet writes) {
    CompletableFuture<CommitResult> answer = decide(snapshot, writes, null);
    return new SentCommit(answer, () -> answer);
  }

  @Override
  public CompletableFuture<Map<String, Long>> sequences() {
    return answer(ledger::sequences);
  }

  @Override
  public CompletableFuture<Done> advanceSequences(Map<String, Long> last) {
    return perform(() -> ledger.advanceSequences(last));
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count, long snapshot) {
    return answer(() -> ledger.nextValues(sequence, count, snapshot));
  }

  @Override
  public CompletableFuture<String> openFolder() {
    return answer(ledger::openFolder);
  }

  @Override
  public CompletableFuture<String> identity() {
    return answer(ledger::identity);
  }

  @Override
  public CompletableFuture<Lineage> lineage() {
    return answer(() -> new Lineage(0, List.of()));
  }

  @Override
  public CompletableFuture<TableDigests> digests(StoreSnapshot snapshot) {
    return answer(
        () ->
            new TableDigests(
                rows.digest(snapshot.timestamp(), VersionedRows.Cursor.START, Long.MAX_VALUE)
                    .found()));
  }

  @Override
  public CompletableFuture<StoreSnapshot> openWindow(String folder) {
    return answer(() -> ledger.openWindow(folder, 0));
  }

  @Override
  public CompletableFuture<ClosedWindow> closeWindow(String folder) {
    return answer(() -> ledger.closeWindow(folder));
  }

  @Override
  public CompletableFuture<Done> unpin(String folder) {
    return perform(() -> ledger.unpin(folder));
  }

  @Override
  public CompletableFuture<Done> reset(RestoreTry by) {
    return perform(() -> ledger.reset(by));
  }

  @Override
  public CompletableFuture<Done> load(RowPack loaded, RestoreTry by) {
    return perform(() -> ledger.load(loaded, by));
  }

  @Override
  public CompletableFuture<Long> beginAttempt(
      String run, boolean first, String fault, long reached) {
    return answer(() -> ledger.beginAttempt(run, first, fault, reached));
  }

  @Override
  public CompletableFuture<Long> forgetBelow(long attempt, long position) {
    return answer(() -> ledger.forgetBelow(attempt, position));
  }

  @Override
  public CompletableFuture<Done> reportProgress(long attempt, long saved, long judged) {
    return perform(() -> ledger.requireLive(attempt));
  }

  @Override
  public CompletableFuture<Long> endRun(String run, long attempt) {
    return answer(() -> ledger.endRun(run, attempt));
  }

  private static CompletableFuture<Done> perform(Runnable work) {
    return answer(
        () -> {
          work.run();
          return Done.DONE;
        });
  }

  private static <T> CompletableFuture<T> answer(Supplier<T> work) {
    try {
      return CompletableFuture.completedFuture(work.get());
    } catch (Failure failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }
}
