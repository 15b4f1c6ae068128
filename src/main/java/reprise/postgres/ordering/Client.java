package reprise.postgres.ordering;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/** A captured session, while its records are being put in order. */
final class Client {
  final long id;
  final SessionState state;
  final Timeline.Line line = new Timeline.Line();

  /** The text behind each name that PREPARE has given. */
  final Map<String, String> prepared = new HashMap<>();

  /** The records of the transaction that has not ended yet. */
  final List<Exchange> pending = new ArrayList<>();

  /** Its places in the order, from the first that is not decided. */
  final ArrayDeque<Output.Place> places = new ArrayDeque<>(2);

  boolean advisoryLocks;

  /** Whether a replay may have given one of its settings another value. */
  boolean settingsInDoubt;

  /** Which of the replay's connections it has, once it has connected. */
  int connection;

  Client(long id, SessionState state) {
    this.id = id;
    this.state = state;
    state.prepared().stream()
        .flatMap(text -> Lexer.statements(text).stream())
        .forEach(this::prepare);
  }

  /** Notes the statement if it is a PREPARE. */
  void prepare(String text) {
    Tokens sql = Tokens.of(text);
    int body = sql.find(0, Set.of("as")) + 1;
    if (sql.is(0, "prepare") && body < sql.size()) {
      prepared.put(sql.name(1), text.substring(sql.get(body).start()));
    }
  }
}
