package reprise.postgres.gateway.probe;

import java.time.Duration;
import java.util.function.Consumer;
import reprise.pgwire.Frame;
import reprise.postgres.sql.text.Durations;

/**
 * How often the server checks that a session's client is still there. The server cannot see that
 * while the gateway has more of the client's work to send, so the gateway stands in for it.
 */
public final class CheckInterval {
  private Duration value = Duration.ZERO;
  private boolean asked;
  private boolean named;

  /** Zero if the server never checks. */
  public Duration value() {
    return value;
  }

  /** Takes the text of a client's statement. */
  public void note(String text) {
    named |= text.contains("_check_interval") || text.contains("_CHECK_INTERVAL");
    used();
  }

  /** A client that has named the setting may change it with any request. */
  public void used() {
    asked &= !named;
  }

  public boolean isDue() {
    return !asked;
  }

  public void ask(Probes probes, Consumer<Frame> failed) {
    asked = true;
    probes.checkInterval(failed, shown -> value = Duration.ofMillis(Durations.millis(shown)));
  }
}
