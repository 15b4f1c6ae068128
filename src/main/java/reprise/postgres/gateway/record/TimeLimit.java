package reprise.postgres.gateway.record;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.PendingCancel;
import reprise.postgres.sql.text.Durations;
import reprise.runtime.Env;

/**
 * Holds one statement to its session's {@code statement_timeout}. The server starts that afresh
 * behind each probe, so the gateway cancels a statement that has used up some of it before one.
 */
final class TimeLimit {
  /** A statement that has used less before its last probe is left to the server's own timer. */
  private static final long SLACK_MICROS = 20_000;

  private final SessionRecorder recorder;
  private final BooleanSupplier underWay;
  private Env.@Nullable Timer timer;

  /** When the server last began to work on it, by the server's clock and by the gateway's. */
  private long resumed;

  private long resumedNanos;
  private long spentMicros;
  private long syncs;
  private boolean fired;

  /** {@code underWay} tells whether the server is working on the statement. */
  TimeLimit(SessionRecorder recorder, BooleanSupplier underWay) {
    this.recorder = recorder;
    this.underWay = underWay;
    restart();
  }

  /**
   * Call it ahead of its Bind and its Execute. The time between a client's messages is left out.
   */
  void sending() {
    if (syncs != recorder.pipe.readiesAsked()) {
      restart();
    } else if (recorder.pipe.isAnswered()) {
      resume();
    }
  }

  /** The server's timer ends with a Sync, and with the last row that an Execute has asked for. */
  void restart() {
    stop();
    syncs = recorder.pipe.readiesAsked();
    spentMicros = 0;
    resume();
  }

  /** Call it behind a probe or the Execute, whose answer the server would keep for later. */
  void listen() {
    if (recorder.mayTimeOut()) {
      recorder.pipe.flush();
    }
  }

  /**
   * Takes a probe's answer. The shorter time counts, since a clock may jump and a gateway stall.
   */
  void note(Probes.Timing timing) {
    long limitMicros = timing.timeout().equals("0") ? 0 : Durations.millis(timing.timeout()) * 1000;
    recorder.noteTimeout(limitMicros > 0);
    long onServer = timing.clock() - Math.max(resumed, recorder.sessionLog.lastEnd());
    long onGateway = (recorder.recording.env.nanoTime() - resumedNanos) / 1000;
    spentMicros += Math.max(0, Math.min(onServer, onGateway));
    resumed = timing.clock();
    stop();
    if (limitMicros > 0 && spentMicros > SLACK_MICROS) {
      cancelIn(Duration.ofNanos(1000 * Math.max(0, limitMicros - spentMicros)));
    }
  }

  void stop() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** The statement's error, with the server's own words if it comes from this. */
  Frame explain(Frame error) {
    return fired
            && ((Backend.Report) Backend.parse(error)).sqlState().equals(PendingCancel.CANCELED)
        ? OutgoingMessage.withField(error, 'M', _ -> "canceling statement due to statement timeout")
        : error;
  }

  private void resume() {
    resumed = recorder.recording.now();
    resumedNanos = recorder.recording.env.nanoTime();
  }

  private void cancelIn(Duration delay) {
    timer =
        recorder.recording.env.schedule(
            delay,
            () -> {
              timer = null;
              if (underWay.getAsBoolean()) {
                fired = true;
                recorder.interrupt.run();
              }
            });
  }
}
