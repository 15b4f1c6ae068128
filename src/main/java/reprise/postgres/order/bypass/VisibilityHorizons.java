package reprise.postgres.order.bypass;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Snapshot;

/**
 * Finds the first step that can have seen a transaction's commit. A step's <em>horizon</em> is the
 * {@code xmax} of any snapshot from after it had ended: it saw no commit of that ID or a higher
 * one. Its place alone would not do, since a statement may sit where it began.
 */
public final class VisibilityHorizons implements Tracker {
  private static final int MAX_BUCKETS = 1 << 20;

  /** A session's steps that no snapshot is known to follow, and by when they had ended. */
  private record Pending(long firstPlace, long latestEnd) {}

  /** For each bucket of horizons, the ID of the first request with such a one or a later one. */
  public record Firsts(long base, long idsInABucket, long[] requests) {
    /** The first request that can depend on this transaction ID or a higher one. */
    public long after(long xid) {
      return requests[Math.clamp((xid + 1 - base) / idsInABucket, 0, requests.length - 1)];
    }
  }

  private final long base;
  private long idsInABucket = 1;

  /** The first place of a step with each horizon. */
  private long[] firstPlaces = {Long.MAX_VALUE};

  private final Map<CapturedSession, Pending> pending = new HashMap<>();
  private Snapshot latest;
  private long sweptAt;

  /** The first place of the passive reads that the next snapshot follows. */
  private long firstPassed = Long.MAX_VALUE;

  public VisibilityHorizons(Snapshot first) {
    latest = first;
    base = first.lowestUnseen();
  }

  /** Makes room for the horizons up to this one. */
  public void expect(long xmax) {
    long[] narrower = firstPlaces;
    int merged = 1;
    while ((xmax - base) / (idsInABucket * merged) >= MAX_BUCKETS) {
      merged *= 2;
    }
    idsInABucket *= merged;
    firstPlaces = new long[(int) ((xmax - base) / idsInABucket) + 1];
    Arrays.fill(firstPlaces, Long.MAX_VALUE);
    for (int i = 0; i < narrower.length; i++) {
      firstPlaces[i / merged] = Math.min(firstPlaces[i / merged], narrower[i]);
    }
  }

  @Override
  public void observe(Snapshot snapshot) {
    latest = snapshot;
    if (firstPassed != Long.MAX_VALUE) {
      note(firstPassed, snapshot.xmax());
      firstPassed = Long.MAX_VALUE;
    }
    long taken = snapshot.clock() - PROBE_MICROS;
    if (taken - sweptAt > PROBE_MICROS) {
      sweptAt = taken;
      pending.entrySet().stream()
          .filter(it -> it.getValue().latestEnd < taken)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::settle);
    }
  }

  @Override
  public void began(Action action, long place) {
    CapturedSession client = action.transaction.client;
    if (action.call.before != null) {
      settle(client);
    }
    if (action.footprint.values.areFromLastRows()) {
      note(place, Long.MAX_VALUE);
    } else if (action.call.after != null) {
      note(place, action.call.after.xmax());
    } else if (action.isPassive) {
      action.stamping.firstPlace = place;
    } else {
      await(client, place, action.latestEnd);
    }
  }

  /**
   * Takes a passive read's end. If that is {@code early}, the next snapshot may lie ahead of it.
   */
  public void passed(Action read, boolean early) {
    if (early) {
      await(read.transaction.client, read.stamping.firstPlace, read.latestEnd);
    } else {
      firstPassed = Math.min(firstPassed, read.stamping.firstPlace);
    }
  }

  /** Takes a step that no probe follows. {@code latestEnd} is by the server's clock. */
  public void await(CapturedSession client, long place, long latestEnd) {
    pending.merge(
        client,
        new Pending(place, latestEnd),
        (old, next) -> new Pending(old.firstPlace, Math.max(old.latestEnd, next.latestEnd)));
  }

  /** What it has found so far. {@code idOfPlace} must keep the places' order. */
  public Firsts firsts(LongUnaryOperator idOfPlace) {
    long place =
        pending.values().stream().mapToLong(Pending::firstPlace).reduce(firstPassed, Math::min);
    var ids = new long[firstPlaces.length];
    for (int i = ids.length - 1; i >= 0; i--) {
      place = Math.min(place, firstPlaces[i]);
      ids[i] = idOfPlace.applyAsLong(place);
    }
    return new Firsts(base, idsInABucket, ids);
  }

  private void settle(CapturedSession client) {
    Pending steps = pending.remove(client);
    if (steps != null) {
      note(steps.firstPlace, latest.xmax());
    }
  }

  private void note(long place, long horizon) {
    int bucket = bucket(horizon);
    firstPlaces[bucket] = Math.min(firstPlaces[bucket], place);
  }

  private int bucket(long horizon) {
    return Math.clamp((horizon - base) / idsInABucket, 0, firstPlaces.length - 1);
  }
}
