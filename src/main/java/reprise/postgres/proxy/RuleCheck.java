package reprise.postgres.proxy;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import reprise.pgwire.Frame;

/**
 * Asks whether a rule that returns rows has been made past the gateways, since the server sends
 * those rows only to a Query. It goes behind a restated write's Bind, whose locks keep the rules of
 * its tables as they are.
 */
final class RuleCheck {
  private final Tap tap;
  private boolean found;

  RuleCheck(Tap tap) {
    this.tap = tap;
  }

  /** Whether every user may read the catalogs that it needs. */
  boolean isPossible() {
    return tap.recording.hazards.planned() != 0;
  }

  /** If so, the session's simple writes go as they are. Ask once all is answered. */
  boolean foundNewRule() {
    return found;
  }

  void ask(Consumer<Frame> failed, Consumer<Probes.Timing> timed) {
    BiConsumer<Probes.Timing, Boolean> answered =
        (timing, any) -> {
          timed.accept(timing);
          if (any) {
            compareNames(failed);
          }
        };
    CatalogReads.send(tap, failed, () -> tap.probes.anyRuleAnswers(failed, answered));
  }

  private void compareNames(Consumer<Frame> failed) {
    Consumer<List<String>> answered =
        names -> {
          found = !tap.recording.hazards.answering().containsAll(names);
          if (found) {
            tap.recording.gap("a rule that returns rows, or a way to reach one, was made");
          }
        };
    CatalogReads.send(tap, failed, () -> tap.probes.answering(failed, answered));
    tap.pipe.flush();
  }
}
