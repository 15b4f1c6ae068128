package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.postgres.gateway.probe.IdleQueries;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.sql.text.Tokens;
import reprise.runtime.Futures;
import reprise.sqltext.Lexer;

/** A session's first record in a capture, which tells how the session stands. */
public final class SessionOpening {
  /** A cancel or a timeout may fail the question. */
  private static final int MAX_TRIES = 5;

  /** Marks the ID under which an idle session's statements are recorded without it. */
  private static final long PROXY = Exchange.EARLY_SESSION >> 2;

  private final SessionRecorder recorder;
  private final KnownState known;
  private final SessionState login;
  private final int process;
  private final Exchange hello;
  private final EarlierStatements earlier;
  private final Runnable advance;
  private @Nullable CompletableFuture<Done> reading;
  private int tries;

  public SessionOpening(
      SessionRecorder recorder,
      KnownState known,
      SessionState login,
      int process,
      EarlierStatements earlier,
      Runnable advance) {
    this.earlier = earlier;
    this.advance = advance;
    this.recorder = recorder;
    this.known = known;
    this.login = login;
    this.process = process;
    hello = recorder.sessionLog.newExchange(Exchange.Type.HELLO);
  }

  /** Records the state if it is known, or else asks for it. Returns whether it is done. */
  public boolean proceed(IdleQueries idleQueries) {
    if (reading == null) {
      reading = earlier.read(recorder.memory.namedStatements());
      if (!reading.isDone()) {
        Futures.detach(
            recorder.recording.env, reading.thenRunAsync(advance, recorder.recording.env));
      }
      if (mayHaveAUsedProcess()) {
        known.distrustLogin();
        // A pooler does not tell its client's server process.
        if (recorder.memory.hasSentSql && !recorder.recording.advisoryLockers.isEmpty()) {
          known.doubtLocks();
        }
      }
    }
    if (!reading.isDone()) {
      return false;
    }
    Probes.Held held = known.held();
    if (held == null && tries++ < MAX_TRIES) {
      idleQueries.ask(
          failed -> {
            known.ask(recorder.recording.hints, recorder.recording.hazards, failed);
            if (recorder.recording.hazards.pooled()) {
              // A session that only sets is asked for this nowhere else.
              recorder.probes.process(failed, recorder::noteProcess);
            }
          });
      return false;
    }
    if (held == null) {
      recorder.sessionLog.gap(
          "the settings of a session that was open at the start could not be read");
    }
    record(Objects.requireNonNullElse(held, KnownState.AT_LOGIN));
    return true;
  }

  /** A pooler's reset leaves the custom settings of earlier clients defined, and empty. */
  private boolean mayHaveAUsedProcess() {
    return recorder.recording.hazards.pooled();
  }

  /** The session has ended first, so its state does not matter. */
  public void abandon() {
    record(KnownState.AT_LOGIN);
  }

  /** Whether an idle session has prepared statements that no other has spoken for. */
  public static boolean hasNewStatements(
      Recording recording, KnownState known, SessionState login, SessionMemory memory) {
    Probes.Held held = known.held();
    return held != null
        && UnrunStatements.hasNew(
            recording,
            memory.namedStatements(),
            UnrunStatements.hashOf(
                login.user(), startupOf(recording, login, held), held.settings()));
  }

  /**
   * The greeting of a session that may hold advisory locks or temporary tables would raise doubts.
   * So a proxy with only its settings speaks for its statements, and leaves at once.
   *
   * @return false if it holds none, and can speak for itself
   */
  public static boolean speakByProxy(
      Recording recording,
      KnownState known,
      SessionState login,
      int process,
      long session,
      SessionMemory memory,
      EarlierStatements earlier) {
    Probes.Held held = known.held();
    if (held == null || !(held.hidden() || recording.advisoryLockers.contains(process))) {
      return false;
    }
    var state =
        new SessionState(
            login.user(), startupOf(recording, login, held), held.settings(), List.of(), false);
    List<ParsedStatement> statements = List.copyOf(memory.namedStatements());
    Runnable speak =
        () -> {
          var log = new SessionLog(recording, session | PROXY, () -> null);
          Exchange greeting = log.newExchange(Exchange.Type.HELLO);
          greeting.arguments = List.of(SessionState.CODEC.encode(state));
          log.append(greeting);
          log.unrun.addEarlier(statements, state, earlier);
          log.terminating();
          log.close(true);
        };
    Futures.detach(recording.env, earlier.read(statements).thenRunAsync(speak, recording.env));
    return true;
  }

  private static Map<String, String> startupOf(
      Recording recording, SessionState login, Probes.Held held) {
    var startup = new LinkedHashMap<>(held.defaults());
    if (recording.hazards.pooled()) {
      // A pooler drops some of the client's settings, gives others by SET, and adds its own.
      startup.putAll(held.startup());
      Map<String, String> asked = login.askedFor();
      held.resets()
          .forEach(
              (name, value) -> {
                if (value.split(",", -1)[0].equalsIgnoreCase(asked.get(name))
                    || value.equalsIgnoreCase(asked.get(name))) {
                  startup.put(name, value);
                }
              });
      return startup;
    }
    startup.keySet().removeIf(login.askedFor()::containsKey);
    startup.putAll(login.startup());
    return startup;
  }

  private List<String> olderDefaults(Probes.Held held) {
    Map<String, String> asked = login.askedFor();
    return held.defaults().keySet().stream().filter(it -> !asked.containsKey(it)).toList();
  }

  private void record(Probes.Held held) {
    List<String> prepares = prepares(held.prepared(), recorder.secrets);
    prepares.forEach(recorder::notePrepare);
    var unsure = new ArrayList<>(held.unset());
    if (mayHaveAUsedProcess() || (recorder.memory.computesSettings && !held.settings().isEmpty())) {
      unsure.add(SessionState.ANY_SETTING);
    }
    var state =
        new SessionState(
            login.user(),
            startupOf(recorder.recording, login, held),
            held.settings(),
            prepares,
            held.hidden() || recorder.recording.advisoryLockers.contains(process),
            unsure,
            recorder.memory.zones.changed(),
            held.cursors(),
            !recorder.memory.hasSentSql && !held.settings().isEmpty(),
            olderDefaults(held));
    hello.arguments = List.of(SessionState.CODEC.encode(state));
    recorder.sessionLog.append(hello);
    recorder.memory.namedStatements().forEach(ParsedStatement::meetCapture);
    if (!recorder.early) {
      recorder.sessionLog.unrun.addEarlier(recorder.memory.namedStatements(), state, earlier);
    }
  }

  /**
   * The server keeps the whole query that held a PREPARE, with its other statements and the
   * PREPAREs that have been deallocated since.
   */
  static List<String> prepares(Map<String, List<String>> queries, SessionSecrets secrets) {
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
