package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.PlainQuery;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Finds the snapshot of a READ COMMITTED query, which takes it somewhere inside Bind. If the probes
 * on both sides of the Bind agree, that is the snapshot. If not, the query is bound again.
 *
 * <p>Waiting for the probes costs a round trip, so a brief {@link PlainQuery} runs ahead of them.
 * Their replies come before its rows: if they differ, the rows are dropped and the query starts
 * over. The second probe also confirms that the tables are still plain, or else the rows stand.
 */
final class SnapshotPin {
  private static final String RESULT_CHANGED = "0A000";
  private static final String NO_PRIVILEGE = "42501";
  private static final int MAX_KEPT_BYTES = 64 << 10;
  private static final int MAX_BINDS = 20;
  private static final int LEAST_BINDS = 3;
  private static final long MAX_BINDING_MICROS = 20_000;

  /** Asking after a Bind's plan adds little to one that has taken this long. */
  private static final long SLOW_BIND_MICROS = 1_000;

  final ProbedExecution execution;
  private final SessionRecorder recorder;
  private final Exchange exchange;
  private final OutgoingMessage again;
  private final String portal;
  private final ParsedStatement statement;
  private final List<OutgoingMessage> describes = new ArrayList<>(1);

  /**
   * The first of the replies that a miss has dropped. An error behind them cannot be taken back.
   */
  private final List<Runnable> dropped = new ArrayList<>(0);

  private long droppedBytes;
  private @Nullable OutgoingMessage execute;
  private @Nullable PlainQuery brief;
  private boolean mayRunAhead;
  private boolean ranAhead;
  private boolean missed;
  private boolean timed;

  /** Whether its first try ends the transaction that holds the locks of its Parse. */
  private boolean losesParseLocks;

  private long planned;

  /** How many transactions had ended before its first Bind, or 0. */
  private long first;

  private int binds;
  private long bindingMicros;

  /** The server's clock ahead of its Execute, or 0. */
  private long began;

  SnapshotPin(
      SessionRecorder recorder,
      ProbedExecution execution,
      Exchange exchange,
      OutgoingMessage bind,
      String portal,
      ParsedStatement statement) {
    this.recorder = recorder;
    this.execution = execution;
    this.exchange = exchange;
    this.portal = portal;
    this.statement = statement;
    again =
        new OutgoingMessage(
            bind.frame().copy(), OutgoingMessage.Audience.PROXY_MUTED, bind.offset(), bind.last());
  }

  void start(OutgoingMessage bind) {
    SnapshotPin earlier = recorder.repeated;
    PlainQuery query = execution.shape.plain();
    recorder.repeated = null;
    if (earlier != null) {
      brief = earlier.brief;
      losesParseLocks = earlier.losesParseLocks;
      first = earlier.first;
      binds = earlier.binds;
      bindingMicros = earlier.bindingMicros;
    } else if (query != null && canStartOver(query)) {
      timed = !query.byKey() && !execution.shape.duration().allowsRun();
      brief = timed ? null : query;
    }
    mayRunAhead = brief != null;
    planned = recorder.recording.planned;
    recorder.binding = this;
    if (mayRunAhead && execution.plansOnce() && recorder.recording.commits.isHigh()) {
      // A commit would most likely land while it is planned, so that goes ahead of the probes.
      first = first == 0 ? recorder.recording.commits.finished() : first;
      recorder.pipe.send(bind.frame(), execution.relay(bind, _ -> {}));
      bindAgain();
    } else {
      bind(bind);
    }
  }

  private boolean canStartOver(PlainQuery query) {
    losesParseLocks =
        !recorder.sessionLog.inBlock && statement.parsedAt == recorder.pipe.readiesAsked();
    return recorder.sessionLog.syncCommitsNothing()
        // Otherwise nothing could tell it of a user's overload.
        && recorder.recording.planned != 0
        // Behind its Sync, the statement's name may be another client's.
        && !recorder.recording.hazards.pooled()
        // It may have to be parsed again, with other columns.
        && (!losesParseLocks || (!statement.named && statement.describedColumns.isEmpty()))
        && recorder.recording.plainNames.cover(query);
  }

  /** Whether its Describe and Execute need not wait for the probes. */
  boolean mayRunAhead() {
    return mayRunAhead;
  }

  void describing(OutgoingMessage piece) {
    if (mayRunAhead) {
      describes.add(piece.copy());
    }
  }

  /** Notes that the Execute goes now. Returns whether that is ahead of the probes' replies. */
  boolean executing(OutgoingMessage piece) {
    ranAhead = recorder.binding == this;
    execute = ranAhead ? piece.copy() : null;
    return ranAhead;
  }

  /** Whether {@link #began} and {@link #ended} should get probes around its Execute. */
  boolean wantsTiming() {
    return timed;
  }

  void began(Probes.Reading reading) {
    began = reading.timing().clock();
  }

  void ended(Probes.Reading reading) {
    if (timed) {
      timed = false;
      execution.shape.duration().timed(reading.timing().clock() - began);
    }
  }

  void succeeded() {
    if (ranAhead) {
      execution.shape.duration().ranAhead(recorder.recording.now() - began);
    }
  }

  /** Whether it has run with an unknown snapshot, so that its result must be dropped. */
  boolean missed() {
    return missed;
  }

  /** Takes the columns or a row of a try that has missed. */
  void drop(OutgoingMessage piece, Frame reply) {
    droppedBytes += reply.length() + reply.missingBytes();
    if (droppedBytes <= MAX_KEPT_BYTES || reply.type() != 'D') {
      Frame kept = reply.copy();
      dropped.add(() -> recorder.show(piece, kept));
    }
  }

  /** It has failed, so there is no other try. */
  void showDropped() {
    dropped.forEach(Runnable::run);
    dropped.clear();
  }

  /** Whether its Bind failed only because a migration came between two tries. */
  boolean isOutdatedBy(Frame error) {
    return losesParseLocks
        && binds > 0
        && statement.parsedAt < recorder.pipe.readiesAsked() - 1
        && ((Backend.Report) Backend.parse(error)).sqlState().equals(RESULT_CHANGED);
  }

  /** Runs it once more. */
  void repeat(boolean fromItsParse) {
    var pieces = new ArrayList<OutgoingMessage>(List.of(close()));
    if (fromItsParse) {
      Frame parse = statement.sql.parse("", statement.parameterTypes);
      pieces.add(new OutgoingMessage(parse, again.audience(), again.offset(), again.last()));
    } else {
      succeeded();
    }
    pieces.add(again);
    pieces.addAll(describes);
    pieces.add(Objects.requireNonNull(execute));
    recorder.repeated = this;
    recorder.repeat(pieces);
  }

  private OutgoingMessage close() {
    return new OutgoingMessage(new Frontend.Close(true, portal), OutgoingMessage.Audience.PROXY);
  }

  private void bind(OutgoingMessage piece) {
    execution.probeBefore(piece);
    recorder.pipe.send(piece.frame(), execution.relay(piece, _ -> {}));
    execution.probe(piece, 0, mayRunAhead ? brief : null, this::judge);
    if (!mayRunAhead) {
      recorder.pipe.flush();
    } else if (recorder.recording.plainNames.claimsCheck(recorder.recording.env.nanoTime())) {
      // Code may be made past this gateway. The answer comes ahead of the rows.
      recorder.probes.overloaded(
          recorder.sessionLog.inBlock,
          error -> {
            if (((Backend.Report) Backend.parse(error)).sqlState().equals(NO_PRIVILEGE)) {
              recorder.recording.plainNames.distrustAll();
            }
            execution.fail(piece, error);
          },
          names -> {
            recorder.recording.plainNames.distrustOverloaded(names);
            missed &= isStillPlain();
          });
    }
  }

  private boolean isStillPlain() {
    return brief != null && recorder.recording.plainNames.cover(brief);
  }

  private void judge(Probes.Reading reading) {
    Snapshot before = exchange.before;
    Snapshot bound = reading.snapshot();
    boolean pinned = before == null || before.finished() == bound.finished();
    long micros = before == null ? 0 : bound.clock() - before.clock();
    bindingMicros += micros;
    if (before != null) {
      first = first == 0 ? before.finished() : first;
      exchange.endedWhileBinding = (int) (before.finished() - first);
    }
    exchange.set(Exchange.Flag.PINNED, pinned);
    if (mayRunAhead && !reading.plainTables()) {
      recorder.recording.plainNames.distrust(execution.tokens());
    }
    mayRunAhead = false;
    boolean stands =
        pinned
            || ++binds >= MAX_BINDS
            || (binds >= LEAST_BINDS && bindingMicros > MAX_BINDING_MICROS);
    if (ranAhead) {
      missed = !stands && reading.plainTables() && isStillPlain();
      began(reading);
      execution.endsAt(reading);
    }
    if (recorder.binding != this) {
      return;
    }
    if (stands) {
      recorder.binding = null;
    } else if (micros > (planned == 0 ? MAX_BINDING_MICROS : SLOW_BIND_MICROS)) {
      bindAgainIfPlanStands();
    } else {
      bindAgain();
    }
  }

  /**
   * A slow Bind may have waited for a lock while it planned. Its plan is from before that wait, and
   * another one would show the heirs and the code from after it. This keeps the client's result as
   * it was. The stop puts in doubt what a shorter wait lets through.
   */
  private void bindAgainIfPlanStands() {
    if (planned == 0) {
      recorder.binding = null;
      return;
    }
    Consumer<Frame> failed = error -> execution.fail(again, error);
    LongConsumer answered =
        now -> {
          recorder.recording.planned = now;
          if (now == planned) {
            bindAgain();
          } else {
            recorder.binding = null;
          }
        };
    recorder.probes.planned(failed, answered);
    recorder.pipe.flush();
  }

  private void bindAgain() {
    execution.limit.sending();
    OutgoingMessage close = close();
    recorder.pipe.send(close.frame(), execution.relay(close, _ -> {}));
    bind(again);
  }
}
