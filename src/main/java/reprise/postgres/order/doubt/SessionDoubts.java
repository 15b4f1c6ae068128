package reprise.postgres.order.doubt;

import java.util.EnumMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.footprint.CurrentValues;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.ZoneChanges;

/** What a replay may have left otherwise in a session, as far as the order has come. */
public final class SessionDoubts {
  public final CurrentValues currentValues = new CurrentValues();
  public final SureCursors cursors = new SureCursors();
  final ZoneChanges zones;
  final EarlierCursors earlierCursors;
  final UnsureSettings unsureSettings = new UnsureSettings();
  final UnknownDefaults unknownDefaults = new UnknownDefaults();

  /** The texts of its prepared statements that may have {@link StalePlans}. */
  final Set<String> stalePlans = new HashSet<>(0);

  /** The custom settings that it has set in the capture, if it has {@link EarlierSettings}. */
  final Set<String> ownSettings = new HashSet<>(0);

  /** The shortest values that its statements have set, in milliseconds. */
  final Map<LockTimeouts.Setting, Long> shortestTimeouts =
      new EnumMap<>(LockTimeouts.Setting.class);

  /** Whether a replay may have left it other advisory locks. */
  public boolean locksInDoubt;

  /** Whether a replay may have given one of its settings another value. */
  boolean settingsInDoubt;

  /** Whether a call that is not replayed may have made some for it. */
  boolean lacksTemporaryTables;

  /** All of its transactions' {@link TransactionState#causes}. */
  long causes;

  SessionDoubts(SessionState state) {
    // Only a session that was open at the start, or is behind a pooler, has settings.
    zones = new ZoneChanges(!state.settings().isEmpty() && !state.fresh(), state.changedZone());
    earlierCursors = new EarlierCursors(state.cursors());
  }
}
