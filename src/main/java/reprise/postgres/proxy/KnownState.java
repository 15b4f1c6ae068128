package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * The part of a session's state that only the server knows. Asking is costly, so the answer is kept
 * for as long as no statement can have changed it.
 */
final class KnownState {
  static final Probes.Held AT_LOGIN = new Probes.Held(Map.of(), Map.of(), false);
  private static final Set<String> PLAIN_COMMANDS =
      Tokens.words(
          "select values table with ( insert update delete merge copy call lock show"
              + " begin start commit end rollback abort savepoint release");

  private final Probes probes;
  private final SessionMemory memory;
  private Probes.@Nullable Held held = AT_LOGIN;

  /** Whether the latest answer still holds, or will when it comes. */
  private boolean current = true;

  KnownState(Probes probes, SessionMemory memory) {
    this.probes = probes;
    this.memory = memory;
  }

  /** Whether the state is known without asking, and ready to be recorded. */
  Probes.@Nullable Held held() {
    return current ? held : null;
  }

  /** Asks the server. A Sync must follow. */
  void ask(Hints hints, Consumer<Frame> failed, Consumer<Probes.Held> found) {
    var names = new ArrayList<>(List.of("session_authorization", "role"));
    names.addAll(memory.customSettings);
    names.addAll(hints.settings());
    held = null;
    current = true;
    probes.state(names, failed, found.andThen(answer -> held = answer));
  }

  /**
   * Takes a client's message. With no names to go by, any statement may change the state, which
   * includes the probes' statements.
   */
  void passing(Frame frame, @Nullable Set<String> stateful) {
    if ("QBF".indexOf(frame.type()) >= 0 && !leavesAlone(frame, stateful)) {
      outdate();
      probes.forget();
    }
  }

  /** For a recorded message, whose tap follows what becomes of the probes' statements. */
  void outdate() {
    current = false;
  }

  private boolean leavesAlone(Frame frame, @Nullable Set<String> stateful) {
    String text = stateful == null ? null : memory.textRunBy(frame);
    return stateful != null
        && text != null
        && Lexer.statements(text).stream()
            .map(Tokens::of)
            .allMatch(
                sql ->
                    sql.isAny(0, PLAIN_COMMANDS)
                        && sql.list().stream().noneMatch(it -> stateful.contains(it.name())));
  }
}
