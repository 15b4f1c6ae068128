package reprise.postgres.proxy;

import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How often the server checks that a session's client is still there. The server cannot see that
 * while the gateway has more of the client's work to send, so the gateway stands in for it.
 */
final class CheckInterval {
  private static final Pattern SHOWN = Pattern.compile("(\\d+)([a-z]+)");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1000L, "min", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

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

  /** Asks, unless it is known. Returns whether it did, and then a Sync must follow. */
  boolean ask(Probes probes) {
    if (asked) {
      return false;
    }
    asked = true;
    probes.checkInterval(
        shown -> {
          Matcher parts = SHOWN.matcher(shown);
          value =
              Duration.ofMillis(
                  parts.matches()
                      ? Long.parseLong(parts.group(1)) * MILLIS.getOrDefault(parts.group(2), 0L)
                      : 0);
        });
    return true;
  }
}
