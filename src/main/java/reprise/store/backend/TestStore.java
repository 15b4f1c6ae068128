package reprise.store.backend;

import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.replay.TestDatabase;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.store.kv.Snapshot;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;

/** A store as the test database. */
public final class TestStore implements TestDatabase {
  private static final int PARTS_AT_ONCE = 8;

  private final Env env;
  private final Storage storage;
  private final StoreAdmin admin;
  private final Captures captures;

  /** The latest timestamp at which the store was seen to hold the base. */
  private long readyAt = -1;

  public <S extends Storage & StoreAdmin> TestStore(Env env, S store, Captures captures) {
    this.env = env;
    this.storage = store;
    this.admin = store;
    this.captures = captures;
  }

  @Override
  public CompletableFuture<Done> restore(Manifest capture, Progress progress) {
    return restoreIf(Futures::done, capture, progress);
  }

  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    int parts = capture.opening().baseParts();
    var loaded = new int[1];
    return checkSuits(capture)
        .thenCompose(_ -> atLatest(now -> stillWanted.get().thenApply(_ -> now.timestamp())))
        .thenCompose(admin::reset)
        .thenCompose(
            _ ->
                Futures.forEach(
                    IntStream.range(0, parts).boxed().toList(),
                    PARTS_AT_ONCE,
                    part ->
                        load(capture, part)
                            .thenRun(() -> progress.update("restore", ++loaded[0], parts, ""))));
  }

  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return checkSuits(capture).thenCompose(_ -> atLatest(now -> checkBase(capture, now)));
  }

  private CompletableFuture<Done> checkBase(Manifest capture, Snapshot now) {
    return rowData(now)
        .thenApply(
            found -> {
              List<String> different = capture.opening().digests().differences(found);
              if (different.isEmpty()) {
                readyAt = now.timestamp();
                return Done.DONE;
              }
              throw Failure.refused(
                  "the test database does not hold the base of capture "
                      + capture.name()
                      + ": the rows of "
                      + some(different)
                      + " differ. Run: reprise restore "
                      + capture.name());
            });
  }

  /** Foreign writes are counted from the first attempt on. One before it is caught here. */
  @Override
  public CompletableFuture<String> beginAttempt(
      Manifest capture, String run, boolean first, String fault) {
    return admin
        .beginAttempt(run, first, fault)
        .thenCompose(
            attempt ->
                (first ? checkStillReady(capture) : Futures.done())
                    .thenApply(_ -> String.valueOf(attempt)));
  }

  private CompletableFuture<Done> checkStillReady(Manifest capture) {
    return atLatest(now -> now.timestamp() == readyAt ? Futures.done() : checkBase(capture, now));
  }

  @Override
  public boolean canRepeat() {
    return true;
  }

  @Override
  public CompletableFuture<Done> forgetBelow(String attempt, long position) {
    return admin.forgetBelow(Long.parseLong(attempt), position);
  }

  @Override
  public CompletableFuture<Done> reportProgress(String attempt, long saved, long judged) {
    return admin.reportProgress(Long.parseLong(attempt), saved, judged);
  }

  @Override
  public boolean isLasting(String error) {
    return error.contains(SnapshotTooOld.MESSAGE);
  }

  /** Foreign writes are counted last, so that any that the digests include is counted. */
  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt) {
    return atLatest(this::rowData)
        .thenCompose(
            found ->
                admin
                    .endRun(run, Long.parseLong(attempt))
                    .thenApply(foreign -> new FinalState(found, foreign)));
  }

  private CompletableFuture<Done> checkSuits(Manifest capture) {
    CaptureSource.Opening opening = capture.opening();
    if (!opening.backend().equals(StoreSource.BACKEND)) {
      return failedFuture(
          Failure.refused(
              "capture "
                  + capture.name()
                  + " is from "
                  + opening.backend()
                  + ", and cannot be replayed on the store"));
    }
    return admin
        .identity()
        .thenApply(
            identity -> {
              if (identity.equals(opening.database())) {
                throw Failure.refused(
                    "the test database is the production database of capture " + capture.name());
              }
              return Done.DONE;
            });
  }

  private CompletableFuture<Done> load(Manifest capture, int part) {
    return captures
        .readBase(capture, part)
        .thenCompose(bytes -> env.offload(() -> BasePart.decode(bytes)))
        .thenCompose(decoded -> Futures.forEach(decoded.runs(), 4, this::load));
  }

  private CompletableFuture<Done> load(BasePart.Rows run) {
    return run.table().equals(BasePart.SEQUENCES)
        ? admin.advanceSequences(run.asSequences())
        : admin.load(run.table(), run.rows());
  }

  private CompletableFuture<TableDigests> rowData(Snapshot snapshot) {
    return admin.digests(snapshot).thenApply(StoreSource::rowData);
  }

  private <T> CompletableFuture<T> atLatest(Function<Snapshot, CompletableFuture<T>> work) {
    return storage
        .snapshot(null)
        .thenCompose(now -> work.apply(now).whenComplete((_, _) -> storage.release(now)));
  }

  private static String some(List<String> tables) {
    int shown = Math.min(tables.size(), 5);
    return String.join(", ", tables.subList(0, shown))
        + (tables.size() > shown ? " and " + (tables.size() - shown) + " more tables" : "");
  }
}
