package reprise.store.backend.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.Slicer;
import reprise.replay.TestDatabase;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Lineage;
import reprise.runtime.Progress;
import reprise.store.backend.record.StoreSource;
import reprise.store.cuts.CutWorker;
import reprise.store.cuts.Digests;
import reprise.store.cuts.LocalWorker;
import reprise.store.kv.RestoreTry;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreAdmin;
import reprise.store.kv.StoreSnapshot;

/** A store as the test database. */
public final class TestStore implements TestDatabase, Slicer.Rewinding {
  private final Storage storage;
  private final StoreAdmin admin;
  private final CutWorker worker;

  /** Null for the base. */
  private final @Nullable Cut start;

  private final List<Cut> known;

  /** The latest timestamp at which the store was seen to hold its starting state. */
  private long readyAt = -1;

  /** What the first check found after the last restore of the base, with the schema. */
  private @Nullable TableDigests restored;

  /** Whether the schema must stay as the last restore left it. */
  private boolean keepsSchema;

  /** The snapshot of the last {@link #digests}. The run's tickets keep its rows readable. */
  private @Nullable StoreSnapshot digested;

  /** Its rows pass through this process. */
  public <S extends Storage & StoreAdmin> TestStore(Env env, S store, Captures captures) {
    this(store, new LocalWorker(env, captures.vault(), store));
  }

  public <S extends Storage & StoreAdmin> TestStore(S store, CutWorker worker) {
    this(store, store, worker, null, List.of());
  }

  private TestStore(
      Storage storage, StoreAdmin admin, CutWorker worker, @Nullable Cut start, List<Cut> known) {
    this.storage = storage;
    this.admin = admin;
    this.worker = worker;
    this.start = start;
    this.known = known;
  }

  @Override
  public Slicer slicer() {
    return this;
  }

  @Override
  public void expectAsRestored(boolean expected) {
    keepsSchema = expected;
  }

  @Override
  public CompletableFuture<List<Long>> allowedCuts(Manifest capture, List<Long> positions) {
    return completedFuture(positions);
  }

  @Override
  public CompletableFuture<List<Cut>> cuts(
      Manifest capture, List<Long> positions, Progress progress) {
    return checkSuits(capture)
        .thenCompose(_ -> worker.scan(new CutWorker.Scan(capture, positions), progress));
  }

  @Override
  public TestDatabase startingAt(Cut cut, List<Cut> others) {
    return new TestStore(storage, admin, worker, cut, others);
  }

  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    Cut cut = start;
    restored = null;
    readyAt = -1;
    return checkSuits(capture)
        .thenCompose(_ -> atLatest(now -> stillWanted.get().thenApply(_ -> now.timestamp())))
        .thenCompose(
            seen -> {
              Function<@Nullable Long, CompletableFuture<Done>> load =
                  held ->
                      worker.load(
                          new CutWorker.Load(capture, held, cut, RestoreTry.first(seen)), progress);
              return (cut == null ? completedFuture(false) : advance(cut, load))
                  .thenCompose(reached -> reached ? Futures.done() : load.apply(null))
                  .thenCompose(_ -> checkStillReady(capture));
            });
  }

  /** Whether the store held this cut or a known earlier one, and now provably holds this one. */
  private CompletableFuture<Boolean> advance(
      Cut cut, Function<@Nullable Long, CompletableFuture<Done>> load) {
    return digests()
        .thenApply(
            found ->
                Stream.concat(Stream.of(cut), known.stream())
                    .filter(it -> it.position() <= cut.position())
                    .filter(it -> it.digests().equals(found))
                    .max(Comparator.comparingLong(Cut::position)))
        .thenCompose(
            held ->
                held.isEmpty()
                    ? completedFuture(false)
                    : load.apply(held.get().lastCommit())
                        .thenCompose(_ -> atLatest(now -> compare(cut, now)))
                        .thenApply(List::isEmpty));
  }

  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return checkSuits(capture).thenCompose(_ -> checkStillReady(capture));
  }

  private CompletableFuture<Done> checkCut(Cut cut, StoreSnapshot now) {
    return compare(cut, now)
        .thenApply(
            different -> {
              if (different.isEmpty()) {
                return Done.DONE;
              }
              throw Failure.failed(
                  "the test database does not hold production's state before request %s: it differs in %s"
                      .formatted(cut.position(), TableDigests.some(different)));
            });
  }

  private CompletableFuture<List<String>> compare(Cut cut, StoreSnapshot now) {
    return admin
        .digests(now)
        .thenApply(
            found -> {
              List<String> different = cut.digests().differences(Digests.withSchema(found));
              readyAt = different.isEmpty() ? now.timestamp() : -1;
              return different;
            });
  }

  private CompletableFuture<Done> checkBase(Manifest capture, StoreSnapshot now) {
    return admin
        .digests(now)
        .thenApply(
            found -> {
              List<String> different =
                  capture.opening().digests().differences(Digests.rowData(found));
              if (different.isEmpty()) {
                if (restored == null) {
                  restored = found;
                } else if (keepsSchema && !restored.equals(found)) {
                  throw Failure.refused(
                      "someone else changed the test database's schema after the restore: replay"
                          + " again");
                }
                readyAt = now.timestamp();
                return Done.DONE;
              }
              throw Failure.refused(
                  "the test database does not hold the base of capture "
                      + capture.name()
                      + ": the rows of "
                      + TableDigests.some(different)
                      + " differ. Run: reprise restore "
                      + capture.name());
            });
  }

  /** Foreign writes are counted from the first attempt on. One before it is caught here. */
  @Override
  public CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next) {
    return admin
        .beginAttempt(next.run(), next.isFirst(), next.fault(), next.reached())
        .thenCompose(
            number ->
                (next.isFirst() ? checkStillReady(capture) : Futures.done())
                    .thenCompose(_ -> admin.lineage())
                    .thenApply(lineage -> nameIn(lineage, number, next)));
  }

  /** Timestamps can be compared only within one history. */
  private static String nameIn(Lineage store, long number, NextAttempt next) {
    if (!next.isFirst()
        && !store.knows(new Lineage(AttemptName.parse(next.previous()).era(), List.of()))) {
      throw Failure.refused(
          "the test store has been put back from a backup since run " + next.run() + " began");
    }
    return new AttemptName(number, store.mark()).toString();
  }

  private CompletableFuture<Done> checkStillReady(Manifest capture) {
    return atLatest(
        now ->
            now.timestamp() == readyAt
                ? Futures.done()
                : start == null ? checkBase(capture, now) : checkCut(start, now));
  }

  @Override
  public boolean canRepeat() {
    return true;
  }

  @Override
  public CompletableFuture<Long> forgetBelow(String attempt, long position) {
    return admin.forgetBelow(AttemptName.parse(attempt).number(), position);
  }

  @Override
  public CompletableFuture<Done> reportProgress(String attempt, long saved, long judged) {
    return admin.reportProgress(AttemptName.parse(attempt).number(), saved, judged);
  }

  @Override
  public CompletableFuture<Long> writeAhead() {
    return admin.writeAhead();
  }

  @Override
  public boolean isLasting(Failure.Code cause) {
    return switch (cause) {
      case SNAPSHOT_TOO_OLD, STORE_FULL, OUT_OF_MEMORY -> true;
      default -> false;
    };
  }

  /** Foreign writes are counted last, so that any that the digests include is counted. */
  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt) {
    return atLatest(this::rowData)
        .thenCompose(
            found ->
                admin
                    .endRun(run, AttemptName.parse(attempt).number())
                    .thenCombine(
                        admin.crowdedDuring(run),
                        (foreign, note) ->
                            new FinalState(found, foreign, List.of(), note, List.of(), "")));
  }

  @Override
  public CompletableFuture<TableDigests> digests() {
    return atLatest(now -> admin.digests(now).whenComplete((_, _) -> digested = now))
        .thenApply(Digests::withSchema);
  }

  @Override
  public CompletableFuture<FinalState> finishSlice(
      Manifest capture, String run, String attempt, Cut end) {
    return admin
        .endRun(run, AttemptName.parse(attempt).number())
        .thenApply(foreign -> new FinalState(TableDigests.NONE, foreign));
  }

  /** A new attempt first fences the commits that are still on their way. */
  @Override
  public CompletableFuture<Done> rewind(String run, Collection<byte[]> commits, long mostBytes) {
    return admin
        .beginAttempt(run, false, "")
        .thenCompose(_ -> Undo.of(storage, requireNonNull(digested), commits, mostBytes))
        .thenCompose(undo -> atLatest(now -> storage.commit(now, undo)))
        .thenApply(_ -> Done.DONE);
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

  private CompletableFuture<TableDigests> rowData(StoreSnapshot snapshot) {
    return admin.digests(snapshot).thenApply(Digests::rowData);
  }

  private <T> CompletableFuture<T> atLatest(Function<StoreSnapshot, CompletableFuture<T>> work) {
    return storage
        .snapshot()
        .thenCompose(now -> work.apply(now).whenComplete((_, _) -> storage.release(now)));
  }
}
