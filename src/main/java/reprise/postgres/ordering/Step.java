package reprise.postgres.ordering;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.objects.Footprint;
import reprise.postgres.objects.LockedRows;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.Directions;

/** A request of the capture, before it has its place in the order. */
final class Step {
  /** Any touch keeps a step on its side of a schema change, which writes every table. */
  static final List<Touch> SCHEMA = List.of(Touch.row(Touch.Mode.READ, "#schema", 0));

  static final List<Footprint.Cells> SCHEMA_CELLS = Watchlist.allColumns(SCHEMA);
  static final Statement NO_STATEMENT = Statement.plain("");

  /** Binding second queries costs two round trips, and their planning. */
  private static final long WORTH_BINDING_MICROS = 10_000;

  final Client client;
  final @Nullable Transaction transaction;
  final long time;
  final Directions directions;
  Request.Kind kind = Request.Kind.AUXILIARY;
  Request.Check check = Request.Check.EXACT;
  Statement statement = NO_STATEMENT;
  List<byte @Nullable []> arguments = List.of();
  Outcome outcome = Exchange.NOTHING;
  List<Touch> reads = List.of();
  boolean closes;

  /** The statement that it runs, if any. */
  @Nullable Action action;

  private final List<List<Touch>> touches = new ArrayList<>(2);
  private long place;
  private boolean opens;

  Step(Client client, @Nullable Transaction transaction, long time, Directions directions) {
    this.client = client;
    this.transaction = transaction;
    this.time = time;
    this.directions = directions;
  }

  /** Adds to its stamp. The list must not change afterwards. */
  Step touch(List<Touch> more) {
    touches.add(more);
    return this;
  }

  /** Steps must be settled in their order: the first of a transaction begins it. */
  void settle(long place) {
    this.place = place;
    if (transaction != null) {
      if (transaction.block && !transaction.begun) {
        directions.flags.add(
            transaction.oneSnapshot
                ? Directions.Flag.BEGIN_REPEATABLE_READ
                : Directions.Flag.BEGIN_READ_COMMITTED);
        directions.accessMode = transaction.accessMode;
        if (transaction.doomed) {
          directions.flags.add(Directions.Flag.GUARD);
        }
      }
      transaction.begun = true;
      opens = kind != Request.Kind.AUXILIARY && !transaction.opened;
      transaction.opened |= opens;
      transaction.closed |= closes;
    }
  }

  /** Any thread may call this once the step is settled. */
  Request toRequest(ClockJumps times) {
    if (action != null) {
      action.describe(this);
    }
    List<Touch> stamp = Touches.union(touches);
    var request =
        new Request(
            new OrderKey(place, 0),
            client.id,
            kind,
            opens,
            closes,
            times.elapsedAt(time),
            new Call(statement, arguments, directions.encode()),
            stamp.isEmpty() ? SCHEMA : stamp,
            reads,
            outcome,
            check);
    return !stamp.isEmpty() && restsOnItsSnapshot() ? request.splitIfSlow() : request;
  }

  /** Has a slow query's second queries bound with it, so that no commit need wait for its end. */
  void bindSecondQueries(Action query) {
    Exchange call = query.call;
    if (call.outcome.micros() >= WORTH_BINDING_MICROS
        && (directions.is(Directions.Flag.REPEATABLE)
            || call.rowOrder.length > 0
            || (check == Request.Check.ROW_COUNT && call.chosenRows.length > 0))
        && !(query.transaction.oneSnapshot || query.failed() || query.isSkipped())
        && LockedRows.raisedNothing(call)
        && query.footprint.isDecidedAtBind()) {
      query.transaction.block = true;
      directions.flags.add(Directions.Flag.BINDS_SECOND_QUERIES);
    }
  }

  /** A second query, which may be needed to judge ties, must see the rows that the first saw. */
  private boolean restsOnItsSnapshot() {
    return action != null
        && (directions.action == Directions.Action.RUN
            || directions.action == Directions.Action.LAST_TRY)
        && (directions.is(Directions.Flag.BEGIN_REPEATABLE_READ)
            || directions.is(Directions.Flag.BINDS_SECOND_QUERIES)
            || !directions.is(Directions.Flag.REPEATABLE))
        && action.footprint.isDecidedAtBind();
  }
}
