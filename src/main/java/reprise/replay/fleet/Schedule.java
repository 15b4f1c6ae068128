package reprise.replay.fleet;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.replay.Cut;

/**
 * Decides which slice a free test database takes. A database goes on with the slice after its last
 * while it can, because that needs no restore. Then it takes work from the others, and races those
 * that are lost or slow. Databases that can skip forward, and not go back, take {@link Turns}
 * instead. Times are in milliseconds.
 */
final class Schedule {
  private final List<Long> positions;

  /** By slice, where its rows are compared, if that is past its end. */
  private final Map<Integer, Long> ends = new HashMap<>();

  private final BitSet finished = new BitSet();
  private final List<Try> running = new ArrayList<>();
  private final List<Long> restoreTimes = new ArrayList<>();
  private final List<Double> timesPerRequest = new ArrayList<>();

  /** Whether databases can only skip forward. */
  boolean inOrder;

  Schedule(List<Long> positions) {
    this.positions = new ArrayList<>(positions);
  }

  int slices() {
    return positions.size() - 1;
  }

  /** Where each slice begins, and then where the last ends. */
  List<Long> positions() {
    return List.copyOf(positions);
  }

  long from(int slice) {
    return positions.get(slice);
  }

  /** The position up to which the slice runs. */
  long end(int slice) {
    return ends.getOrDefault(slice, from(slice + 1));
  }

  long length(int slice) {
    return end(slice) - from(slice);
  }

  /** Takes the cut behind a slice, which may be a new last one. */
  void endAt(int slice, Cut cut) {
    if (slice == slices()) {
      positions.add(cut.position());
    }
    ends.put(slice, cut.comparedAt());
  }

  List<Integer> unfinished() {
    return IntStream.range(0, slices()).filter(slice -> !finished.get(slice)).boxed().toList();
  }

  /** Where one of that many databases begins, so that each has as many slices ahead of it. */
  OptionalInt firstFor(int rank, int databases) {
    int[] open = IntStream.range(0, slices()).filter(slice -> !finished.get(slice)).toArray();
    return rank < open.length
        ? OptionalInt.of(
            open[inOrder ? rank : rank * open.length / Math.min(databases, open.length)])
        : OptionalInt.empty();
  }

  /** Whether a database that holds the slice's start should run it. It beats one that restores. */
  boolean isWorthTaking(int slice, long now) {
    return slice < slices()
        && !finished.get(slice)
        && sound(slice, now, usual(now)).allMatch(Try::isRestoring);
  }

  /**
   * For a database that must restore anyway. Of the stretches of slices that nobody sound is
   * running, it takes the one with most to spare: all of it, or the second half if a database is on
   * its way into it.
   */
  OptionalInt elsewhere(long now) {
    Usual usual = usual(now);
    int slices = slices();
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

  void replayed(Try one, long now) {
    timesPerRequest.add((double) one.replayingFor(now) / one.requests());
  }

  boolean isFinished(int slice) {
    return finished.get(slice);
  }

  boolean isComplete() {
    return finished.cardinality() == slices();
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
    if (usual.perRequest.isEmpty()) {
      return true;
    }
    long anew = usual.restore + Math.round(usual.perRequest.getAsDouble() * one.requests());
    return one.isRestoring()
        ? now - one.started <= usual.restore + anew
        : one.timeLeft(now).orElse(0) <= anew;
  }

  /** How long a full restore and a request's replay take on an ordinary database. */
  private record Usual(long restore, OptionalDouble perRequest) {}

  private Usual usual(long now) {
    return new Usual(usualRestore().orElse(0), usualPerRequest(now));
  }

  OptionalLong usualRestore() {
    return lowMedian(restoreTimes.stream().mapToDouble(it -> it)).stream()
        .mapToLong(Math::round)
        .findAny();
  }

  OptionalDouble usualPerRequest(long now) {
    DoubleStream expected =
        running.stream()
            .flatMapToDouble(
                one ->
                    one.timeLeft(now).stream()
                        .mapToDouble(
                            left -> (double) (left + one.replayingFor(now)) / one.requests()));
    return lowMedian(
        timesPerRequest.isEmpty() ? expected : timesPerRequest.stream().mapToDouble(it -> it));
  }

  private static OptionalDouble lowMedian(DoubleStream values) {
    double[] sorted = values.sorted().toArray();
    return sorted.length == 0
        ? OptionalDouble.empty()
        : OptionalDouble.of(sorted[(sorted.length - 1) / 2]);
  }
}
