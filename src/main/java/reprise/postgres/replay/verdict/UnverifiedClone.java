package reprise.postgres.replay.verdict;

import java.util.Optional;
import reprise.capture.Uncertainty;
import reprise.postgres.connection.OffLoop;
import reprise.run.Baselines;

/**
 * A clone that may have been edited before its adoption. Only a run on that very clone clears it.
 */
record UnverifiedClone(OffLoop loop, Baselines baselines, String id) {
  void noteClean(String run) {
    loop.call(() -> baselines.runs().note(run, note()));
  }

  Optional<Uncertainty> doubt() {
    return loop.call(() -> baselines.anyWith(note()))
        ? Optional.empty()
        : Optional.of(
            Uncertainty.whole(
                Uncertainty.Cause.INEXACT_RESTORE,
                "the clone may have been edited before it was adopted, which may be why the replay"
                    + " differs. Adopt a new one straight after its recovery, or replay on this one"
                    + " without the change under test"));
  }

  private String note() {
    return "clean-on-clone-" + id;
  }
}
