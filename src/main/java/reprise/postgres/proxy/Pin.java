package reprise.postgres.proxy;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Finds the snapshot of a READ COMMITTED query, which takes it somewhere inside Bind. If the probes
 * on both sides of the Bind agree, that is the snapshot. If not, the query is bound again.
 *
 * <p>Waiting for the probes costs a round trip, so a {@link KeyLookup} runs ahead of them. Their
 * replies come before its row: if they differ, the row is dropped and the query starts over. The
 * second probe also confirms that the table is still plain, or else the row stands.
 */
final class Pin {
  private static final int MAX_BINDS = 20;
  private static final int LEAST_BINDS = 3;
  private static final long MAX_BINDING_MICROS = 20_000;

  /** Asking after a Bind's plan adds little to one that has taken this long. */
  private static final long SLOW_BIND_MICROS = 1_000;

  final Execution execution;
  private final Tap tap;
  private final Exchange exchange;
  private final Piece again;
  private final Piece close;
  private @Nullable String lookedUp;
  private boolean mayRunAhead;
  private boolean ranAhead;
  private boolean missed;
  private long planned;
  private @Nullable Snapshot first;
  private int binds;
  private long bindingMicros;

  Pin(Tap tap, Execution execution, Exchange exchange, Piece bind, String portal) {
    this.tap = tap;
    this.execution = execution;
    this.exchange = exchange;
    again = new Piece(bind.frame().copy(), Piece.Audience.PROXY_MUTED, bind.offset(), bind.last());
    close = new Piece(new Frontend.Close(true, portal), Piece.Audience.PROXY);
  }

  void start(Piece bind) {
    if (execution.shape.keyLookup()
        && tap.diary.syncCommitsNothing()
        // Behind its Sync, the statement's name may be another client's.
        && !tap.recording.hazards.pooled()
        && bind.audience() != again.audience()) {
      lookedUp = tap.recording.plainTables.readBy(execution.tokens());
    }
    mayRunAhead = lookedUp != null;
    planned = tap.recording.planned;
    tap.binding = this;
    bind(bind);
  }

  /** Whether its Describe and Execute need not wait for the probes. */
  boolean mayRunAhead() {
    return mayRunAhead;
  }

  /** Notes that the Execute goes now. Returns whether that is ahead of the probes' replies. */
  boolean executing() {
    ranAhead = tap.binding == this;
    return ranAhead;
  }

  /** Whether it has run with an unknown snapshot, so that its result must be dropped. */
  boolean missed() {
    return missed;
  }

  /** The messages that run it once more. */
  List<Piece> repeat(Piece execute) {
    return List.of(close, again, execute);
  }

  private void bind(Piece piece) {
    execution.probeBefore(piece);
    tap.pipe.send(piece.frame(), execution.relay(piece, _ -> {}));
    execution.probe(piece, mayRunAhead ? lookedUp : null, this::judge);
    if (!mayRunAhead) {
      tap.pipe.flush();
    }
  }

  private void judge(Probes.Reading reading) {
    Snapshot before = exchange.before;
    Snapshot bound = reading.snapshot();
    boolean pinned = before == null || before.finished() == bound.finished();
    long micros = before == null ? 0 : bound.clock() - before.clock();
    bindingMicros += micros;
    if (first == null) {
      first = before;
    } else if (before != null) {
      exchange.endedWhileBinding = (int) (before.finished() - first.finished());
    }
    exchange.set(Exchange.Flag.PINNED, pinned);
    if (mayRunAhead && !reading.plainTable()) {
      tap.recording.plainTables.distrust(execution.tokens());
    }
    mayRunAhead = false;
    if (ranAhead) {
      missed = !pinned && reading.plainTable();
      execution.endsAt(reading);
    }
    if (tap.binding != this) {
      return;
    }
    if (pinned
        || ++binds == MAX_BINDS
        || (binds >= LEAST_BINDS && bindingMicros > MAX_BINDING_MICROS)) {
      tap.binding = null;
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
      tap.binding = null;
      return;
    }
    Consumer<Frame> failed = error -> execution.fail(again, error);
    LongConsumer answered =
        now -> {
          tap.recording.planned = now;
          if (now == planned) {
            bindAgain();
          } else {
            tap.binding = null;
          }
        };
    tap.probes.planned(failed, answered);
    tap.pipe.flush();
  }

  private void bindAgain() {
    execution.limit.sending();
    tap.pipe.send(close.frame(), execution.relay(close, _ -> {}));
    bind(again);
  }
}
