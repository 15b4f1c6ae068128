package reprise.postgres.replay.execute;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Step;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.SetConfigCall;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/** The steps that would give a new connection a session's user, settings and PREPAREs. */
final class SessionTrail {
  private static final int MOST_STEPS = 200;

  /** Each by what it sets, since it replaces an earlier one of that. */
  private final Map<String, Step.Work> committed = new LinkedHashMap<>();

  private final Map<String, Step.Work> open = new LinkedHashMap<>();
  private Step.@Nullable Work login;
  private Step.@Nullable Work cursor;
  private @Nullable Snapshot latest;

  /** Whether the session may have a role that these steps would not give. */
  private boolean lost;

  /** {@code open} are those of the transaction that is under way. */
  record Snapshot(Step.Work login, List<Step.Work> committed, List<Step.Work> open) {}

  /** What a statement sets, or empty. */
  static String subjectOf(Tokens sql) {
    if (sql.is(0, "declare")) {
      return "declare";
    } else if (sql.is(0, "prepare") && Verb.of(sql) == Verb.DATA) {
      return "prepare " + sql.name(1);
    }
    boolean sets =
        switch (Verb.of(sql)) {
          case SESSION -> sql.isAny(0, Set.of("set", "reset", "discard"));
          case QUERY -> SetConfigCall.isIn(sql);
          default -> false;
        };
    return sets
        ? SetCommand.of(sql)
            .filter(
                it -> it.form() == SetCommand.Form.ASSIGNMENT || it.form() == SetCommand.Form.RESET)
            .map(it -> it.local() + it.name())
            .orElseGet(sql::text)
        : "";
  }

  void begin(Step.Work connect) {
    login = connect;
    lost = false;
    committed.clear();
    open.clear();
    latest = null;
  }

  /** Takes a statement that has succeeded. */
  void follow(Step.Work work, ReplayShape shape) {
    if (shape.subject.equals("declare")) {
      cursor = work;
    } else if (shape.unfenced && shape.setting == null) {
      lost = true;
    } else if (!shape.subject.isEmpty()) {
      List<byte @Nullable []> arguments = work.call().arguments();
      boolean named = shape.setsByName && arguments.size() > 1;
      put(open, shape.subject + (named ? Arrays.hashCode(arguments.getFirst()) : 0), work);
    }
  }

  void endTransaction(boolean commits) {
    if (!open.isEmpty()) {
      if (commits) {
        open.forEach((subject, work) -> put(committed, subject, work));
      }
      open.clear();
      latest = null;
    }
  }

  private void put(Map<String, Step.Work> steps, String subject, Step.Work work) {
    steps.remove(subject);
    steps.put(subject, work);
    if (steps.size() > MOST_STEPS) {
      // A PREPARE that is left out only costs its plans.
      Optional<String> prepare =
          steps.keySet().stream().filter(it -> it.startsWith("prepare ")).findFirst();
      lost |= prepare.isEmpty();
      steps.remove(prepare.orElse(subject));
    }
    latest = null;
  }

  /** The session's latest DECLARE. */
  Step.@Nullable Work cursor() {
    return cursor;
  }

  boolean isLost() {
    return lost;
  }

  Snapshot snapshot() {
    if (latest == null) {
      latest =
          new Snapshot(
              Objects.requireNonNull(login),
              List.copyOf(committed.values()),
              List.copyOf(open.values()));
    }
    return latest;
  }
}
