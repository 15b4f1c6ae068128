package reprise.store.sql.expr;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
  /** For each call, whether the frame's row gets to it. */
  private record Use(int slot, List<Predicate<EvaluationFrame>> calls) {
    int count(EvaluationFrame frame, int times, IntFunction<@Nullable Object[]> rows) {
      int count = 0;
      for (int i = 0; i < times; i++) {
        frame.row = rows.apply(i);
        for (Predicate<EvaluationFrame> reached : calls) {
          count += reached.test(frame) ? 1 : 0;
        }
      }
      return count;
    }
  }

  private final Map<Sequence, Use> uses = new LinkedHashMap<>();

  public boolean isEmpty() {
    return uses.isEmpty();
  }

  /** Reserves for a group that reads no row to be evaluated so many times. */
  public CompletableFuture<Done> reserve(EvaluationFrame frame, int times) {
    return reserve(frame, times, _ -> frame.row);
  }

  /** Reserves just the values that the group takes when it is evaluated on so many rows. */
  public CompletableFuture<Done> reserve(
      EvaluationFrame frame, int times, IntFunction<@Nullable Object[]> rows) {
    CompletableFuture<Done> reserved = Futures.done();
    if (times == 0 || uses.isEmpty()) {
      return reserved;
    }
    for (var entry : uses.entrySet()) {
      Use use = entry.getValue();
      int count = use.count(frame, times, rows);
      reserved =
          reserved
              .thenCompose(_ -> frame.inputs.nextValues(entry.getKey().counter(), count))
              .thenApply(
                  first -> {
                    frame.slots[use.slot] = first;
                    return Done.DONE;
                  });
    }
    return reserved;
  }

  /** Uses up the values of rows that nobody sees. */
  public CompletableFuture<Done> skip(
      EvaluationFrame frame, int times, IntFunction<@Nullable Object[]> rows) {
    CompletableFuture<Done> skipped = Futures.done();
    if (times == 0 || uses.isEmpty()) {
      return skipped;
    }
    for (var entry : uses.entrySet()) {
      int count = entry.getValue().count(frame, times, rows);
      skipped = skipped.thenCompose(_ -> frame.inputs.skipValues(entry.getKey().counter(), count));
    }
    return skipped;
  }

  TypedExpr add(Sequence sequence, Program program) {
    Use use = uses.computeIfAbsent(sequence, _ -> new Use(program.newSlot(), new ArrayList<>()));
    use.calls.add(program.draw());
    return TypedExpr.variable(
        TypeName.of(PgType.INT8),
        -1,
        frame -> {
          long count = (Long) Objects.requireNonNull(frame.slots[use.slot]);
          frame.slots[use.slot] = count + 1;
          return sequence.valueAt(count);
        });
  }
}
