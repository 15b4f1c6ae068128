package reprise.replay.fleet;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * Decides which slice a free database takes, if databases can skip forward and cannot go back. Each
 * slice goes to the one that would be at its cut soonest. Times are in milliseconds.
 */
final class Turns {
  /** About what a request's rows take to load, and what it takes to replay until that is known. */
  static final double LOAD_MILLIS = 0.0005;

  static final double REPLAY_MILLIS = 0.05;

  /** A slice's preparation and its last comparison. */
  private static final long EDGES_MILLIS = 4000;

  /** A try that is not yet overdue is given this long to show its pace. */
  private static final long GRACE_MILLIS = 30_000;

  /** A second try must be expected to take no more than this share of what the first has left. */
  private static final double WINNING_SHARE = 0.8;

  /** When a database will be free, and what it can then reach. */
  private record Outlook(long freeIn, long reach) {}

  private final Schedule schedule;
  private final List<Seat> usable;
  private final long now;
  private final OptionalLong restore;
  private final double perRequest;

  Turns(Schedule schedule, List<Seat> usable, long now) {
    this.schedule = schedule;
    this.usable = usable;
    this.now = now;
    restore = schedule.usualRestore();
    perRequest = schedule.usualPerRequest(now).orElse(REPLAY_MILLIS);
  }

  /** {@code open} are the slices that may begin and are not finished, in their order. */
  OptionalInt choose(Seat free, List<Integer> open) {
    var others = new LinkedHashMap<Seat, Outlook>();
    usable.stream().filter(it -> !it.equals(free)).forEach(it -> others.put(it, outlookOf(it)));
    for (int slice : open) {
      if (!heardTriesAt(slice).isEmpty()) {
        continue;
      }
      long from = schedule.from(slice);
      ToLongFunction<Outlook> arrival = it -> it.freeIn + timeTo(from, it.reach);
      Seat rival =
          others.entrySet().stream()
              .min(Comparator.comparingLong(it -> arrival.applyAsLong(it.getValue())))
              .filter(it -> arrival.applyAsLong(it.getValue()) < timeTo(from, free.reach))
              .map(Map.Entry::getKey)
              .orElse(null);
      if (rival == null) {
        return OptionalInt.of(slice);
      }
      others.computeIfPresent(
          rival,
          (_, it) -> new Outlook(arrival.applyAsLong(it) + timeFor(slice), schedule.end(slice)));
    }
    return open.stream()
        .map(this::heardTriesAt)
        .filter(tries -> tries.size() == 1 && canBeat(free, tries.getFirst()))
        .map(List::getFirst)
        .max(Comparator.comparingLong(this::timeLeft))
        .map(it -> OptionalInt.of(it.slice))
        .orElse(OptionalInt.empty());
  }

  private boolean canBeat(Seat free, Try first) {
    long from = schedule.from(first.slice);
    long own = timeTo(from, free.reach);
    return first.testDatabase != free.number
        && now - first.started > Math.min(GRACE_MILLIS, EDGES_MILLIS + timeFor(first.slice))
        && own + EDGES_MILLIS + timeFor(first.slice) < WINNING_SHARE * leastTimeLeft(first)
        && usable.stream()
            .noneMatch(
                it -> !it.busy && it.number != first.testDatabase && timeTo(from, it.reach) < own);
  }

  /** Whether a try that has lost should run on, since its database then needs no restore. */
  boolean isWorthFinishing(Try lost) {
    return !lost.silent && leastTimeLeft(lost) < timeTo(schedule.end(lost.slice), Seat.NOWHERE);
  }

  /** A few slow seconds, such as a checkpoint's, say little about the rest. */
  private long leastTimeLeft(Try one) {
    return Math.min(timeLeft(one), one.timeLeftOnAverage(now).orElse(Long.MAX_VALUE));
  }

  private List<Try> heardTriesAt(int slice) {
    return schedule.running().stream().filter(it -> it.slice == slice && !it.silent).toList();
  }

  private Outlook outlookOf(Seat seat) {
    if (!seat.busy) {
      return new Outlook(0, seat.reach);
    }
    Try running = seat.latest;
    return new Outlook(
        running != null && schedule.running().contains(running)
            ? timeLeft(running)
            : loadLeft(seat),
        seat.reach);
  }

  private long timeLeft(Try one) {
    if (one.isRestoring()) {
      return usable.stream().filter(it -> one.equals(it.latest)).mapToLong(this::loadLeft).sum()
          + timeFor(one.slice);
    }
    return one.timeLeft(now).orElse(Math.max(0, timeFor(one.slice) - one.replayingFor(now)));
  }

  /** One that is overdue is taken to need as long again. Until any restore has ended, none is. */
  private long loadLeft(Seat seat) {
    long usual =
        (seat.loadsAnew ? restore.orElse(0) : 0)
            + (long) (seat.loadingOver * LOAD_MILLIS)
            + EDGES_MILLIS;
    return restore.isEmpty() ? 0 : Math.abs(seat.loadingSince + usual - now);
  }

  private long timeTo(long cut, long reach) {
    return reach <= cut
        ? (long) ((cut - reach) * LOAD_MILLIS)
        : restore.orElse(0) + 2 * EDGES_MILLIS + (long) (cut * LOAD_MILLIS);
  }

  private long timeFor(int slice) {
    return EDGES_MILLIS + (long) (schedule.length(slice) * perRequest);
  }
}
