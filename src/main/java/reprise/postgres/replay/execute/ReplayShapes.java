package reprise.postgres.replay.execute;

import com.github.benmanes.caffeine.cache.Cache;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Statement;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.connection.PreparedTransactions;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.change.ChangedTypes;
import reprise.postgres.sql.text.FreshCalls;
import reprise.postgres.sql.text.RowVersions;
import reprise.runtime.Caches;
import reprise.sqltext.SqlShape;

/**
 * Finds the {@link ReplayShape} of each statement, whatever comments are around it. For one loop.
 */
final class ReplayShapes {
  /** A text's weight counts this much more, for the objects of its shape. */
  private static final int OVERHEAD = 256;

  private static final long MOST_WEIGHT = 8 << 20;

  private final ReplayAttempt.Ticket ticket;
  private final Cache<Key, ReplayShape> known;

  /** A step asks several times in a row. */
  private @Nullable Found latest;

  record Key(String text, boolean inline) {}

  private record Found(Statement statement, SqlShape parts, ReplayShape shape) {}

  ReplayShapes(ReplayAttempt.Ticket ticket, Cache<Key, ReplayShape> known) {
    this.ticket = ticket;
    this.known = known;
  }

  /** For all of a gateway's loops to share. No text is too long to be kept. */
  static Cache<Key, ReplayShape> newCache() {
    return Caches.ofWeight(MOST_WEIGHT, key -> Math.min(key.text.length(), 1 << 20) + OVERHEAD);
  }

  ReplayShape of(Statement captured) {
    return find(captured).shape;
  }

  /** The text to send, with its client's comments. */
  String text(Call call, Directions directions) {
    Found found = find(call.statement());
    ReplayShape shape =
        StoredCalls.areAmong(directions.inputs.given) ? withStandIns(found) : found.shape;
    String text = shape.text.apply(call.arguments());
    boolean holds = directions.is(Directions.Flag.VERSION_HOLDS);
    if (holds || directions.is(Directions.Flag.VERSION_IS_STALE)) {
      text = RowVersions.decided(text, holds);
    } else if (directions.action == Directions.Action.TWO_PHASE) {
      text +=
          " " + PreparedTransactions.id(ticket.databaseName().test(), call.arguments().getFirst());
    }
    SqlShape parts = found.parts;
    return parts.lead().isEmpty() && parts.tail().isEmpty()
        ? text
        : parts.lead() + text + parts.tail();
  }

  private ReplayShape withStandIns(Found found) {
    ReplayShape shape = found.shape.withStandIns;
    if (shape == null) {
      shape = analyse(new Key(FreshCalls.withStandIns(found.parts.text()), found.shape.inline));
      found.shape.withStandIns = shape;
    }
    return shape;
  }

  @SuppressWarnings("ReferenceEquality") // An equal statement is only looked up again.
  private Found find(Statement captured) {
    if (latest == null || latest.statement != captured) {
      SqlShape parts = SqlShape.of(captured.text());
      ReplayShape shape = known.get(new Key(parts.text(), captured.inline()), this::analyse);
      latest = new Found(captured, parts, shape);
    }
    return latest;
  }

  private ReplayShape analyse(Key key) {
    var shape = new ReplayShape(key.text, key.inline, ticket.databaseName(), ticket.tableMakers());
    shape.usesChangedTypes = ticket.isChangedTypeIn(key.text);
    ChangedTypes changed = ticket.overrides().changedTypes();
    if (shape.usesChangedTypes && changed != null) {
      shape.steadyParameters = changed.spare(key.text);
    }
    return shape;
  }
}
