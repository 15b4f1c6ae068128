package reprise.postgres.ordering;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.OrderKey;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.model.Touch;
import reprise.postgres.raw.Exchange;
import reprise.postgres.replay.Directions;

/** A request of the capture, before it has its place in the order. */
final class Step {
  /** Any touch keeps a step on its side of a schema change, which writes every table. */
  static final List<Touch> SCHEMA = List.of(Touch.row(Touch.Mode.READ, "#schema", 0));

  final Client client;
  final @Nullable Transaction transaction;
  final long time;
  final Directions directions;
  Request.Kind kind = Request.Kind.AUXILIARY;
  Request.Check check = Request.Check.EXACT;
  Statement statement = Statement.plain("");
  List<byte @Nullable []> arguments = List.of();
  Outcome outcome = Exchange.NOTHING;
  List<Touch> touches = List.of();
  List<Touch> reads = List.of();
  boolean closes;

  Step(Client client, @Nullable Transaction transaction, long time, Directions directions) {
    this.client = client;
    this.transaction = transaction;
    this.time = time;
    this.directions = directions;
  }

  /** Steps must be turned into requests in their order: the first of a transaction begins it. */
  Request toRequest(long place, long origin) {
    boolean opens = false;
    if (transaction != null) {
      if (transaction.block && !transaction.begun) {
        directions.flags.add(
            transaction.oneSnapshot
                ? Directions.Flag.BEGIN_REPEATABLE_READ
                : Directions.Flag.BEGIN_READ_COMMITTED);
        if (transaction.doomed) {
          directions.flags.add(Directions.Flag.GUARD);
        }
      }
      transaction.begun = true;
      opens = kind != Request.Kind.AUXILIARY && !transaction.opened;
      transaction.opened |= opens;
      transaction.closed |= closes;
    }
    return new Request(
        new OrderKey(place, 0),
        client.id,
        kind,
        opens,
        closes,
        Math.max(0, time - origin),
        new Call(statement, arguments, directions.encode()),
        touches.isEmpty() ? SCHEMA : touches,
        reads,
        outcome,
        check);
  }
}
