package reprise.store.sql.table;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgtypes.SqlError;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Where one loop's statements wait for memory. A statement grows only by what it reads, so it waits
 * before a read: while too many bytes are on their way, or while what earlier reads became has not
 * been let go. The earliest transaction goes first, so that it ends and makes room.
 */
public final class ReadQueue {

  /** The row size of a table that has not been read yet. */
  private static final int FIRST_GUESS_BYTES = 32 << 10;

  private static final int MOST_TABLES = 10_000;

  /** Room is made on other loops too, which is cheaper to poll for than to announce. */
  private static final Duration POLL = Duration.ofMillis(1);

  private final @Nullable Env env;
  private final long limit;
  private final Pressure pressure;
  private final Map<String, RowSize> rowSizes = new HashMap<>();
  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiting::position).thenComparingLong(Waiting::age));
  private long underWay;
  private long transactions;
  private @Nullable Long heldBackSince;
  private boolean draining;
  private boolean pollDue;

  /** What the rows that were read fill next. */
  public interface Pressure {
    /** Whether a read of that size never waits, in a transaction that holds so much. */
    boolean spares(long readBytes, long heldBytes);

    /** Whether there is no room now for the request at a position, or for any later one. */
    boolean holdsBack(long position);

    /** Where waiting can end in an error, the size of the pieces that a small transaction reads. */
    default long pieceBytes() {
      return 0;
    }

    /** The error for the reads that it holds back, once none has got past it for so long. */
    default @Nullable SqlError givesUpAfter(Duration standstill) {
      return null;
    }
  }

  private record Waiting(
      long position, long age, long bytes, Runnable start, Consumer<SqlError> giveUp) {}

  /** The size to expect of a table's rows. It follows large rows at once, and small ones slowly. */
  static final class RowSize {
    int bytes = FIRST_GUESS_BYTES;
    private boolean guessed = true;

    /** Takes the largest row of a read or a write, or 0 if it had none. */
    void note(int largest) {
      if (largest > 0) {
        bytes = guessed ? largest : Math.max(largest, bytes - bytes / 64);
        guessed = false;
      }
    }
  }

  /** {@code limit} is how many bytes may be on their way. */
  public ReadQueue(Env env, long limit, Pressure pressure) {
    this.env = env;
    this.limit = limit;
    this.pressure = pressure;
  }

  private ReadQueue() {
    env = null;
    limit = Long.MAX_VALUE;
    pressure =
        new Pressure() {
          @Override
          public boolean spares(long readBytes, long heldBytes) {
            return true;
          }

          @Override
          public boolean holdsBack(long position) {
            return false;
          }
        };
  }

  /** For reads that need never wait. */
  public static ReadQueue unlimited() {
    return new ReadQueue();
  }

  long nextAge() {
    return ++transactions;
  }

  RowSize rowSize(String table) {
    if (rowSizes.size() > MOST_TABLES) {
      rowSizes.clear();
    }
    RowSize known = rowSizes.get(table);
    return known != null ? known : rowSizes.computeIfAbsent(table, _ -> new RowSize());
  }

  /**
   * How many of the wanted rows to read now. A transaction that is still small takes a piece that
   * need not wait, since only reading shows whether it stays small.
   */
  int rowsNow(Workspace reader, int wanted, long bytesEach) {
    return pressure.pieceBytes() == 0
            || reader.bytesInPieces >= Memory.ALWAYS_BYTES
            || mayStart(reader, wanted * bytesEach)
        ? wanted
        : Math.clamp(pressure.pieceBytes() / bytesEach, 1, wanted);
  }

  private boolean mayStart(Workspace reader, long bytes) {
    return waiting.isEmpty() && hasRoomFor(bytes) && !pressure.holdsBack(reader.position());
  }

  /** Completes once there is room for a write of about that many bytes. */
  CompletableFuture<Done> awaitRoom(Workspace writer, long bytes) {
    return admit(writer, 0, writer.memory.held() + bytes, Futures::done, null);
  }

  /**
   * Runs a read of about that many bytes, once there is room. {@code size} is for a read of one
   * row, which cannot be made smaller. That fails for want of room only if it does turn out large.
   */
  <T> CompletableFuture<T> read(
      Workspace reader,
      long bytes,
      Supplier<CompletableFuture<T>> read,
      @Nullable ToIntFunction<T> size) {
    return admit(reader, bytes, reader.memory.held(), read, size);
  }

  private <T> CompletableFuture<T> admit(
      Workspace reader,
      long bytes,
      long held,
      Supplier<CompletableFuture<T>> read,
      @Nullable ToIntFunction<T> size) {
    if (env == null || pressure.spares(bytes, held)) {
      return read.get();
    }
    long position = reader.position();
    if (mayStart(reader, bytes)) {
      heldBackSince = null;
      CompletableFuture<T> reading = read.get();
      return reading.isDone() ? reading : counted(bytes, reading, new CompletableFuture<>());
    }
    var answer = new CompletableFuture<T>();
    long since = env.nanoTime();
    Supplier<CompletableFuture<T>> begin =
        () -> {
          reader.waitedNanos += env.nanoTime() - since;
          return Futures.done().thenRun(reader.memory::requireOpen).thenCompose(_ -> read.get());
        };
    Consumer<SqlError> giveUp =
        size == null
            ? answer::completeExceptionally
            : noRoom -> counted(bytes, ifSmall(begin.get(), size, noRoom), answer);
    waiting.add(
        new Waiting(
            position, reader.age, bytes, () -> counted(bytes, begin.get(), answer), giveUp));
    // Not at once: the caller has yet to say what becomes of the rows.
    env.execute(this::drain);
    return answer;
  }

  private <T> CompletableFuture<T> ifSmall(
      CompletableFuture<T> reading, ToIntFunction<T> size, SqlError noRoom) {
    return reading.thenApply(
        rows -> {
          if (size.applyAsInt(rows) > pressure.pieceBytes()) {
            throw noRoom;
          }
          return rows;
        });
  }

  /** The bytes count until the statement has dealt with them. */
  private <T> CompletableFuture<T> counted(
      long bytes, CompletableFuture<T> reading, CompletableFuture<T> answer) {
    underWay += bytes;
    reading.whenComplete(
        (rows, error) -> {
          if (error == null) {
            answer.complete(rows);
          } else {
            answer.completeExceptionally(error);
          }
          underWay -= bytes;
          drain();
        });
    return answer;
  }

  private boolean hasRoomFor(long bytes) {
    return underWay == 0 || underWay + bytes <= limit;
  }

  private void drain() {
    if (draining) {
      return;
    }
    draining = true;
    while (!waiting.isEmpty() && hasRoomFor(waiting.element().bytes)) {
      if (!pressure.holdsBack(waiting.element().position)) {
        heldBackSince = null;
        waiting.remove().start.run();
        continue;
      }
      SqlError noRoom = pressure.givesUpAfter(standstill());
      if (noRoom == null) {
        pollSoon();
        break;
      }
      waiting.remove().giveUp.accept(noRoom);
    }
    draining = false;
  }

  private Duration standstill() {
    long now = Objects.requireNonNull(env).nanoTime();
    if (heldBackSince == null) {
      heldBackSince = now;
    }
    return Duration.ofNanos(now - heldBackSince);
  }

  private void pollSoon() {
    if (env != null && !pollDue) {
      pollDue = true;
      env.schedule(
          POLL,
          () -> {
            pollDue = false;
            drain();
          });
    }
  }
}
