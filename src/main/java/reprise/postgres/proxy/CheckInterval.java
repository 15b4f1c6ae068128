package reprise.postgres.proxy;

import java.time.Duration;
import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.postgres.text.Durations;

/**
 * How often the server checks that a session's client is still there. The server cannot see that
 * while the gateway has more of the client's work to send, so the gateway stands in for it.
 */
final class CheckInterval {
  private Duration value = Duration.ZERO;
  private boolean asked;
  private boolean named;

  /** Zero if the server never checks. */
  Duration value() {
    return value;
  }

  /** Takes the text of a client's statement. */
  void note(String text) {
    named |= text.contains("_check_interval") || text.contains("_CHECK_INTERVAL");
    used();
  }

  /** A client that has named the setting may change it with any request. */
  void used() {
    asked &= !named;
  }

  boolean isDue() {
    return !asked;
  }

  void ask(Probes probes, Consumer<Frame> failed) {
    asked = true;
    probes.checkInterval(failed, shown -> value = Duration.ofMillis(Durations.millis(shown)));
  }
}
