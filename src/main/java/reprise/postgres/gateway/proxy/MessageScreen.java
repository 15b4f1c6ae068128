package reprise.postgres.gateway.proxy;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;
import reprise.postgres.gateway.probe.CheckInterval;
import reprise.postgres.gateway.probe.IdleQueries;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.record.SessionRecorder;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Futures;

/**
 * Looks at each of a client's messages before its recorder takes it, and finds out whether it can
 * be recorded. The message waits meanwhile.
 */
final class MessageScreen {
  private final SessionRecorder recorder;
  private final Worker worker;
  private final IdleQueries idleQueries;
  private final CheckInterval checkInterval;
  private final Runnable advance;
  private final LargeTexts largeTexts;
  private Map<String, StatementShapes.Shape> held = Map.of();
  private CompletableFuture<?> pending = Futures.done();

  /** These are about the client's next message. */
  private @Nullable Sql text;

  private @Nullable Preview preview;
  private @Nullable String obstacle;
  private boolean begun;
  private boolean asked;

  MessageScreen(
      SessionRecorder recorder,
      Worker worker,
      IdleQueries idleQueries,
      CheckInterval checkInterval,
      Runnable advance) {
    this.idleQueries = idleQueries;
    this.checkInterval = checkInterval;
    this.recorder = recorder;
    this.worker = worker;
    this.advance = advance;
    largeTexts = new LargeTexts(worker.commons.budget());
  }

  /** Whether all is known of the next message. If not, the session is advanced once it is. */
  boolean isDone(Frame next) {
    if (!begun && next.missingBytes() > 0) {
      obstacle =
          next.length() + next.missingBytes() - 1 > Wire.MAX_MESSAGE_BYTES
              ? "a client sent a message of over 64 MiB, which cannot be recorded"
              : "clients' large messages did not fit in the gateway's heap: raise its"
                  + " heap_mib";
    } else if (!begun) {
      text = text == null ? textOf(next, recorder) : text;
      if (text != null && !begin(text, next.type() == 'Q')) {
        recorder.foresee(new SessionRecorder.Next(next.type(), false));
        return false;
      }
    }
    begun = true;
    if (!pending.isDone()) {
      return false;
    }
    if (recorder.isUndecided()) {
      StatementShapes.Shape shape = obstacle == null ? recorder.batch.shapeOf(next) : null;
      recorder.foresee(
          new SessionRecorder.Next(next.type(), shape != null && shape.verb().isProbed()));
    }
    return obstacle() != null || !asksFirst(next);
  }

  /** Why the session cannot be recorded from its next message on, if so. */
  @Nullable Loss obstacle() {
    String cause = obstacle != null ? obstacle : recorder.obstacle;
    return cause != null ? Loss.unrecordable(cause) : worker.commons.veto().inForce();
  }

  /** Set if the next message is a Query that can be read. */
  @Nullable SimpleQuery query() {
    return preview == null ? null : preview.query;
  }

  /** The recorder has taken the message. */
  void taken() {
    text = null;
    preview = null;
    begun = false;
    asked = false;
  }

  /** Call it when the recorder has nothing under way. */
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
    if (asked || next.type() == 'X' || !recorder.pipe.isIdle() || !recorder.isQuiet()) {
      return false;
    }
    asked = true;
    boolean interval = recorder.reported.isAtLeast(14) && checkInterval.isDue();
    boolean procedures = recorder.reported.isAtLeast(18) && reliesOnProcedures(next);
    if (interval || procedures) {
      idleQueries.ask(
          failed -> {
            if (interval) {
              checkInterval.ask(recorder.probes, failed);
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
    StatementShapes.Shape shape =
        query == null
            ? recorder.batch.shapeOf(next)
            : query.isSingle() ? recorder.recording.shapes.of(query.readAhead(0)) : null;
    return shape != null && shape.reliesOnProcedures();
  }

  /** A probe ahead of a call would fail its COMMIT, and a procedure may have gained one. */
  private void checkProcedures(Consumer<Frame> failed) {
    StatementShapes shapes = recorder.recording.shapes;
    long atStart = recorder.recording.hazards.committing();
    if (atStart == 0) {
      shapes.distrustProcedures();
      return;
    }
    recorder.probes.committing(
        failed,
        now -> {
          if (now != atStart) {
            shapes.distrustProcedures();
          }
        });
  }

  private boolean begin(Sql sql, boolean simple) {
    boolean large =
        ParseCost.isLarge(sql.text()) && (simple || !recorder.recording.shapes.knows(sql.text()));
    if ((simple || large) && !recorder.isReadyFor('Q')) {
      // What is still unanswered may change the settings that it is read by.
      return false;
    }
    if (large) {
      release();
      await(
          worker
              .env
              .offload(() -> largeTexts.read(sql.text(), () -> read(sql, simple)))
              .thenCompose(this::hold)
              .exceptionally(this::giveUp));
    } else {
      await(announce(new Preview(sql, simple, recorder.recording, recorder.reported)));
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
    var read = new Preview(sql, simple, recorder.recording, recorder.reported);
    read.readLargeStatements(sql, recorder.recording.shapes);
    return read;
  }

  private CompletableFuture<Done> hold(Preview read) {
    held = read.shapes;
    held.forEach(recorder.recording.shapes::hold);
    return announce(read);
  }

  private Done giveUp(Throwable error) {
    obstacle = Failure.describe(error);
    return Done.DONE;
  }

  private CompletableFuture<Done> announce(Preview read) {
    preview = read;
    return read.announce(worker, recorder.recording);
  }

  private void release() {
    if (largeTexts.isCharged()) {
      held.forEach(recorder.recording.shapes::release);
      held = Map.of();
      largeTexts.release();
    }
  }

  /** That of a Query or a Parse, or of a statement to bind or describe that has not been read. */
  static @Nullable Sql textOf(Frame frame, @Nullable SessionRecorder recorder) {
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
      if (recorder == null) {
        return null;
      }
      ParsedStatement bound = recorder.statement(Fields.name(in));
      return bound == null || recorder.recording.shapes.knows(bound.shapeKey()) ? null : bound.sql;
    } catch (Failure malformed) {
      return null;
    }
  }
}
