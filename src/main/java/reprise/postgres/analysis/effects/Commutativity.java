package reprise.postgres.analysis.effects;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.RepeatedWrite.Kind;
import reprise.postgres.analysis.effects.RepeatedWrite.Value;
import reprise.postgres.analysis.tables.Table;

/**
 * Proves that the runs of some code leave the same rows and give the same results in any order,
 * though several may write one row. Whatever has none of these proofs depends on that order.
 */
public final class Commutativity {
  private final CodeEffects code;
  private final List<RepeatedWrite> writes;
  private final List<RepeatedWrite> updates;
  private final List<RepeatedWrite> deletes;

  /** The columns that the updates set. */
  private final long changed;

  /** {@code writes} are all those to one table. */
  private Commutativity(CodeEffects code, List<RepeatedWrite> writes) {
    this.code = code;
    this.writes = writes;
    updates = writes.stream().filter(it -> it.is(Kind.UPDATE)).toList();
    deletes = writes.stream().filter(it -> it.is(Kind.DELETE)).toList();
    changed =
        writes
            .getFirst()
            .table()
            .maskOrAll(updates.stream().flatMap(it -> it.values().keySet().stream()).toList());
  }

  /** {@code firing} is the table for each of whose rows it runs once, if it is a trigger's. */
  public static boolean holds(CodeEffects code, @Nullable Table firing) {
    return !code.changesAnyOf(code.reads())
        && code.writes.stream()
            .collect(Collectors.groupingBy(RepeatedWrite::table))
            .values()
            .stream()
            .allMatch(it -> neverMeet(it, firing) || new Commutativity(code, it).holds());
  }

  /** The same for its writes to one table, whatever it reads. */
  public static boolean holdsIn(CodeEffects code, Table table) {
    List<RepeatedWrite> writes = code.writes.stream().filter(it -> it.table() == table).toList();
    return !writes.isEmpty() && new Commutativity(code, writes).holds();
  }

  private static boolean neverMeet(List<RepeatedWrite> writes, @Nullable Table firing) {
    RepeatedWrite.Owner owner = writes.getFirst().owner();
    return owner != null
        && owner.table() == firing
        && writes.stream().allMatch(it -> owner.equals(it.owner()));
  }

  private boolean holds() {
    return isOneStep() || writes.stream().allMatch(this::commutes);
  }

  /** Whether each run does just the same to a row, as {@code n = n - 1 WHERE n > 0} does. */
  private boolean isOneStep() {
    RepeatedWrite only = writes.getFirst();
    return writes.size() == 1
        && only.is(Kind.UPDATE)
        && !only.chosen()
        && !isWatched(only)
        && only.values().values().stream().allMatch(it -> it.settled() != null);
  }

  private boolean commutes(RepeatedWrite write) {
    return switch (write.kind()) {
      case UPDATE ->
          !write.returns()
              && (write.tested() & changed) == 0
              && write.values().keySet().stream().allMatch(this::isSetAlike);
      case DELETE -> !isWatched(write) && (write.tested() & changed) == 0;
      case INSERT ->
          deletes.isEmpty()
              ? (updates.isEmpty() && !(code.catches && write.tested() != 0)) || startsAlike(write)
              : updates.isEmpty()
                  && deletes.stream().anyMatch(it -> it.pinned().containsAll(write.variables()));
      case SKIPPING_INSERT ->
          deletes.isEmpty()
              && !isWatched(write)
              && write.values().values().stream().allMatch(it -> it.settled() != null);
      case UPSERT -> deletes.isEmpty() && startsAlike(write);
    };
  }

  /** Whether the code can tell if the write has come to a row. */
  private boolean isWatched(RepeatedWrite write) {
    return write.returns() || code.countsRows;
  }

  /** Whether all updates add to the column, or all give it one value. */
  private boolean isSetAlike(String column) {
    List<Value> all = updatesOf(column);
    String first = all.getFirst().settled();
    return all.stream().allMatch(it -> it.added() != null)
        || (first != null && all.stream().allMatch(it -> first.equals(it.settled())));
  }

  /** Whether it makes no difference which run inserts the row that the others then update. */
  private boolean startsAlike(RepeatedWrite insert) {
    return Stream.concat(Stream.of(insert), updates.stream())
        .flatMap(it -> it.values().keySet().stream())
        .allMatch(column -> startsAlike(insert.values().get(column), updatesOf(column)));
  }

  private static boolean startsAlike(@Nullable Value first, List<Value> later) {
    List<String> amounts =
        later.stream()
            .filter(it -> it.settled() == null)
            .map(it -> String.valueOf(it.added()))
            .toList();
    return (first == null || first.settled() != null)
        ? amounts.isEmpty()
        : first.added() != null && amounts.contains(first.added());
  }

  private List<Value> updatesOf(String column) {
    return updates.stream().flatMap(it -> Stream.ofNullable(it.values().get(column))).toList();
  }
}
