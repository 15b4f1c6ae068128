package reprise.postgres.order.stamp;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.raw.SessionState;
import reprise.postgres.state.describe.Usage;

/** Connections are objects too, so a replay never has more of them open than production had. */
public final class Connections {
  private static final long CONNECT_AHEAD_MICROS = 100_000;

  private final String ownUser;

  /** Which of the replay's connections each session has. */
  private final Map<CapturedSession, Integer> taken = new LinkedHashMap<>();

  private final ArrayDeque<Integer> free = new ArrayDeque<>();
  private final Set<String> users = new TreeSet<>();
  private Usage usage = Usage.NONE;

  public Connections(Catalog catalog) {
    ownUser = catalog.user();
  }

  /** The most that have been open at once. */
  public int most() {
    return taken.size() + free.size();
  }

  public List<String> users() {
    return List.copyOf(users);
  }

  /** That of all sessions so far. No assembly may run meanwhile. */
  public Usage usage() {
    return taken.keySet().stream()
        .map(it -> it.totals.meter.usage(it.state))
        .reduce(usage, Usage::and);
  }

  boolean has(CapturedSession client) {
    return taken.containsKey(client);
  }

  boolean hasFree() {
    return !free.isEmpty();
  }

  List<CapturedSession> all() {
    return List.copyOf(taken.keySet());
  }

  PendingStep connect(CapturedSession client, long time) {
    SessionState state = client.state;
    if (!state.user().isEmpty()) {
      users.add(state.user());
    }
    int number = free.isEmpty() ? taken.size() : free.removeFirst();
    taken.put(client, number);
    var settings = new LinkedHashMap<>(state.settings());
    settings.remove("session_authorization", ownUser);
    PendingStep step = step(client, number, time - CONNECT_AHEAD_MICROS, Directions.Action.CONNECT);
    step.arguments = List.of(SessionState.CODEC.encode(state.forReplay(settings)));
    return step;
  }

  PendingStep disconnect(CapturedSession client, long time) {
    int number = Objects.requireNonNull(taken.remove(client));
    usage = usage.and(client.totals.meter.usage(client.state));
    free.addLast(number);
    return step(client, number, time, Directions.Action.DISCONNECT);
  }

  private static PendingStep step(
      CapturedSession client, int number, long time, Directions.Action how) {
    var step = new PendingStep(client, null, time, new Directions(how));
    step.statement = Statement.plain(how.name().toLowerCase(Locale.ROOT));
    return step.touch(List.of(Touch.row(Touch.Mode.WRITE, "#connections", number)));
  }
}
