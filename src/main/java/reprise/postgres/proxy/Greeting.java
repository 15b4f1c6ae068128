package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Credentials;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/** A session's first record in a capture, which tells how the session stands. */
final class Greeting {
  private Greeting() {}

  /** A session that has been {@code used} since its login is asked first. */
  static void record(Tap tap, SessionMemory memory, SessionState login, boolean used) {
    Recording recording = tap.recording;
    Exchange hello = tap.diary.newExchange(Exchange.Type.HELLO);
    Consumer<SessionState> record =
        state -> {
          hello.arguments = List.of(SessionState.CODEC.encode(state));
          recording.append(hello);
        };
    if (!used) {
      record.accept(login);
      return;
    }
    var names = new ArrayList<>(List.of("session_authorization", "role"));
    names.addAll(memory.customSettings);
    names.addAll(recording.hints.settings());
    tap.probes.state(
        names,
        _ ->
            recording.gap("the settings of a session that was open at the start could not be read"),
        held ->
            record.accept(
                new SessionState(
                    login.user(),
                    login.startup(),
                    held.settings(),
                    prepares(held.prepared(), recording.hints.outgoing()),
                    held.hidden())));
    tap.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
  }

  /**
   * The server keeps the whole query that held a PREPARE, whatever else was in it. Passwords are
   * masked and not blanked, since a replay must still be able to prepare the statement.
   */
  static List<String> prepares(List<String> queries, Set<String> outgoing) {
    var kept = new ArrayList<String>();
    for (String query : queries) {
      for (String text : Lexer.statements(query)) {
        Tokens sql = Tokens.of(text);
        if (sql.is(0, "prepare")) {
          kept.add(Outside.mayHoldPassword(sql, outgoing) ? Credentials.mask(text) : text);
        }
      }
    }
    return kept;
  }
}
