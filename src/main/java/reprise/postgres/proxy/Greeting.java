package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/** A session's first record in a capture, which tells how the session stands. */
final class Greeting {
  private Greeting() {}

  /** Asks the server first, unless the state is known. */
  static void record(Tap tap, KnownState known, SessionState login, int process) {
    Recording recording = tap.recording;
    Exchange hello = tap.diary.newExchange(Exchange.Type.HELLO);
    Consumer<Probes.Held> record =
        held -> {
          var state =
              new SessionState(
                  login.user(),
                  login.startup(),
                  held.settings(),
                  prepares(held.prepared(), tap.secrets),
                  held.hidden() || recording.advisoryLockers.contains(process));
          hello.arguments = List.of(SessionState.CODEC.encode(state));
          recording.append(hello);
        };
    Probes.Held held = known.held();
    if (held != null) {
      record.accept(held);
      return;
    }
    known.ask(
        recording.hints,
        _ ->
            recording.gap("the settings of a session that was open at the start could not be read"),
        record);
    tap.pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
  }

  /**
   * The server keeps the whole query that held a PREPARE, with its other statements and the
   * PREPAREs that have been deallocated since.
   */
  static List<String> prepares(Map<String, List<String>> queries, Secrets secrets) {
    var kept = new ArrayList<String>();
    queries.forEach(
        (query, names) -> {
          var texts = new LinkedHashMap<String, String>();
          for (String text : Lexer.statements(query)) {
            Tokens sql = Tokens.of(text);
            if (sql.is(0, "prepare")) {
              texts.put(sql.name(1), text);
            }
          }
          // A name that the server spells otherwise could be any of them.
          if (texts.keySet().containsAll(names)) {
            texts.keySet().retainAll(Set.copyOf(names));
          }
          texts.values().forEach(text -> kept.add(secrets.earlier(text)));
        });
    return kept;
  }
}
