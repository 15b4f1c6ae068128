package reprise.postgres.capture.production;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.state.scan.Stakes;
import reprise.runtime.Futures;

/** A command's tries at reading production under one snapshot, and what they have learnt. */
public final class SnapshotAttempts {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotAttempts.class);
  private static final int LEAST = 6;
  private static final Duration FIRST_REST = Duration.ofMillis(100);
  private static final Duration LONGEST_REST = Duration.ofSeconds(5);
  private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);
  private static final Duration BETWEEN_LOGINS = Duration.ofSeconds(1);

  /** The relations that clients locked or changed under earlier tries. */
  public final Set<Long> contended = new ConcurrentSkipListSet<>();

  private final OffLoop loop;
  private final Duration patience;
  private final long began = System.nanoTime();
  private boolean trustsOwners;
  private int failures;
  private Duration rest = Duration.ZERO;

  /** It gives up once {@code patience} has run out, but not within its first few tries. */
  public SnapshotAttempts(OffLoop loop, Duration patience) {
    this.loop = loop;
    this.patience = patience;
  }

  public SnapshotAttempts(OffLoop loop) {
    this(loop, Duration.ofSeconds(CaptureSource.PATIENCE_SECONDS));
  }

  /** For a stop, which trusts owners as its start did. */
  public static SnapshotAttempts after(Optional<StartNotes> start, OffLoop loop) {
    var tries = new SnapshotAttempts(loop);
    tries.trustOwners(start.map(StartNotes::trustsOwners).orElse(true));
    return tries;
  }

  /** See {@link Stakes}. */
  public void trustOwners(boolean trusts) {
    trustsOwners = trusts;
  }

  public int failures() {
    return failures;
  }

  public boolean isOverdue() {
    return System.nanoTime() - began > patience.toNanos();
  }

  /** Gives the work a new reader each time that it is overtaken. */
  public <T> T repeat(ServerUrl url, String folder, Function<SnapshotReader, T> work) {
    return repeat(() -> once(url, folder, work));
  }

  /** The same for queries of the present that lock no table of the user's, and so need no guard. */
  public <T> T ask(ServerUrl url, String folder, Function<Database, T> work) {
    ServerUrl own = url.withApplication(ServerUrl.applicationOf(folder) + "asks");
    return repeat(
        () ->
            overtakenIfCutOff(
                () -> {
                  try (var database = open(url, () -> new Database(own))) {
                    return work.apply(database);
                  }
                }));
  }

  private <T> T repeat(Supplier<T> attempt) {
    while (true) {
      rest();
      try {
        return attempt.get();
      } catch (Overtaken overtaken) {
        count(overtaken);
      }
    }
  }

  public <T> T once(ServerUrl url, String folder, Function<SnapshotReader, T> work) {
    Supplier<SnapshotReader> login =
        () -> new SnapshotReader(url, folder, contended, patience, new Stakes(trustsOwners));
    return overtakenIfCutOff(
        () -> {
          try (var reader = open(url, login)) {
            return work.apply(reader);
          }
        });
  }

  private static <T> T overtakenIfCutOff(Supplier<T> work) {
    try {
      return work.get();
    } catch (Failure failure) {
      throw failure.code == Failure.Code.LINK_LOST
          ? new Overtaken(Failure.describe(failure))
          : failure;
    }
  }

  /** A login that gets no answer is no try, since no client stood in its way. */
  private <S> S open(ServerUrl url, Supplier<S> login) {
    long first = System.nanoTime();
    while (true) {
      try {
        return login.get();
      } catch (Failure failure) {
        if (failure.code != Failure.Code.LINK_LOST) {
          throw failure;
        } else if (System.nanoTime() - first > LONGEST_SILENCE.toNanos()) {
          throw Failure.failed(url + ": the server has not answered for two minutes");
        }
        LOG.warn("trying again: {}", Failure.describe(failure));
        loop.call(() -> Futures.sleep(loop.env(), BETWEEN_LOGINS));
      }
    }
  }

  /** Comes before each try. */
  public void rest() {
    loop.call(() -> Futures.sleep(loop.env(), rest));
  }

  /** Fails if that was the last try. */
  public void count(Overtaken overtaken) {
    if (++failures >= LEAST && isOverdue()) {
      throw Failure.failed(
          "gave way to production's clients %d times, last because %s: try again when that is over"
              .formatted(failures, overtaken.getMessage()));
    }
    LOG.warn("trying again with a later snapshot: {}", overtaken.getMessage());
    rest =
        Duration.ofMillis(
            Math.clamp(2 * rest.toMillis(), FIRST_REST.toMillis(), LONGEST_REST.toMillis()));
  }
}
