package reprise.postgres.order.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.analysis.actual.ReturnedRows;
import reprise.postgres.analysis.catalog.SessionRoutines;
import reprise.postgres.analysis.footprint.SearchPath;
import reprise.postgres.analysis.generated.CurrentValues;
import reprise.postgres.order.doubt.LockTimeouts;
import reprise.postgres.order.doubt.UnsureSettings;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.ClockLag;
import reprise.postgres.order.session.EarlierCursors;
import reprise.postgres.order.session.LockCalls;
import reprise.postgres.order.session.Origins;
import reprise.postgres.order.session.UnknownDefaults;
import reprise.postgres.order.session.UsageMeter;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.PreparedTexts;
import reprise.postgres.sql.text.ZoneChanges;

/** A captured session, while its records are being put in order. */
public final class CapturedSession {
  private static final String PATH = "search_path";

  public final long id;
  public final SessionState state;
  public final Timeline.Line line = new Timeline.Line();

  public final UsageMeter meter = new UsageMeter();
  public final PreparedTexts prepared;
  public final Origins origins;
  public final ZoneChanges zones;
  public final SearchPath searchPath;
  public final ReturnedRows returnedRows = new ReturnedRows();
  public final SessionRoutines routines = new SessionRoutines();
  public final CurrentValues currentValues = new CurrentValues();

  /** The records of the transaction that has not ended yet. */
  public final List<Exchange> pending = new ArrayList<>();

  /** Its places in the order, from the first that is not decided. */
  public final ArrayDeque<StepOutput.Place> places = new ArrayDeque<>(2);

  public final ClockLag lag = new ClockLag();

  /**
   * The texts of its prepared statements that may have {@link
   * reprise.postgres.order.doubt.StalePlans}.
   */
  public final Set<String> stalePlans = new HashSet<>();

  /**
   * False while it has had only transactions that the {@link
   * reprise.postgres.order.session.EarlyTransactions} drops.
   */
  public boolean arrived;

  public boolean advisoryLocks;
  public final LockCalls lockCalls = new LockCalls();

  /** That of its latest whole transaction. */
  public long lastEnd;

  /** Whether a replay may have left it other advisory locks. */
  public boolean locksInDoubt;

  /** Whether a call that is not replayed may have made some for it. */
  public boolean lacksTemporaryTables;

  /** What AND CHAIN has handed on to its next transaction. */
  public AccessMode chainedMode = AccessMode.DEFAULT;

  /** Whether a replay may have given one of its settings another value. */
  public boolean settingsInDoubt;

  public final UnsureSettings unsureSettings = new UnsureSettings();

  /**
   * The custom settings that it has set in the capture, if it has {@link
   * reprise.postgres.order.doubt.EarlierSettings}.
   */
  public final Set<String> ownSettings = new HashSet<>(0);

  public final EarlierCursors earlierCursors;

  public final UnknownDefaults unknownDefaults = new UnknownDefaults();

  /** All of its transactions' {@link CapturedTransaction#causes}. */
  public long causes;

  /** The shortest values that its statements have set, in milliseconds. */
  public final Map<LockTimeouts.Setting, Long> shortestTimeouts =
      new EnumMap<>(LockTimeouts.Setting.class);

  /** Which of the replay's connections it has, once it has connected. */
  public int connection;

  public CapturedSession(long id, SessionState state) {
    this.id = id;
    this.state = state;
    // Only a session that was open at the start, or is behind a pooler, has settings.
    zones = new ZoneChanges(!state.settings().isEmpty() && !state.fresh(), state.changedZone());
    prepared = new PreparedTexts(state.prepared());
    searchPath =
        new SearchPath(
            state.hidden()
                ? ""
                : state.settings().getOrDefault(PATH, state.startup().getOrDefault(PATH, "")));
    origins = new Origins(prepared);
    earlierCursors = new EarlierCursors(state.cursors());
  }
}
