package reprise.postgres.order.doubt;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import reprise.capture.Uncertainty;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.footprint.Overwrite;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.output.StepOutput;

/**
 * The taints of writes that are in doubt, from where they begin to where their cells are known
 * again: a write in no doubt has replaced them, and no snapshot that shows the old values is left.
 */
public final class TaintHistory {
  /** From a table's first taint to the end of its last, as places. */
  private record Period(Doubt cause, List<String> names, long first, long last) {
    Period until(long place) {
      return new Period(cause, names, first, place);
    }
  }

  private final Taints taints;
  private final StepOutput output;
  private final Map<String, Period> periods = new TreeMap<>();

  TaintHistory(Schema schema, StepOutput output) {
    taints = new Taints(schema);
    this.output = output;
  }

  boolean reach(List<Cells> uses) {
    return taints.reach(uses);
  }

  /** Returns the table's names in digests if it had no taint, and otherwise none. */
  List<String> add(Touch rows, long columns, Doubt cause, CapturedTransaction by) {
    boolean first = !taints.has(rows.table());
    List<String> names = taints.add(rows, columns, by.stamping.number);
    if (first) {
      periods.merge(
          rows.table(),
          new Period(cause, names, output.next(), Uncertainty.END),
          (old, _) -> old.until(Uncertainty.END));
    }
    return names;
  }

  /**
   * Gives the tables their present names too. {@code grown} hears of each that has further ones.
   */
  void redefine(BiConsumer<Doubt, List<String>> grown) {
    periods.replaceAll(
        (table, it) -> {
          List<String> names =
              Stream.concat(it.names.stream(), taints.namesOf(table).stream()).distinct().toList();
          if (names.size() > it.names.size()) {
            grown.accept(it.cause, names);
          }
          return new Period(it.cause, names, it.first, it.last);
        });
  }

  /** Takes a statement that is in no doubt. */
  void follow(Action action) {
    CapturedTransaction transaction = action.transaction;
    if (!action.failed()
        && !action.footprint.changes.isEmpty()
        && taints.reach(action.footprint.changes)) {
      if (transaction.stamping.restores.isEmpty()) {
        transaction.stamping.restores = new ArrayList<>();
      }
      transaction.stamping.restores.addAll(Overwrite.cellsOf(action.footprint));
    }
  }

  /** {@code later} waits for the transactions that are open now. */
  void closed(CapturedTransaction transaction, Consumer<Expiry> later) {
    List<Cells> known = transaction.stamping.restores;
    long before = transaction.stamping.oldestBeside;
    if (!known.isEmpty()
        && transaction.committed
        && !transaction.rollsBackTo
        && !transaction.stamping.doubtful
        && transaction.stamping.races() == 0) {
      later.accept(new Expiry.OfTaints(known, before));
    }
  }

  void end(Cells cells, long before) {
    if (taints.remove(cells, before)) {
      periods.computeIfPresent(cells.rows().table(), (_, it) -> it.until(output.next()));
    }
  }

  public List<Uncertainty> history(LongUnaryOperator idOfPlace) {
    return periods.values().stream()
        .filter(it -> !it.names.isEmpty())
        .map(
            it -> {
              long last = it.last == Uncertainty.END ? it.last : idOfPlace.applyAsLong(it.last);
              return new Uncertainty(
                  Uncertainty.Cause.UNREPEATABLE_WRITE,
                  "a request " + it.cause.reason,
                  List.of(new Uncertainty.Range(idOfPlace.applyAsLong(it.first), last)),
                  it.names);
            })
        .toList();
  }
}
