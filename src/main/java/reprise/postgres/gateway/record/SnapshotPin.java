package reprise.postgres.gateway.record;

import java.util.function.Consumer;
import java.util.function.LongConsumer;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;

/**
 * Finds the snapshot of a READ COMMITTED query, which takes it somewhere inside Bind. If the probes
 * on both sides of the Bind agree, that is the snapshot. If not, the query is bound again.
 *
 * <p>Its Execute waits for that answer. Any name in a query may come to stand for code with an
 * effect, so none may run twice.
 */
final class SnapshotPin {
  private static final int MAX_BINDS = 20;
  private static final int LEAST_BINDS = 3;
  private static final long MAX_BINDING_MICROS = 20_000;

  /** Asking after a Bind's plan adds little to one that has taken this long. */
  private static final long SLOW_BIND_MICROS = 1_000;

  final ProbedExecution execution;

  /** What its latest Bind took on the way to the server and back. */
  long tripMicros;

  private final SessionRecorder recorder;
  private final Exchange exchange;
  private final OutgoingMessage again;
  private final String portal;
  private long planned;

  /** How many transactions had ended before its first Bind, or 0. */
  private long first;

  private int binds;
  private long bindingMicros;
  private long sentNanos;

  SnapshotPin(
      SessionRecorder recorder,
      ProbedExecution execution,
      Exchange exchange,
      OutgoingMessage bind,
      String portal) {
    this.recorder = recorder;
    this.execution = execution;
    this.exchange = exchange;
    this.portal = portal;

    again =
        new OutgoingMessage(
            bind.frame().copy(), OutgoingMessage.Audience.PROXY_MUTED, bind.offset(), bind.last());
  }

  void start(OutgoingMessage bind) {
    planned = recorder.recording.planned;
    recorder.binding = this;
    bind(bind);
  }

  private void bind(OutgoingMessage piece) {
    sentNanos = recorder.recording.env.nanoTime();
    execution.probeBefore(piece);
    recorder.pipe.send(piece.frame(), execution.relay(piece, _ -> {}));
    execution.probe(piece, this::judge);
    recorder.pipe.flush();
  }

  private void judge(Probes.Reading reading) {
    Snapshot before = exchange.before;
    Snapshot bound = reading.snapshot();
    boolean pinned = before == null || before.finished() == bound.finished();
    long micros = before == null ? 0 : bound.clock() - before.clock();
    bindingMicros += micros;
    if (before != null) {
      tripMicros = (recorder.recording.env.nanoTime() - sentNanos) / 1000 - micros;
      recorder.recording.furtherTripTook(tripMicros);
      first = first == 0 ? before.finished() : first;
      exchange.endedWhileBinding = (int) (before.finished() - first);
    }
    exchange.set(Exchange.Flag.PINNED, pinned);
    exchange.bound = pinned ? null : bound;
    boolean stands =
        pinned
            || ++binds >= MAX_BINDS
            || (binds >= LEAST_BINDS && bindingMicros > MAX_BINDING_MICROS);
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
    var close =
        new OutgoingMessage(new Frontend.Close(true, portal), OutgoingMessage.Audience.PROXY);
    recorder.pipe.send(close.frame(), execution.relay(close, _ -> {}));
    bind(again);
  }
}
