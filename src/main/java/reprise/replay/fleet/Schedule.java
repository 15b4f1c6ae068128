package reprise.replay.fleet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Decides which slice a free test database takes. A database goes on with the slice after its last
 * while it can, because that needs no restore. Then it takes work from the others, and races those
 * that are lost or slow. Databases that can skip forward, and not go back, take the slices in their
 * order instead. Times are in milliseconds.
 */
final class Schedule {
  private final int slices;
  private final BitSet finished = new BitSet();
  private final List<Try> running = new ArrayList<>();
  private final List<Long> restoreTimes = new ArrayList<>();
  private final List<Long> replayTimes = new ArrayList<>();

  /** Whether databases can only skip forward. */
  boolean inOrder;

  Schedule(int slices) {
    this.slices = slices;
  }

  /** Where one of that many databases begins, so that each has as many slices ahead of it. */
  OptionalInt firstFor(int rank, int databases) {
    int[] open = IntStream.range(0, slices).filter(slice -> !finished.get(slice)).toArray();
    return rank < open.length
        ? OptionalInt.of(
            open[inOrder ? rank : rank * open.length / Math.min(databases, open.length)])
        : OptionalInt.empty();
  }

  /** Whether a database that holds the slice's start should run it. It beats one that restores. */
  boolean isWorthTaking(int slice, long now) {
    return slice < slices
        && !finished.get(slice)
        && sound(slice, now, usual(now)).allMatch(Try::isRestoring);
  }

  /** The first from this one on that nobody sound is running or has been given. */
  OptionalInt firstFree(int from, IntPredicate given, long now) {
    Usual usual = usual(now);
    return IntStream.range(from, slices)
        .filter(it -> !finished.get(it) && !given.test(it))
        .filter(it -> sound(it, now, usual).findAny().isEmpty())
        .findFirst();
  }

  /**
   * For a database that must restore anyway. Of the stretches of slices that nobody sound is
   * running, it takes the one with most to spare: all of it, or the second half if a database is on
   * its way into it.
   */
  OptionalInt elsewhere(long now) {
    Usual usual = usual(now);
    var taken = (BitSet) finished.clone();
    var busy = new BitSet();
    running.stream().filter(one -> isSound(one, now, usual)).forEach(one -> busy.set(one.slice));
    taken.or(busy);
    taken.set(slices);
    OptionalInt best = OptionalInt.empty();
    double most = 0;
    for (int from = taken.nextClearBit(0); from < slices; ) {
      int end = taken.nextSetBit(from);
      boolean awaited = from > 0 && busy.get(from - 1);
      double spare = awaited ? (end - from) / 2.0 : end - from;
      if (spare > most) {
        most = spare;
        best = OptionalInt.of(awaited ? (from + end) / 2 : from);
      }
      from = taken.nextClearBit(end);
    }
    return best;
  }

  void restored(long time) {
    restoreTimes.add(time);
  }

  void begin(Try one) {
    running.add(one);
  }

  void end(Try one) {
    running.remove(one);
  }

  void finish(int slice) {
    finished.set(slice);
  }

  void replayed(long time) {
    replayTimes.add(time);
  }

  boolean isFinished(int slice) {
    return finished.get(slice);
  }

  boolean isComplete() {
    return finished.cardinality() == slices;
  }

  List<Try> running() {
    return List.copyOf(running);
  }

  /** False if a new try on another database would probably end sooner. */
  boolean isSound(Try one, long now) {
    return isSound(one, now, usual(now));
  }

  private Stream<Try> sound(int slice, long now, Usual usual) {
    return running.stream().filter(one -> one.slice == slice && isSound(one, now, usual));
  }

  private static boolean isSound(Try one, long now, Usual usual) {
    if (one.silent) {
      return false;
    }
    if (usual.replay.isEmpty()) {
      return true;
    }
    long anew = usual.restore + usual.replay.getAsLong();
    return one.isRestoring()
        ? now - one.started <= usual.restore + anew
        : one.timeLeft(now).orElse(0) <= anew;
  }

  /** How long a full restore and a slice's replay take on an ordinary database. */
  private record Usual(long restore, OptionalLong replay) {}

  private Usual usual(long now) {
    LongStream expected =
        running.stream()
            .flatMapToLong(
                one -> one.timeLeft(now).stream().map(left -> left + one.replayingFor(now)));
    return new Usual(
        lowMedian(restoreTimes.stream().mapToLong(Long::longValue)).orElse(0),
        lowMedian(
            replayTimes.isEmpty() ? expected : replayTimes.stream().mapToLong(Long::longValue)));
  }

  private static OptionalLong lowMedian(LongStream values) {
    long[] sorted = values.sorted().toArray();
    return sorted.length == 0
        ? OptionalLong.empty()
        : OptionalLong.of(sorted[(sorted.length - 1) / 2]);
  }
}
