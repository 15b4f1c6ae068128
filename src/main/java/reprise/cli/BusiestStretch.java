package reprise.cli;

import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;
import reprise.capture.Captures;
import reprise.capture.Manifest;
import reprise.cli.ClusterCommand.Context;
import reprise.model.Failure;
import reprise.plan.input.CaptureClock;
import reprise.plan.input.CaptureClock.Period;
import reprise.plan.input.RequestLookup;
import reprise.replay.coordinator.Replays;
import reprise.vault.Vaults;

/** The part of a capture that a command replays again and again, for its timings. */
record BusiestStretch(Manifest capture, Period period, Period all) {
  static CompletableFuture<BusiestStretch> of(Context context, String name, int seconds) {
    if (seconds < 1) {
      throw Failure.badInput("--seconds takes a number from 1 up");
    }
    var captures = new Captures(context.env(), Vaults.connect(context.env(), context.cluster()));
    return captures
        .requireComplete(name)
        .thenCompose(
            capture -> {
              Replays.checkReplayable(capture, context.cluster());
              if (capture.requests() == 0) {
                throw Failure.refused(name + " has no request to replay");
              }
              return RequestLookup.of(context.env(), captures, capture)
                  .thenCompose(CaptureClock::of)
                  .thenApply(it -> new BusiestStretch(capture, it.busiest(seconds), it.whole()));
            });
  }

  /** If so, it needs no cut. */
  boolean isWhole() {
    return period.equals(all);
  }

  BusiestStretch wholeInstead(String fault) {
    LoggerFactory.getLogger(BusiestStretch.class)
        .warn("trying the whole capture, since its busiest stretch {}", fault);
    return new BusiestStretch(capture, all, all);
  }

  void narrow(ReplayOptions options) {
    if (!isWhole()) {
      options.from = period.from();
      options.until = period.until();
    }
  }
}
