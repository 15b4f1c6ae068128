package reprise.postgres.order.doubt;

import static reprise.postgres.order.model.TransactionState.RACES;
import static reprise.postgres.order.model.TransactionState.UNLOGGED;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.order.output.PendingStep;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.state.describe.Needs.Causes;
import reprise.sqltext.SqlShape;

/**
 * Follows, in order, all that depends on each of the {@link Causes}. A replay mostly repeats such a
 * write, so these requests are in doubt only in a run where it may not have.
 *
 * <p>It follows the unlogged tables in the same way, in case someone else may have written to them.
 */
public final class CauseTaints implements StepOutput.Listener {

  private final PlaceRanges afterUnlogged = new PlaceRanges();

  final TaintBounds bounds;
  private final Schema schema;
  private final ConnectedSessions sessions;
  private final Map<String, Long> racesByText = new HashMap<>();
  private final Map<Long, Taints> taints = new HashMap<>();

  /** By their names in digests. */
  private final Map<String, Long> tables = new TreeMap<>();

  private boolean hasContained;
  private long followingPlans;
  private long advisoryLocks;

  public CauseTaints(Schema schema, ConnectedSessions sessions) {
    this.sessions = sessions;
    this.schema = schema;
    bounds = new TaintBounds(schema);
  }

  void redefine() {
    taints.forEach(
        (cause, own) -> own.names().forEach(it -> tables.merge(it, cause, (a, b) -> a | b)));
  }

  /** Takes their qualified names, before the first statement that finds them unlogged. */
  public void followUnlogged(List<String> names) {
    for (String name : names) {
      String table =
          schema.catalog().relations().stream()
              .filter(it -> it.qualified().equals(name))
              .map(it -> schema.table(it.name()).name())
              .findAny()
              .orElse(Touch.EVERY_TABLE);
      taint(List.of(Touch.wholeTable(Touch.Mode.WRITE, table)), UNLOGGED);
    }
  }

  @Override
  public void placed(@Nullable PendingStep step, long place) {
    if (step != null
        && step.transaction != null
        && (step.transaction.stamping.causes & UNLOGGED) != 0) {
      afterUnlogged.add(place);
    }
  }

  /** Its deferred checks read rows that may have been reached since its statements ran. */
  public void closing(CapturedTransaction transaction) {
    Taints reached = taints.get(UNLOGGED);
    if (reached != null && reached.reach(Watchlist.allColumns(transaction.deferred))) {
      include(transaction, UNLOGGED);
    }
  }

  /** The places of the steps that depend on unlogged tables. */
  public List<Uncertainty.Range> placesAfterUnlogged() {
    return afterUnlogged.ranges();
  }

  public List<String> tablesAfterUnlogged() {
    return new Causes(tables, 0).tablesOf(UNLOGGED);
  }

  /** The cause that stands for a statement's races. */
  long raceOf(Statement statement) {
    int place = racesByText.size() % Long.numberOfTrailingZeros(Causes.CONTAINED);
    return racesByText.computeIfAbsent(SqlShape.key(statement.text()), _ -> 1L << place);
  }

  /** Takes the next statement with its own race, if any, and gives all races that it depends on. */
  long follow(Action action, long own) {
    CapturedTransaction transaction = action.transaction;
    Effects effects = action.footprint.effects;
    long causes = own | transaction.stamping.causes;
    causes |= effects.readsSession() ? sessions.of(action).causes : 0;
    causes |= effects.usesAdvisoryLocks() ? advisoryLocks : 0;
    for (Map.Entry<Long, Taints> cause : taints.entrySet()) {
      if ((causes & cause.getKey()) == 0
          && (cause.getValue().reach(action.footprint.uses)
              || cause.getValue().reach(action.footprint.actual.beyondKeys))) {
        causes |= cause.getKey();
      }
    }
    followingPlans |= action.stamping.metDoubledKey ? own : 0;
    if (causes != 0) {
      taint(bounds.narrow(action.mayLock(), transaction), causes);
    }
    include(transaction, causes);
    return causes & RACES;
  }

  /** One of its requests may fail, and take all that it has done with it. */
  public void include(CapturedTransaction transaction, long causes) {
    if ((causes & ~transaction.stamping.causes) != 0) {
      taint(
          bounds.narrow(transaction.stamping.held(), transaction),
          causes & ~transaction.stamping.causes);
    }
    transaction.stamping.causes |= causes;
    if (causes != 0) {
      sessions.of(transaction).causes |= causes;
    }
    advisoryLocks |= transaction.mayHoldAdvisoryLocks ? causes : 0;
  }

  /** Notes a race that has no aftermath. */
  public void noteContained() {
    hasContained = true;
  }

  public boolean hasRaces() {
    return hasContained || !racesByText.isEmpty();
  }

  public Causes summary() {
    var stored = new TreeMap<>(tables);
    stored.replaceAll((_, causes) -> causes & ~UNLOGGED);
    return new Causes(stored, followingPlans);
  }

  /** Whether one of the races met a doubled key. */
  boolean followsPlans(long races) {
    return (followingPlans & races) != 0;
  }

  private void taint(List<Touch> locked, long causes) {
    for (long left = locked.isEmpty() ? 0 : causes & ~Causes.CONTAINED;
        left != 0;
        left &= left - 1) {
      long cause = Long.lowestOneBit(left);
      Taints own = taints.computeIfAbsent(cause, _ -> new Taints(schema));
      for (Touch rows : locked) {
        own.add(rows, Table.ALL).forEach(name -> tables.merge(name, cause, (a, b) -> a | b));
      }
    }
  }
}
