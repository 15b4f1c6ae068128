package reprise.postgres.replay;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Statement;
import reprise.postgres.objects.StoredCalls;
import reprise.postgres.text.FreshCalls;
import reprise.sqltext.SqlShape;

/** Finds the {@link Shape} of each statement, whatever comments are around it. For one loop. */
final class Shapes {
  /** A text's weight counts this much more, for the objects of its shape. */
  private static final int OVERHEAD = 256;

  private static final long MOST_WEIGHT = 8 << 20;

  private final Attempt.Ticket ticket;
  private final Cache<Key, Shape> known;

  /** A step asks several times in a row. */
  private @Nullable Found latest;

  record Key(String text, boolean inline) {}

  private record Found(Statement statement, SqlShape parts, Shape shape) {}

  Shapes(Attempt.Ticket ticket, Cache<Key, Shape> known) {
    this.ticket = ticket;
    this.known = known;
  }

  /** For all of a gateway's loops to share. No text is too long to be kept. */
  static Cache<Key, Shape> newCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumWeight(MOST_WEIGHT)
        .<Key, Shape>weigher((key, _) -> Math.min(key.text.length(), 1 << 20) + OVERHEAD)
        .build();
  }

  Shape of(Statement captured) {
    return find(captured).shape;
  }

  /** The text to send, with its client's comments. */
  String text(Call call, Directions directions) {
    Found found = find(call.statement());
    Shape shape = StoredCalls.areAmong(directions.given) ? withStandIns(found) : found.shape;
    String text = shape.text.apply(call.arguments());
    SqlShape parts = found.parts;
    return parts.lead().isEmpty() && parts.tail().isEmpty()
        ? text
        : parts.lead() + text + parts.tail();
  }

  private Shape withStandIns(Found found) {
    Shape shape = found.shape.withStandIns;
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
      Shape shape = known.get(new Key(parts.text(), captured.inline()), this::analyse);
      latest = new Found(captured, parts, shape);
    }
    return latest;
  }

  private Shape analyse(Key key) {
    var shape = new Shape(key.text, key.inline, ticket.databaseName());
    shape.usesChangedTypes = ticket.isChangedTypeIn(key.text);
    return shape;
  }
}
