package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.objects.CurrentValues;
import reprise.postgres.objects.SearchPath;
import reprise.postgres.objects.SessionRoutines;
import reprise.postgres.objects.Sightings;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.text.AccessMode;
import reprise.postgres.text.PreparedTexts;
import reprise.postgres.text.ZoneChanges;

/** A captured session, while its records are being put in order. */
final class Client {
  private static final String PATH = "search_path";

  final long id;
  final SessionState state;
  final Timeline.Line line = new Timeline.Line();

  final UsageMeter meter = new UsageMeter();
  final PreparedTexts prepared;
  final Origins origins;
  final ZoneChanges zones;
  final SearchPath searchPath;
  final Sightings sightings = new Sightings();
  final SessionRoutines routines = new SessionRoutines();
  final CurrentValues currentValues = new CurrentValues();

  /** The records of the transaction that has not ended yet. */
  final List<Exchange> pending = new ArrayList<>();

  /** Its places in the order, from the first that is not decided. */
  final ArrayDeque<Output.Place> places = new ArrayDeque<>(2);

  final ClockLag lag = new ClockLag();

  /** The texts of its prepared statements that may have {@link StalePlans}. */
  final Set<String> stalePlans = new HashSet<>();

  /** False while it has had only transactions that the {@link Prelude} drops. */
  boolean arrived;

  boolean advisoryLocks;
  final LockCalls lockCalls = new LockCalls();

  /** That of its latest whole transaction. */
  long lastEnd;

  /** Whether a replay may have left it other advisory locks. */
  boolean locksInDoubt;

  /** What AND CHAIN has handed on to its next transaction. */
  AccessMode chainedMode = AccessMode.DEFAULT;

  /** Whether a replay may have given one of its settings another value. */
  boolean settingsInDoubt;

  /** The custom settings that it has set in the capture, if it has {@link EarlierSettings}. */
  final Set<String> ownSettings = new HashSet<>(0);

  final UnknownDefaults unknownDefaults = new UnknownDefaults();

  /** All of its transactions' {@link Transaction#causes}. */
  long causes;

  /** The shortest values that its statements have set, in milliseconds. */
  final Map<LockTimeouts.Setting, Long> shortestTimeouts =
      new EnumMap<>(LockTimeouts.Setting.class);

  /** Which of the replay's connections it has, once it has connected. */
  int connection;

  Client(long id, SessionState state) {
    this.id = id;
    this.state = state;
    // Only a session that was open at the start has settings.
    zones = new ZoneChanges(!state.settings().isEmpty(), state.changedZone());
    prepared = new PreparedTexts(state.prepared());
    searchPath =
        new SearchPath(
            state.hidden()
                ? ""
                : state.settings().getOrDefault(PATH, state.startup().getOrDefault(PATH, "")));
    origins = new Origins(prepared);
  }
}
