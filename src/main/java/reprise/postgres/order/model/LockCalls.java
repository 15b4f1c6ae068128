package reprise.postgres.order.model;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import reprise.model.Statement;
import reprise.postgres.analysis.effects.Effects;

/** The arguments with which a session has taken advisory locks, as far as they tell keys apart. */
public final class LockCalls {
  private static final int MOST = 64;

  /** Equal values have equal bytes only in equal forms. */
  private record Form(boolean inline, List<Integer> types, List<Integer> formats, int count) {}

  private record Call(Form form, List<ByteBuffer> arguments) {}

  private final Set<Call> calls = new HashSet<>(0);
  private boolean unknown;

  public void note(Action action) {
    Optional<Call> call = of(action);
    unknown |= call.isEmpty() || calls.size() == MOST;
    if (!unknown) {
      calls.add(call.orElseThrow());
    }
  }

  /** Whether that statement may ask for one of their keys. */
  public boolean mayShareAKeyWith(Action action) {
    Call other = of(action).orElse(null);
    return unknown
        || other == null
        || calls.stream()
            .anyMatch(
                it ->
                    !it.form.equals(other.form)
                        || !Collections.disjoint(it.arguments, other.arguments));
  }

  /** Empty unless its arguments alone give the key. */
  private static Optional<Call> of(Action action) {
    Effects effects = action.footprint.effects;
    Statement statement = action.call.statement;
    List<ByteBuffer> arguments =
        action.call.arguments.stream().filter(Objects::nonNull).map(ByteBuffer::wrap).toList();
    if (!effects.command().is(0, "select")
        || effects.command().has("from")
        || !effects.routines().isEmpty()
        || arguments.isEmpty()
        || arguments.size() < action.call.arguments.size()) {
      return Optional.empty();
    }
    var form =
        new Form(
            statement.inline(),
            statement.parameterTypes(),
            statement.parameterFormats(),
            arguments.size());
    return Optional.of(new Call(form, arguments));
  }
}
