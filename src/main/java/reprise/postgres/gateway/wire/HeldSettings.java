package reprise.postgres.gateway.wire;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Wire;

/**
 * The settings that change during a split query. The server reports only what differs at a query's
 * end, and some drivers hang up on a value that a {@code SET LOCAL} had for a moment.
 */
public final class HeldSettings {
  private final ReportedSettings reported;
  private final Map<String, String> known = new HashMap<>();
  private final Map<String, Frame> held = new LinkedHashMap<>();

  public HeldSettings(ReportedSettings reported) {
    this.reported = reported;
  }

  /**
   * Takes a message that {@link ReportedSettings} has just observed. Returns whether it is held.
   * PostgreSQL 13 reports each change at once.
   */
  public boolean holds(Frame frame) {
    if (!reported.isAtLeast(14) || !(Backend.parse(frame) instanceof Backend.ParameterStatus now)) {
      return false;
    }
    if (known.computeIfAbsent(now.name(), _ -> reported.replaced()).equals(now.value())) {
      held.remove(now.name());
    } else {
      held.put(now.name(), frame.copy());
    }
    return true;
  }

  public void release(Wire client) {
    if (!known.isEmpty()) {
      held.values().forEach(client::forward);
      held.clear();
      known.clear();
    }
  }
}
