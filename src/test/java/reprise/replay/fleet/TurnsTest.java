package reprise.replay.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.TableDigests;
import reprise.replay.Cut;

/** Runs {@link Turns} and {@link Shares} on databases that only take time. */
class TurnsTest {
  private static final long REQUESTS = 180_000_000;
  private static final long TICK = 500;
  private static final long RESTORE = 15_000;
  private static final long EDGES = 4000;

  /** When the run ends, when its first database has nothing left to do, and its tries. */
  private record Outcome(long end, long firstIdle, int tries, int slices) {}

  private static final class Database {
    final Seat seat;
    double slowness = 1;
    long lostAt = Long.MAX_VALUE;
    long replaysFrom;
    long idleSince;

    Database(int number) {
      seat = new Seat(number, null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 32})
  void equalDatabasesEndTogetherWithOneTryEach(int count) {
    Outcome run = run(count, _ -> {});
    assertThat(run.tries).isEqualTo(run.slices);
    assertThat(run.end - run.firstIdle).isLessThan(run.end / 10);
  }

  @ParameterizedTest
  @CsvSource({"8, 0", "8, 7", "32, 0", "32, 31"})
  void oneOfHalfTheSpeedCostsLittleMoreThanItsShare(int count, int slow) {
    long usual = run(count, _ -> {}).end;
    Outcome run = run(count, all -> all.get(slow).slowness = 2);
    assertThat(run.end).isLessThan((long) (1.1 * usual * count / (count - 0.5)));
  }

  @Test
  void aLostOnesSliceIsTakenBeforeLaterOnes() {
    long usual = run(8, _ -> {}).end;
    Outcome run = run(8, all -> all.get(3).lostAt = usual * 6 / 10);
    assertThat(run.tries).isLessThanOrEqualTo(run.slices + 2);
    assertThat(run.end).isLessThan(usual * 12 / 10);
  }

  private static Outcome run(int count, Consumer<List<Database>> change) {
    List<Long> cuts = Shares.cuts(1, REQUESTS + 1, count, 500, 400_000);
    var schedule = new Schedule(cuts);
    for (int slice = 0; slice < schedule.slices(); slice++) {
      long end = cuts.get(slice + 1);
      schedule.endAt(
          slice,
          new Cut(
              end,
              end - 1,
              TableDigests.NONE,
              new TreeMap<>(),
              Math.min(end + 1000, REQUESTS + 1)));
    }
    schedule.restored(RESTORE);
    List<Database> all = IntStream.range(0, count).mapToObj(Database::new).toList();
    change.accept(all);
    int tries = 0;
    long now = 0;
    for (; !schedule.isComplete(); now += TICK) {
      for (Database one : all) {
        advance(one, schedule, now);
      }
      long time = now;
      List<Database> alive = all.stream().filter(it -> it.lostAt > time).toList();
      for (Database one : alive) {
        OptionalInt slice =
            one.seat.busy
                ? OptionalInt.empty()
                : new Turns(schedule, alive.stream().map(it -> it.seat).toList(), now)
                    .choose(one.seat, schedule.unfinished());
        if (slice.isPresent()) {
          begin(one, slice.getAsInt(), schedule, now);
          tries++;
        }
      }
    }
    long firstIdle =
        all.stream().filter(it -> !it.seat.busy).mapToLong(it -> it.idleSince).min().orElseThrow();
    return new Outcome(now, firstIdle, tries, schedule.slices());
  }

  private static void begin(Database one, int slice, Schedule schedule, long now) {
    Seat seat = one.seat;
    seat.latest = new Try(slice, seat.number, schedule.length(slice), now);
    schedule.begin(seat.latest);
    seat.setOut(schedule.from(slice), schedule.end(slice), now);
    double setup = (seat.loadsAnew ? RESTORE : 0) + EDGES + seat.loadingOver * Turns.LOAD_MILLIS;
    one.replaysFrom = now + (long) (one.slowness * setup);
  }

  private static void advance(Database one, Schedule schedule, long now) {
    Try running = one.seat.latest;
    if (!one.seat.busy) {
      return;
    }
    running.silent = now >= one.lostAt;
    if (!running.silent && now >= one.replaysFrom) {
      running.observe((long) ((now - one.replaysFrom) / Turns.REPLAY_MILLIS / one.slowness), now);
    }
    boolean overtaken = schedule.isFinished(running.slice);
    if (overtaken || running.replayed() >= running.requests()) {
      schedule.end(running);
      one.seat.busy = false;
      one.idleSince = now;
      if (overtaken) {
        one.seat.reach = Seat.NOWHERE;
      } else {
        schedule.finish(running.slice);
        schedule.replayed(running, now);
      }
    }
  }
}
