package reprise.postgres.order.output;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.analysis.footprint.LockedRows;
import reprise.postgres.analysis.footprint.Mend;
import reprise.postgres.analysis.tables.Cells;
import reprise.postgres.directions.Directions;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.TouchSet;
import reprise.postgres.order.model.TransactionState;
import reprise.postgres.order.model.Watchlist;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;

/** A request of the capture, before it has its place in the order. */
public final class PendingStep {
  /** Any touch keeps a step on its side of a schema change, which writes every table. */
  public static final List<Touch> SCHEMA = List.of(Touch.row(Touch.Mode.READ, "#schema", 0));

  public static final List<Cells> SCHEMA_CELLS = Watchlist.allColumns(SCHEMA);
  private static final Statement NO_STATEMENT = Statement.plain("");

  /** Binding second queries costs two round trips, and their planning. */
  private static final long WORTH_BINDING_MICROS = 10_000;

  public final CapturedSession client;
  public final @Nullable CapturedTransaction transaction;
  public final long time;
  public final Directions directions;
  public Request.Kind kind = Request.Kind.AUXILIARY;
  public Request.Check check = Request.Check.EXACT;
  public Statement statement = NO_STATEMENT;
  public List<byte @Nullable []> arguments = List.of();
  public Outcome outcome = Exchange.NOTHING;
  List<Touch> reads = List.of();
  public boolean closes;

  /** The statement that it runs, if any. */
  public @Nullable Action action;

  /** Gives its directions their edits. */
  public @Nullable Mend mend;

  private final List<List<Touch>> touches = new ArrayList<>(2);
  private long place;
  private boolean opens;

  public PendingStep(
      CapturedSession client,
      @Nullable CapturedTransaction transaction,
      long time,
      Directions directions) {
    this.client = client;
    this.transaction = transaction;
    this.time = time;
    this.directions = directions;
  }

  /** The step that runs a statement in the given way. */
  public static PendingStep of(Action action, Directions.Action how) {
    CapturedTransaction transaction = action.transaction;
    var step =
        new PendingStep(transaction.client, transaction, action.call.sent(), new Directions(how));
    step.action = action;
    return step;
  }

  /** Adds to its stamp. The list must not change afterwards. */
  public PendingStep touch(List<Touch> more) {
    touches.add(more);
    return this;
  }

  /** Steps must be settled in their order: the first of a transaction begins it. */
  void settle(long place) {
    this.place = place;
    if (transaction != null) {
      if (transaction.stamping.block && !transaction.stamping.begun) {
        if (transaction.head == null) {
          directions.flags.add(
              transaction.oneSnapshot
                  ? Directions.Flag.BEGIN_REPEATABLE_READ
                  : Directions.Flag.BEGIN_READ_COMMITTED);
          directions.accessMode = transaction.accessMode;
        }
        if (transaction.doomed) {
          directions.flags.add(Directions.Flag.GUARD);
        }
      }
      transaction.stamping.begun = true;
      TransactionState whole = transaction.firstPart().stamping;
      opens = kind != Request.Kind.AUXILIARY && !whole.opened;
      whole.opened |= opens;
      whole.closed |= closes;
    }
  }

  /** Any thread may call this once the step is settled. */
  Request toRequest(ClockJumps times) {
    if (action != null) {
      new StatementDescription(action).fillIn(this);
    }
    if (mend != null) {
      directions.edits = mend.encode();
    }
    List<Touch> stamp = QueueStamps.narrow(this, TouchSet.union(touches));
    var request =
        new Request(
            new OrderKey(place, 0),
            client.id,
            kind,
            opens,
            closes,
            times.elapsedAt(time + delayOnAReplica()),
            new Call(
                isOnAReplica() && kind != Request.Kind.AUXILIARY
                    ? statement.onAReplica()
                    : statement,
                arguments,
                directions.encode()),
            stamp.isEmpty() ? SCHEMA : stamp,
            reads,
            outcome,
            check);
    Request split = request.splitIfSlow();
    return split.snapshotNode() && !stamp.isEmpty() && restsOnItsSnapshot() ? split : request;
  }

  private boolean isOnAReplica() {
    return (client.id & Exchange.REPLICA_SESSION) != 0;
  }

  /** The order goes by earlier times than those at which a replica's statements are due. */
  private long delayOnAReplica() {
    if (transaction == null || !isOnAReplica()) {
      return 0;
    }
    Exchange call =
        action != null
            ? action.call
            : transaction.end != null || transaction.actions.isEmpty()
                ? transaction.end
                : transaction.actions.getLast().call;
    return call == null ? 0 : Math.max(0, call.sight.ahead() + call.sight.due());
  }

  /** Has a slow query's second queries bound with it, so that no commit need wait for its end. */
  public void bindSecondQueries(Action query) {
    Exchange call = query.call;
    if (call.outcome.micros() >= WORTH_BINDING_MICROS
        && (directions.is(Directions.Flag.REPEATABLE)
            || call.rowOrder.length > 0
            || (check == Request.Check.ROW_COUNT && call.chosenRows.length > 0))
        && !(query.transaction.oneSnapshot || query.failed() || query.isSkipped())
        && LockedRows.raisedNothing(call)
        && query.footprint.isDecidedAtBind()) {
      query.transaction.stamping.block = true;
      directions.flags.add(Directions.Flag.BINDS_SECOND_QUERIES);
    }
  }

  /** A second query, which may be needed to judge ties, must see the rows that the first saw. */
  private boolean restsOnItsSnapshot() {
    return action != null
        && !directions.is(Directions.Flag.SHARES_SNAPSHOTS)
        && (directions.action == Directions.Action.RUN
            || directions.action == Directions.Action.LAST_TRY)
        && (directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)
            || directions.is(Directions.Flag.BINDS_SECOND_QUERIES)
            || !directions.is(Directions.Flag.REPEATABLE))
        && action.footprint.isDecidedAtBind();
  }
}
