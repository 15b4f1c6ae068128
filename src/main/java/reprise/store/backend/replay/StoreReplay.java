package reprise.store.backend.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.capture.ChangeWriter;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Call;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.pgtypes.SqlError;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.Digest;
import reprise.store.backend.request.OpenTransaction;
import reprise.store.backend.request.Outcomes;
import reprise.store.backend.request.Witness;
import reprise.store.kv.CommitResult;
import reprise.store.kv.FaultInjector;
import reprise.store.kv.KvCodecs;
import reprise.store.kv.ReadChecks;
import reprise.store.kv.ReplayStorage;
import reprise.store.kv.RowHashes;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.Ticket;
import reprise.store.kv.WriteSet;
import reprise.store.sql.Inputs;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.StatementResult;
import reprise.store.sql.table.Memory;
import reprise.store.sql.table.ReadQueue;

/**
 * Replays captured requests on a store. Transactions end as they did in production: only a captured
 * commit commits, whatever the statements before it returned this time.
 */
public final class StoreReplay {
  /** Keys seldom depend on the time or the zone, and a wrong guess only costs a fetch. */
  private static final Inputs NO_INPUTS = new CapturedInputs();

  /** Stands for a commit whose rows are production's. */
  private static final Step.Work APPLIED =
      new Step.Work(
          Request.Kind.COMMIT,
          true,
          true,
          false,
          0,
          new Call(Statement.COMMIT, List.of(), Context.NO_BYTES),
          Outcomes.done(0),
          Request.Check.EXACT);

  private final ReplayStorage storage;
  private final SqlEngine engine;
  private final Env env;
  private final Slowdown slowdown;
  private final ReplayPressure pressure;

  /** So many {@code loops} share the node's memory. */
  public StoreReplay(ReplayStorage storage, Memory memory, Env env, int loops) {
    this.storage = storage;
    pressure = new ReplayPressure(memory, HeapShare.REPLAY_TRANSACTIONS.of(env));
    var reads = new ReadQueue(env, HeapShare.REPLAY_READS.of(env) / loops, pressure);
    this.engine =
        new SqlEngine(
            new FaultInjector(storage), memory, reads, HeapShare.PLANS.of(env) / loops, false);
    this.env = env;
    this.slowdown = new Slowdown(env);
  }

  public ReplayBackend.Sessions join(String attempt) {
    return new Attempt(AttemptName.parse(attempt).number());
  }

  /** Counts the clock's ticks, so that a mean of many is exact to far less than a microsecond. */
  private long microsSince(long nanos) {
    return env.nanoTime() / 1000 - nanos / 1000;
  }

  private final class Attempt implements ReplayBackend.Sessions {
    private final long number;
    private final Admission admission;
    private final Set<Replayed> sessions = new LinkedHashSet<>();
    private @Nullable ChangeWriter kept;

    Attempt(long number) {
      this.number = number;
      this.admission = new Admission(storage, number);
    }

    @Override
    public ReplayBackend.Session open(long session) {
      var opened = new Replayed(this);
      sessions.add(opened);
      return opened;
    }

    @Override
    public void follow(LongSupplier frontier) {
      pressure.frontier = frontier;
    }

    @Override
    public void prefetch(Step.Work work) {
      if (work.kind() == Request.Kind.READ || work.kind() == Request.Kind.WRITE) {
        try {
          engine.prefetch(work.call().statement(), work.call().arguments(), NO_INPUTS, storage);
        } catch (SqlError _) {
          // A statement that is wrong says so when it runs.
        } catch (RuntimeException _) {
          // So does a bug in the engine, which is then a mismatch.
          env.metrics()
              .events("replay_failed_prefetches", "Statements whose keys a bug hid.")
              .increment();
        }
      }
    }

    @Override
    public void keepChanges(ChangeWriter writer) {
      kept = writer;
    }

    @Override
    public void close() {
      admission.close();
      // Reads that still wait find that their transactions have ended.
      pressure.frontier = ReplayPressure.NO_FRONTIER;
      List.copyOf(sessions).forEach(Replayed::close);
    }
  }

  private final class Replayed implements ReplayBackend.Session {
    private final Attempt attempt;
    private final CapturedInputs inputs = new CapturedInputs();
    private final ReadChecks checks = new ReadChecks();

    private @Nullable OpenTransaction transaction;
    private @Nullable ByteWriter rowChanges;

    /** Whether a statement of the transaction has written more rows than it did in production. */
    private boolean wroteMore;

    /** Why a write of the transaction could not be repeated. */
    private @Nullable Throwable writeLost;

    /** What production's commit wrote, while a commit that is read back is under way. */
    private @Nullable WriteSet toReadBack;

    /** Waits for the next snapshot, while a read that has a snapshot node is under way. */
    private @Nullable Runnable onSnapshot;

    Replayed(Attempt attempt) {
      this.attempt = attempt;
    }

    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work work) {
      // An open transaction's statements go on, so that its snapshot does not grow old.
      return attempt.admission.admits(position)
              || !(work.opens() || work.kind() == Request.Kind.COMMIT)
          ? run(position, work)
          : attempt.admission.await(position).thenCompose(_ -> run(position, work));
    }

    @Override
    public CompletableFuture<Outcome> execute(long position, Step.Work read, Runnable onSnapshot) {
      this.onSnapshot = onSnapshot;
      return execute(position, read).whenComplete((_, _) -> this.onSnapshot = null);
    }

    @Override
    public CompletableFuture<Outcome> executeAndReadBack(
        long position, Step.Work commit, byte[] rows) {
      toReadBack = KvCodecs.WRITES.decode(rows);
      return execute(position, commit).whenComplete((_, _) -> toReadBack = null);
    }

    @Override
    public CompletableFuture<Outcome> apply(long position, byte[] rows) {
      return (attempt.admission.admits(position)
              ? Futures.done()
              : attempt.admission.await(position))
          .thenCompose(_ -> commitRows(KvCodecs.WRITES.decode(rows), position, APPLIED));
    }

    @Override
    public @Nullable CompletableFuture<Outcome> confirm(long position, Outcome outcome) {
      CompletableFuture<Optional<String>> checked = checks.take();
      return checked == null
          ? null
          : checked.handle(
              (table, error) -> {
                if (error == null) {
                  return table
                      .map(it -> Outcomes.of(wrongRow(it), outcome.micros()))
                      .orElse(outcome);
                } else if (isPastRepeating(position, error)) {
                  return outcome;
                }
                throw new CompletionException(Failure.unwrap(error));
              });
    }

    private static SqlError wrongRow(String table) {
      return new SqlError(
          ReadBack.DATA_CORRUPTED,
          "read a row of " + table + " that a shard and the sequencer's cache hold differently");
    }

    private CompletableFuture<Outcome> run(long position, Step.Work work) {
      Context context;
      try {
        context = Context.decode(work.call().context());
      } catch (Failure unreadable) {
        return failedFuture(unreadable);
      }
      if (context.payload() == Context.Payload.ROW_CHANGES) {
        return applyRowChanges(position, work, context.data());
      }
      OpenTransaction open =
          work.opens() ? begin(new Ticket(attempt.number, position)) : transaction;
      if (open == null) {
        return failedFuture(
            Failure.failed("request " + position + " came without the start of its transaction"));
      }
      open.position = position;
      if (work.check() == Request.Check.INTERRUPTED) {
        open.abort();
        return completedFuture(ended(work, work.expected()));
      }
      if (writeLost != null && work.kind() != Request.Kind.ROLLBACK) {
        return skipIfSaved(position, work, writeLost);
      }
      return switch (work.kind()) {
        case READ, WRITE, AUXILIARY -> {
          CompletableFuture<Outcome> outcome = statement(open, work, context);
          yield Futures.succeeded(outcome)
              ? outcome
              : outcome.exceptionallyCompose(error -> skipIfSaved(position, work, error));
        }
        case ROLLBACK -> completedFuture(ended(work, Outcomes.done(0)));
        case COMMIT -> {
          if (open.aborted()) {
            yield completedFuture(ended(work, Outcomes.of(Outcomes.aborted(), 0)));
          }
          if (!open.hasWrites()) {
            yield completedFuture(ended(work, Outcomes.done(0)));
          }
          WriteSet writes = open.writeSet();
          yield wroteMore || Witness.differs(context.witness(), Witness.of(writes))
              ? completedFuture(ended(work, Outcomes.of(Witness.otherRows(), 0)))
              : commit(open, writes, position, work);
        }
      };
    }

    @Override
    public void close() {
      endTransaction();
      attempt.sessions.remove(this);
    }

    private CompletableFuture<Outcome> statement(
        OpenTransaction open, Step.Work work, Context context) {
      long began = env.nanoTime();
      long waited = open.waitedNanos();
      Call call = work.call();
      var digest = new Digest();
      inputs.use(context);
      var reads = new ArrayList<Touch>();
      CompletableFuture<StatementResult> running =
          context.payload() == Context.Payload.COPY
              ? open.copyPiece(
                  call.statement(),
                  context.data(),
                  work.kind() != Request.Kind.AUXILIARY,
                  inputs,
                  reads)
              : open.execute(call.statement(), call.arguments(), inputs, digest, reads);
      CompletableFuture<StatementResult> slowed =
          slowdown.apply(began, running, open::snapshot, reads);
      return Futures.succeeded(slowed)
          ? completedFuture(judge(open, work, context, digest, began, waited, slowed.join(), null))
          : slowed.handle(
              (result, error) -> judge(open, work, context, digest, began, waited, result, error));
    }

    /** The outcome of a statement that has ended. It throws if the error is no result. */
    private Outcome judge(
        OpenTransaction open,
        Step.Work work,
        Context context,
        Digest digest,
        long began,
        long waited,
        StatementResult result,
        @Nullable Throwable error) {
      long micros = microsSince(began + Math.max(0, open.waitedNanos() - waited));
      boolean strayed = Witness.differs(context.witness(), digest.witness());
      if (error == null && work.kind() == Request.Kind.READ && strayed) {
        return ended(work, Witness.strayedRead(digest.outcome(result, micros), digest.witness()));
      } else if (error == null && !strayed) {
        wroteMore |=
            work.kind() == Request.Kind.WRITE && result.rowCount() > work.expected().rowCount();
        return ended(work, digest.outcome(result, micros, work.expected()));
      }
      SqlError failure = error == null ? Witness.otherRows() : Outcomes.asResult(error);
      if (failure == null) {
        Throwable cause = Failure.unwrap(Objects.requireNonNull(error));
        throw cause instanceof SqlError noResult
            ? Outcomes.asFailure(noResult)
            : new CompletionException(cause);
      }
      open.abort();
      // Whether a key outside the stamp is taken depends on timing.
      boolean racy = strayed && failure.sqlState.equals(SqlError.UNIQUE_VIOLATION);
      return ended(work, Outcomes.of(racy ? Witness.otherRows() : failure, micros));
    }

    /**
     * A transaction that production left idle may have lost its snapshot. It then got no further in
     * production either, so its requests with saved results need not be repeated.
     */
    private CompletableFuture<Outcome> skipIfSaved(long position, Step.Work work, Throwable error) {
      if (!isPastRepeating(position, error)) {
        return failedFuture(error);
      }
      if (work.kind() != Request.Kind.READ) {
        writeLost = error;
      }
      return completedFuture(ended(work, work.expected()));
    }

    private boolean isPastRepeating(long position, Throwable error) {
      return SnapshotTooOld.is(error) && attempt.admission.isSaved(position);
    }

    /**
     * The snapshot is taken with the last piece, which alone is ordered against other commits.
     * Nothing is read under it, so only the commit needs a ticket.
     */
    private CompletableFuture<Outcome> applyRowChanges(
        long position, Step.Work work, byte[] piece) {
      ByteWriter pieces = work.opens() || rowChanges == null ? new ByteWriter(0) : rowChanges;
      pieces.raw(piece);
      rowChanges = work.closes() ? null : pieces;
      if (!work.closes()) {
        return completedFuture(Outcomes.done(0));
      }
      WriteSet changes = new ByteReader(pieces.array(), 0, pieces.size()).value(KvCodecs.WRITES);
      return commitRows(changes, position, work);
    }

    private CompletableFuture<Outcome> commitRows(WriteSet rows, long position, Step.Work work) {
      return commit(begin(null), rows, position, work)
          .exceptionallyCompose(error -> skipIfSaved(position, work, error));
    }

    private CompletableFuture<Outcome> commit(
        OpenTransaction open, WriteSet writes, long position, Step.Work work) {
      long began = env.nanoTime();
      // The plan orders only the writes that production committed. Any others would race.
      boolean trial = work.expected().failed();
      if (attempt.kept != null && !trial) {
        // If it loses, the run is not consistent, and nothing that it has kept is used.
        attempt.kept.add(
            position,
            RowHashes.ofCommit(writes),
            writes,
            KvCodecs.WRITES,
            writes.rows(),
            writes.bytes(0));
      }
      return open.begun()
          .thenCompose(
              snapshot ->
                  storage.commit(snapshot, writes, new Ticket(attempt.number, position, trial)))
          .thenCompose(result -> outcome(result, microsSince(began), position, work));
    }

    private CompletableFuture<Outcome> outcome(
        CommitResult result, long micros, long position, Step.Work work) {
      if (toReadBack == null || !result.committed()) {
        return completedFuture(ended(work, Outcomes.of(result, micros)));
      }
      return ReadBack.check(storage, result.timestamp(), toReadBack)
          .thenApply(
              error ->
                  ended(
                      work, error.map(it -> Outcomes.of(it, micros)).orElse(Outcomes.done(micros))))
          .exceptionallyCompose(error -> skipIfSaved(position, work, error));
    }

    private OpenTransaction begin(@Nullable Ticket snapshotTicket) {
      endTransaction();
      wroteMore = false;
      writeLost = null;
      transaction = new OpenTransaction(storage::release, engine, () -> snapshot(snapshotTicket));
      return transaction;
    }

    private CompletableFuture<StoreSnapshot> snapshot(@Nullable Ticket ticket) {
      Runnable tell = onSnapshot;
      CompletableFuture<StoreSnapshot> taking =
          ticket == null ? storage.snapshot() : storage.snapshot(ticket);
      return taking.thenApply(
          taken -> {
            if (tell != null) {
              tell.run();
            }
            return taken.checkedIn(checks);
          });
    }

    private Outcome ended(Step.Work work, Outcome outcome) {
      if (work.closes()) {
        endTransaction();
      } else if (work.expected().failed() && transaction != null) {
        // Production ran none of the statements that follow, so no stamp orders their rows.
        transaction.abort();
      }
      return outcome;
    }

    private void endTransaction() {
      if (transaction != null) {
        transaction.end();
        transaction = null;
      }
    }
  }
}
