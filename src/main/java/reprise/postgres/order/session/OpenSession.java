package reprise.postgres.order.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.generated.ReturnedRows;
import reprise.postgres.analysis.generated.SearchPath;
import reprise.postgres.analysis.walk.SessionRoutines;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.AccessMode;
import reprise.postgres.sql.text.PreparedTexts;

/** What assembly remembers of a session from one transaction to the next. */
final class OpenSession {
  private static final String PATH = "search_path";

  final CapturedSession client;
  final PreparedTexts prepared;
  final Origins origins;
  final SearchPath searchPath;
  final ClockLag lag;
  final ReturnedRows returnedRows = new ReturnedRows();
  final SessionRoutines routines = new SessionRoutines();

  /** The records of the transaction that has not ended yet. */
  final List<Exchange> pending = new ArrayList<>();

  /** The first part of that transaction and its mode, if earlier parts have been assembled. */
  @Nullable CapturedTransaction head;

  @Nullable AccessModes modes;

  /** Whether the server has ended it, at a time that is not known. */
  boolean endedUnheard;

  /** False while it has had only transactions that {@link EarlyTransactions} drops. */
  boolean arrived;

  /** Whether one of those has changed a setting. */
  boolean droppedSetting;

  /** Whether its open transaction, on a replica, has read older rows than the base. */
  boolean precedesBase;

  /** That of its latest whole transaction. */
  long lastEnd;

  /** The end of its latest passive read that could not be ordered as one. */
  long misjudgedUntil;

  /** What AND CHAIN has handed on to its next transaction. */
  AccessMode chainedMode = AccessMode.DEFAULT;

  OpenSession(long id, SessionState state, long captureStart) {
    client = new CapturedSession(id, state);
    lag = new ClockLag(captureStart);
    prepared = new PreparedTexts(state.prepared());
    origins = new Origins(prepared);
    searchPath =
        new SearchPath(
            state.hidden()
                ? ""
                : state.settings().getOrDefault(PATH, state.startup().getOrDefault(PATH, "")));
  }
}
