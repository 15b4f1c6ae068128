package reprise.postgres.analysis.generated;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.SerializableSupplier;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.raw.Exchange;

/**
 * Finds the draws that only look like one run, since their sequence was set back unseen: with the
 * statements that ran beside them, they took more values than lie between all their bounds. Nor
 * does a remembered bound prove anything once a transaction that bypasses the gateways has moved a
 * sequence. The first question costs three passes over the records.
 */
final class FalseRuns {
  /** One statement's draws, and the totals of those and its neighbours'. */
  private static final class Run {
    final Exchange.Draw draw;
    final long session;
    final long end;
    final long step;

    /** In steps from its own bound. */
    long lowest;

    long highest;
    long taken;

    Run(Exchange record, Exchange.Draw draw, long step) {
      this.draw = draw;
      this.step = step;
      session = record.session;
      end = record.end;
      highest = draw.count();
      taken = draw.count();
    }

    /** Adds a neighbour's draws. Returns whether all still have room. */
    boolean admit(Exchange record, Exchange.Draw other) {
      if (other.before() == Long.MIN_VALUE || other.before() == other.last()) {
        return !record.is(Exchange.Flag.MET_SET_BACK);
      }
      lowest = Math.min(lowest, (other.before() - draw.before()) / step);
      highest = Math.max(highest, (other.last() - draw.before()) / step);
      taken += other.count();
      return taken <= highest - lowest;
    }
  }

  /** One sequence's runs, by a power of two above their duration, and then by their start. */
  private static final class Runs {
    final Map<Long, NavigableMap<Long, List<Run>>> byDuration = new HashMap<>();

    void add(long start, Run run) {
      byDuration
          .computeIfAbsent(
              2 * Long.highestOneBit(Math.max(1, run.end - start)), _ -> new TreeMap<>())
          .computeIfAbsent(start, _ -> new ArrayList<>(1))
          .add(run);
    }

    Stream<Run> beside(Exchange record) {
      long end = Math.max(record.start, record.end);
      return byDuration.entrySet().stream()
          .flatMap(it -> it.getValue().subMap(record.start - it.getKey(), end).values().stream())
          .flatMap(List::stream)
          .filter(run -> run.end > record.start && run.session != record.session);
    }
  }

  private final Map<Long, Long> steps = new HashMap<>();
  private final SerializableSupplier<Stream<Exchange>> records;
  private final SerializableSupplier<LongStream> movers;
  private boolean movedUnseen;
  private @Nullable Set<Exchange.Draw> found;

  FalseRuns(
      Catalog catalog,
      SerializableSupplier<Stream<Exchange>> records,
      SerializableSupplier<LongStream> movers) {
    this.movers = movers;
    this.records = records;
    catalog.sequences().forEach(it -> steps.put(it.oid(), it.increment()));
  }

  synchronized boolean has(Exchange.Draw draw) {
    if (found == null) {
      movedUnseen = hasUnrecordedMover();
      found = movedUnseen ? Set.of() : find();
    }
    return movedUnseen || found.contains(draw);
  }

  private boolean hasUnrecordedMover() {
    LongOpenHashSet unrecorded = LongOpenHashSet.toSet(movers.get());
    records.get().takeWhile(_ -> !unrecorded.isEmpty()).forEach(it -> unrecorded.remove(it.xid));
    return !unrecorded.isEmpty();
  }

  private Set<Exchange.Draw> find() {
    var bySequence = new HashMap<Long, Runs>();
    forEachDraw(
        (record, draw) -> {
          long step = steps.getOrDefault(draw.sequence(), 1L);
          if (mayBeOne(record, draw) && draw.last() - draw.before() == draw.count() * step) {
            bySequence
                .computeIfAbsent(draw.sequence(), _ -> new Runs())
                .add(record.start, new Run(record, draw, step));
          }
        });
    var refuted = new HashSet<Exchange.Draw>();
    forEachDraw(
        (record, draw) -> {
          Runs runs = bySequence.get(draw.sequence());
          for (Run run : runs == null ? List.<Run>of() : runs.beside(record).toList()) {
            if (!run.admit(record, draw)) {
              refuted.add(run.draw);
            }
          }
        });
    return refuted;
  }

  /** Whether only a value that a gateway remembered could prove these draws to be a run. */
  static boolean mayBeOne(Exchange record, Exchange.Draw draw) {
    return draw.count() > 1
        && draw.before() != Long.MIN_VALUE
        && !record.is(Exchange.Flag.PROBED_BOUNDS);
  }

  private void forEachDraw(BiConsumer<Exchange, Exchange.Draw> action) {
    records
        .get()
        .forEachOrdered(
            record -> {
              for (Exchange.Draw draw : record.draws) {
                if (draw.count() > 0) {
                  action.accept(record, draw);
                }
              }
            });
  }
}
