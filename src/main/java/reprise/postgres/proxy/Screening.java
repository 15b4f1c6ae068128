package reprise.postgres.proxy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.text.Sql;
import reprise.runtime.Futures;

/**
 * Looks at each of a client's messages before its tap takes it, and finds out whether it can be
 * recorded. The message waits meanwhile.
 */
final class Screening {
  private static final String TOO_LARGE =
      "a client's statement was too large to record in the gateway's heap";

  private final Tap tap;
  private final Worker worker;
  private final Questions questions;
  private final CheckInterval checkInterval;
  private final Runnable advance;
  private final AtomicLong charged = new AtomicLong();
  private Map<String, Shapes.Shape> held = Map.of();
  private CompletableFuture<?> pending = Futures.done();

  /** These are about the client's next message. */
  private @Nullable Sql text;

  private @Nullable Preview preview;
  private @Nullable String obstacle;
  private boolean begun;
  private boolean asked;

  Screening(
      Tap tap, Worker worker, Questions questions, CheckInterval checkInterval, Runnable advance) {
    this.questions = questions;
    this.checkInterval = checkInterval;
    this.tap = tap;
    this.worker = worker;
    this.advance = advance;
  }

  /** Whether all is known of the next message. If not, the session is advanced once it is. */
  boolean isDone(Frame next) {
    if (!begun && next.missingBytes() > 0) {
      obstacle = "a client sent a message of over 64 MiB, which cannot be recorded";
    } else if (!begun) {
      text = text == null ? textOf(next) : text;
      if (text != null && !begin(text, next.type() == 'Q')) {
        tap.foresee(false);
        return false;
      }
    }
    begun = true;
    if (!pending.isDone()) {
      return false;
    }
    if (tap.isUndecided()) {
      // A Sync or another statement's snapshot hides a probe's.
      Shapes.Shape shape = obstacle == null ? tap.batch.shapeOf(next) : null;
      tap.foresee(next.type() == 'S' || (shape != null && shape.verb().isProbed()));
    }
    return obstacle() != null || !asksFirst(next);
  }

  /** Why the session cannot be recorded from its next message on, if so. */
  @Nullable String obstacle() {
    return obstacle != null ? obstacle : worker.commons.veto().cause();
  }

  /** Set if the next message is a Query that can be read. */
  @Nullable SimpleQuery query() {
    return preview == null ? null : preview.query;
  }

  /** The tap has taken the message. */
  void taken() {
    text = null;
    preview = null;
    begun = false;
    asked = false;
  }

  /** Call it when the tap has nothing under way. */
  void rest() {
    if (!begun) {
      release();
    }
  }

  void close() {
    pending.whenComplete((_, _) -> release());
  }

  /** Returns whether the server is asked something ahead of the session's next transaction. */
  private boolean asksFirst(Frame next) {
    if (asked || next.type() == 'X' || !tap.pipe.isIdle() || !tap.isQuiet()) {
      return false;
    }
    asked = true;
    boolean interval = tap.reported.isAtLeast(14) && checkInterval.isDue();
    boolean procedures = tap.reported.isAtLeast(18) && reliesOnProcedures(next);
    if (interval || procedures) {
      questions.ask(
          failed -> {
            if (interval) {
              checkInterval.ask(tap.probes, failed);
            }
            if (procedures) {
              checkProcedures(failed);
            }
          });
    }
    return interval || procedures;
  }

  private boolean reliesOnProcedures(Frame next) {
    SimpleQuery query = query();
    Shapes.Shape shape =
        query == null
            ? tap.batch.shapeOf(next)
            : query.isSingle() ? tap.recording.shapes.of(query.readAhead(0)) : null;
    return shape != null && shape.reliesOnProcedures();
  }

  /** A probe ahead of a call would fail its COMMIT, and a procedure may have gained one. */
  private void checkProcedures(Consumer<Frame> failed) {
    Shapes shapes = tap.recording.shapes;
    long atStart = tap.recording.hazards.committing();
    if (atStart == 0) {
      shapes.distrustProcedures();
      return;
    }
    tap.probes.committing(
        failed,
        now -> {
          if (now != atStart) {
            shapes.distrustProcedures();
          }
        });
  }

  private boolean begin(Sql sql, boolean simple) {
    boolean large =
        Weight.isLarge(sql.text()) && (simple || !tap.recording.shapes.knows(sql.text()));
    if ((simple || large) && !tap.isReadyFor('Q')) {
      // What is still unanswered may change the settings that it is read by.
      return false;
    }
    if (large) {
      release();
      await(
          worker
              .env
              .offload(() -> read(sql, simple))
              .thenCompose(this::hold)
              .exceptionally(this::giveUp));
    } else {
      await(announce(new Preview(sql, simple, tap.recording, tap.reported)));
    }
    return true;
  }

  private void await(CompletableFuture<Done> work) {
    pending = work;
    if (!work.isDone()) {
      Futures.detach(worker.env, work.thenRunAsync(advance, worker.env));
    }
  }

  private Preview read(Sql sql, boolean simple) {
    charge((long) Weight.BYTES_PER_CHAR * sql.text().length());
    var weight = new Weight(sql.text());
    if (weight.isTooDeep()) {
      throw Failure.refused("a client's statement had code nested too deeply to record");
    }
    charge(weight.bytes());
    try {
      var read = new Preview(sql, simple, tap.recording, tap.reported);
      read.readLargeStatements(sql, tap.recording.shapes);
      return read;
    } catch (StackOverflowError _) {
      throw Failure.refused("a client's statement was nested too deeply to record");
    }
  }

  private void charge(long bytes) {
    if (!worker.commons.budget().take(bytes)) {
      throw Failure.refused(TOO_LARGE);
    }
    charged.addAndGet(bytes);
  }

  private CompletableFuture<Done> hold(Preview read) {
    held = read.shapes;
    held.forEach(tap.recording.shapes::hold);
    return announce(read);
  }

  private Done giveUp(Throwable error) {
    obstacle = Failure.describe(error);
    return Done.DONE;
  }

  /** The other gateways learn of a change that concerns them before the server does. */
  private CompletableFuture<Done> announce(Preview read) {
    preview = read;
    if (read.veto != null) {
      return worker.commons.veto().announce(read.veto).thenApplyAsync(done -> done, worker.env);
    }
    CompletableFuture<Done> known =
        read.deallocates ? worker.commons.deallocation().announce() : Futures.done();
    if (!read.newCode.isEmpty()) {
      known = tap.recording.exposures.announce(read.newCode).thenCombine(known, (done, _) -> done);
    }
    if (!read.newPasswords.isEmpty()) {
      known =
          tap.recording
              .exposures
              .announcePasswords(read.newPasswords)
              .thenCombine(known, (done, _) -> done);
    }
    return known.isDone() ? known : known.thenApplyAsync(done -> done, worker.env);
  }

  private void release() {
    if (charged.get() > 0) {
      held.forEach(tap.recording.shapes::release);
      held = Map.of();
      worker.commons.budget().giveBack(charged.getAndSet(0));
    }
  }

  /** That of a Query or a Parse, or of a statement to bind or describe that has not been read. */
  private @Nullable Sql textOf(Frame frame) {
    if ("QPBD".indexOf(frame.type()) < 0) {
      return null;
    }
    try {
      ByteReader in = frame.body();
      if (frame.type() == 'Q') {
        Sql sql = Sql.read(in);
        Fields.end(in);
        return sql;
      }
      if (frame.type() != 'D') {
        Fields.string(in);
      } else if (in.int8() != 'S') {
        return null;
      }
      if (frame.type() == 'P') {
        return Sql.read(in);
      }
      Prepared bound = tap.statement(Fields.string(in));
      return bound == null || tap.recording.shapes.knows(bound.shapeKey()) ? null : bound.sql;
    } catch (Failure malformed) {
      return null;
    }
  }
}
