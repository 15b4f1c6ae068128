package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/** A session's first record in a capture, which tells how the session stands. */
final class Greeting {
  /** A cancel or a timeout may fail the question. */
  private static final int MAX_TRIES = 5;

  private final Tap tap;
  private final KnownState known;
  private final SessionState login;
  private final int process;
  private final Exchange hello;
  private int tries;

  Greeting(Tap tap, KnownState known, SessionState login, int process) {
    this.tap = tap;
    this.known = known;
    this.login = login;
    this.process = process;
    hello = tap.diary.newExchange(Exchange.Type.HELLO);
  }

  /** Records the state if it is known, or else asks for it. Returns whether it is done. */
  boolean proceed(Questions questions) {
    Probes.Held held = known.held();
    if (held == null && tries++ < MAX_TRIES) {
      questions.ask(failed -> known.ask(tap.recording.hints, tap.recording.hazards, failed));
      return false;
    }
    if (held == null) {
      tap.recording.gap("the settings of a session that was open at the start could not be read");
    }
    record(Objects.requireNonNullElse(held, KnownState.AT_LOGIN));
    return true;
  }

  /** The session has ended first, so its state does not matter. */
  void abandon() {
    record(KnownState.AT_LOGIN);
  }

  private void record(Probes.Held held) {
    List<String> prepares = prepares(held.prepared(), tap.secrets);
    prepares.forEach(tap::notePrepare);
    var startup = new LinkedHashMap<>(held.defaults());
    startup.keySet().removeIf(login.askedFor()::containsKey);
    startup.putAll(login.startup());
    var unsure = new ArrayList<>(held.unset());
    if (tap.memory.computesSettings && !held.settings().isEmpty()) {
      unsure.add(SessionState.ANY_SETTING);
    }
    var state =
        new SessionState(
            login.user(),
            startup,
            held.settings(),
            prepares,
            held.hidden() || tap.recording.advisoryLockers.contains(process),
            unsure,
            tap.memory.zones.changed());
    hello.arguments = List.of(SessionState.CODEC.encode(state));
    tap.recording.append(hello);
    tap.memory.namedStatements().forEach(Prepared::meetCapture);
    if (!tap.early) {
      tap.diary.unrun.addEarlier(tap.memory.namedStatements(), state);
    }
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
            // The others may be of any size.
            if (text.regionMatches(true, 0, "prepare", 0, "prepare".length())) {
              texts.put(Tokens.of(text).name(1), text);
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
