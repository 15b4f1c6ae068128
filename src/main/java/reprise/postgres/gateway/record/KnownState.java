package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.probe.IdleQueries;
import reprise.postgres.gateway.probe.ProbeQuery;
import reprise.postgres.gateway.probe.Probes;
import reprise.postgres.gateway.statement.StateChanges;
import reprise.postgres.raw.Hazards;
import reprise.postgres.raw.Hints;
import reprise.postgres.raw.SessionState;

/**
 * The part of a session's state that only the server knows. Asking is costly, so the answer is kept
 * for as long as no statement can have changed it.
 */
public final class KnownState {
  public static final Probes.Held AT_LOGIN =
      new Probes.Held(
          Map.of(), Map.of(), List.of(), Map.of(), Map.of(), List.of(), false, Map.of(), Map.of());

  private final Probes probes;
  private final SessionMemory memory;

  /** The settings that the client asked for at its login. */
  private final Map<String, String> askedFor;

  /** Their names, in lower case. */
  private final List<String> wished;

  private Probes.@Nullable Held held = AT_LOGIN;

  /** Whether the latest answer still holds, or will when it comes. */
  private boolean current = true;

  private boolean asked;
  private boolean locksInDoubt;
  private boolean askedOfLocks;

  /** Whether the latest answer said that the session may call set_config, which not all may. */
  private boolean hasOwnRight;

  private boolean lostOwnRight;

  public KnownState(Probes probes, SessionMemory memory, @Nullable SessionState login) {
    askedFor = login == null ? Map.of() : login.askedFor();
    wished =
        askedFor.keySet().stream()
            .filter(name -> name.matches("[\\w.]+"))
            .map(name -> name.toLowerCase(Locale.ROOT))
            .toList();
    this.probes = probes;
    this.memory = memory;
  }

  /** Whether the state is known without asking, and ready to be recorded. */
  Probes.@Nullable Held held() {
    return current ? held : null;
  }

  /** Its server process may not have been new at its login, or had its start-up packet. */
  void distrustLogin() {
    current &= asked;
  }

  public boolean isOutdated() {
    return !current;
  }

  /** Has the next question cover advisory locks, which holds up every session for a moment. */
  public void doubtLocks() {
    locksInDoubt = true;
    outdate();
  }

  /** Call it in one of the {@link IdleQueries}. */
  public void ask(Hints hints, Hazards hazards, Consumer<Frame> failed) {
    var names = new ArrayList<>(List.of("session_authorization"));
    var unlessDefault = new ArrayList<>(hints.settings());
    (memory.setsRole || askedFor.containsKey("role") ? names : unlessDefault).add("role");
    names.addAll(memory.customSettings);
    var resets = new ArrayList<>(OwnSettings.OF_A_POOLER);
    resets.addAll(hazards.pooled() ? wished : List.of());
    resets.stream().filter(name -> name.contains(".")).forEach(names::add);
    // A question that failed has not looked at the locks.
    askedOfLocks = locksInDoubt || (held == null && askedOfLocks);
    locksInDoubt = false;
    asked = true;
    held = null;
    current = true;
    // The probes that count draws call set_config too.
    boolean mayReset = hazards.sequences().countable() || hasOwnRight;
    // Unless this question is answered, the session has lost that right with its role.
    lostOwnRight |= hasOwnRight;
    hasOwnRight = false;
    if (mayReset) {
      probes.withoutJit(failed);
    }
    probes.state(
        names, unlessDefault, resets, mayReset, askedOfLocks, failed, it -> take(it, hazards));
  }

  /** The names mean just these statements only now, in the order of the server's replies. */
  private void take(Probes.Held answer, Hazards hazards) {
    memory.noteTypes(answer.parameterTypes());
    Probes.Held rest = answer.withoutTypes();
    var unset = new ArrayList<>(rest.unset());
    hasOwnRight = unset.remove(ProbeQuery.MAY_RESET) && !lostOwnRight;
    lostOwnRight = false;
    var own = new OwnSettings(rest, askedFor, memory, hazards);
    // With that right, the next question gets the defaults that this one has left open.
    held =
        hasOwnRight
            ? null
            : new Probes.Held(
                own.settings,
                rest.defaults(),
                unset,
                rest.prepared(),
                rest.parameterTypes(),
                rest.cursors(),
                rest.hidden(),
                rest.startup(),
                own.resets);
  }

  /**
   * Takes a client's message. With nothing to go by, any statement may change the state, which
   * includes the probes' statements.
   */
  public void passing(Frame frame, @Nullable StateChanges changes) {
    if ("QBF".indexOf(frame.type()) >= 0 && (changes == null || !leavesAlone(frame, changes))) {
      outdate();
      probes.forget();
    } else if (frame.type() == 'P' && changes == null) {
      outdate();
    } else if (frame.type() == 'C') {
      probes.forget();
    }
  }

  /**
   * For a recorded message, whose session recorder follows what becomes of the probes' statements.
   */
  public void outdate() {
    current = false;
  }

  private boolean leavesAlone(Frame frame, StateChanges changes) {
    String text = memory.textRunBy(frame);
    return text != null && !changes.mayComeFrom(text);
  }
}
