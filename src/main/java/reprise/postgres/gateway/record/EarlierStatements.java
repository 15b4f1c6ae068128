package reprise.postgres.gateway.record;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.model.Done;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.sql.text.Verb;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Reads the statements that a worker's sessions prepared before a capture. There may be hundreds of
 * thousands, so each text is read once, and off the loop.
 */
public final class EarlierStatements {
  /** Look-ups of host names wait for the same threads. */
  private static final int BATCH_CHARS = 64 << 10;

  /** How much of a statement that has not run is recorded. */
  enum Extent {
    /** Its text may hold a password. */
    NOTHING,
    /** The columns of a FETCH are those of a cursor that may be gone. */
    TEXT,
    TEXT_AND_COLUMNS;

    static Extent of(StatementShapes.Shape shape) {
      if (shape.secret() || shape.verb() == Verb.UNREPLAYED || !shape.executes().isEmpty()) {
        return NOTHING;
      }
      return shape.mayBeAnalysed() ? TEXT_AND_COLUMNS : TEXT;
    }
  }

  private final Env env;
  private final Function<String, StatementShapes.Shape> reader;
  private final Long2ObjectOpenHashMap<Extent> byHash = new Long2ObjectOpenHashMap<>();
  private CompletableFuture<Done> reading = Futures.done();

  /** {@code reader} may refuse a text. */
  public EarlierStatements(Env env, Function<String, StatementShapes.Shape> reader) {
    this.env = env;
    this.reader = reader;
  }

  /** Completes once all have been read. Sessions take turns. */
  public CompletableFuture<Done> read(List<ParsedStatement> statements) {
    var unread = new ArrayDeque<>(statements);
    unread.removeIf(it -> byHash.containsKey(it.textHash()));
    if (unread.isEmpty()) {
      return Futures.done();
    }
    return Futures.repeat(
        () -> {
          reading = reading.thenComposeAsync(_ -> readSome(unread), env);
          return reading.thenApply(_ -> !unread.isEmpty());
        });
  }

  Extent extentOf(ParsedStatement statement) {
    return byHash.getOrDefault(statement.textHash(), Extent.NOTHING);
  }

  private CompletableFuture<Done> readSome(ArrayDeque<ParsedStatement> unread) {
    var texts = new Long2ObjectOpenHashMap<String>();
    for (int chars = 0; chars < BATCH_CHARS && !unread.isEmpty(); ) {
      ParsedStatement next = unread.remove();
      if (!byHash.containsKey(next.textHash())) {
        texts.put(next.textHash(), next.sql.text());
        chars += next.sql.text().length();
      }
    }
    return env.offload(
            () -> {
              var read = new Long2ObjectOpenHashMap<Extent>();
              texts
                  .long2ObjectEntrySet()
                  .forEach(it -> read.put(it.getLongKey(), readOne(it.getValue())));
              return read;
            })
        .thenApply(
            read -> {
              byHash.putAll(read);
              return Done.DONE;
            });
  }

  private Extent readOne(String text) {
    try {
      return Extent.of(reader.apply(text));
    } catch (RuntimeException unreadable) {
      // It is no request of the capture. If it runs, it is read again.
      return Extent.NOTHING;
    }
  }
}
