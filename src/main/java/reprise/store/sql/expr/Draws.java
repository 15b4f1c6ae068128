package reprise.store.sql.expr;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.pgtypes.PgType;
import reprise.runtime.Futures;
import reprise.store.sql.syntax.TypeName;
import reprise.store.sql.table.Sequence;

/**
 * The nextval calls of a group of expressions. Values are reserved before the group is evaluated,
 * with one call for each sequence, so that evaluation never waits.
 */
public final class Draws {
  private record Use(int slot, int calls) {}

  private final Map<Sequence, Use> uses = new LinkedHashMap<>();

  public boolean isEmpty() {
    return uses.isEmpty();
  }

  /** Reserves enough for the group to be evaluated so many times. */
  public CompletableFuture<Done> reserve(Frame frame, int times) {
    CompletableFuture<Done> reserved = Futures.done();
    if (times == 0 || uses.isEmpty()) {
      return reserved;
    }
    for (var entry : uses.entrySet()) {
      Use use = entry.getValue();
      reserved =
          reserved
              .thenCompose(
                  _ -> frame.inputs.nextValues(entry.getKey().counter(), use.calls * times))
              .thenApply(
                  first -> {
                    frame.slots[use.slot] = first;
                    return Done.DONE;
                  });
    }
    return reserved;
  }

  Expr add(Sequence sequence, Program program) {
    Use before = uses.get(sequence);
    int slot = before == null ? program.newSlot() : before.slot;
    uses.put(sequence, new Use(slot, before == null ? 1 : before.calls + 1));
    return Expr.variable(
        TypeName.of(PgType.INT8),
        -1,
        frame -> {
          long count = (Long) Objects.requireNonNull(frame.slots[slot]);
          frame.slots[slot] = count + 1;
          return sequence.valueAt(count);
        });
  }
}
