package reprise.postgres.sql.text;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** What SQL says to change one of its session's settings: a command, or a call. */
public sealed interface SettingChange permits SetCommand, SetConfigCall {
  /** Gives the value of a function's argument in one execution, unless it is null or computed. */
  @FunctionalInterface
  interface Evaluator {
    Optional<String> valueOf(Tokens argument);
  }

  /** Those in a statement's own text, and not in the code that it runs or defines. */
  static List<SettingChange> in(Tokens sql) {
    var changes = new ArrayList<SettingChange>();
    SetCommand.of(sql).ifPresent(changes::add);
    changes.addAll(SetConfigCall.in(sql));
    return List.copyOf(changes);
  }

  /** The setting's name in lower case, unless it is computed. */
  Optional<String> name(Evaluator arguments);

  /** The new value, unless it is the default or is computed. */
  Optional<String> value(Evaluator arguments);
}
