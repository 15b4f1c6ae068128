package reprise.plan.stages;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import reprise.model.Hashes;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.objects.Survey;

/**
 * The baseline that the forward scan replaces: generate and prune. Each request walks back through
 * every other session to its latest conflict, and a transitive reduction then removes what is
 * implied. To be fair to it, a read walks over commits only, stamps are sorted arrays behind a
 * one-word filter, and the reduction uses vector clocks.
 */
final class BackwardScans {
  /** One session's stamped requests, or its commits alone. */
  private static final class Trail {
    final IntArrayList ids = new IntArrayList();
    final LongArrayList filters = new LongArrayList();

    void add(int id, long filter) {
      ids.add(id);
      filters.add(filter);
    }
  }

  private final List<long[]> touched = new ArrayList<>();
  private final List<long[]> written = new ArrayList<>();
  private final IntArrayList sessionOf = new IntArrayList();
  private final Long2IntOpenHashMap sessionNumbers = new Long2IntOpenHashMap();

  /** Edges before and after the reduction. */
  record Counts(long generated, long kept) {}

  /** Takes the next request. Its touches must be rows or short ranges. */
  void add(Request request) {
    touched.add(rows(request.touches().stream()));
    written.add(rows(request.touches().stream().filter(t -> t.mode() == Touch.Mode.WRITE)));
    sessionOf.add(sessionNumbers.computeIfAbsent(request.session(), _ -> sessionNumbers.size()));
  }

  /** Builds the graph of the first requests. */
  Counts run(int requests) {
    int sessions = sessionNumbers.size();
    Trail[] all = Stream.generate(Trail::new).limit(sessions).toArray(Trail[]::new);
    Trail[] commits = Stream.generate(Trail::new).limit(sessions).toArray(Trail[]::new);
    var reduction = new Reduction(requests, sessions);
    var sources = new IntArrayList();
    long generated = 0;
    long kept = 0;
    for (int id = 0; id < requests; id++) {
      if (touched.get(id).length == 0) {
        continue;
      }
      int own = sessionOf.getInt(id);
      boolean isCommit = written.get(id).length > 0;
      long filter = filter(touched.get(id));
      sources.clear();
      for (int session = 0; session < sessions; session++) {
        if (session != own) {
          walkBack(isCommit ? all[session] : commits[session], id, filter, sources);
        }
      }
      generated += sources.size();
      kept += reduction.add(id, own, sources);
      all[own].add(id, filter);
      if (isCommit) {
        commits[own].add(id, filter);
      }
    }
    return new Counts(generated, kept);
  }

  private void walkBack(Trail trail, int id, long filter, IntArrayList sources) {
    long[] filters = trail.filters.elements();
    for (int i = trail.ids.size() - 1; i >= 0; i--) {
      if ((filters[i] & filter) != 0) {
        int other = trail.ids.getInt(i);
        if (meet(written.get(other), touched.get(id))
            || meet(touched.get(other), written.get(id))) {
          sources.add(other);
          return;
        }
      }
    }
  }

  /** A clock holds, for each session, how many of its stamped requests a request follows. */
  private final class Reduction {
    private final char[][] clocks;
    private final char[] ranks;
    private final char[][] latestClocks;
    private final char[] counts;

    Reduction(int requests, int sessions) {
      clocks = new char[requests][];
      ranks = new char[requests];
      latestClocks = new char[sessions][];
      Arrays.fill(latestClocks, new char[sessions]);
      counts = new char[sessions];
    }

    int add(int id, int session, IntArrayList sources) {
      Arrays.sort(sources.elements(), 0, sources.size());
      char[] clock = latestClocks[session];
      int kept = 0;
      for (int i = sources.size() - 1; i >= 0; i--) {
        int source = sources.getInt(i);
        if (clock[sessionOf.getInt(source)] < ranks[source]) {
          clock = kept++ == 0 ? clock.clone() : clock;
          char[] other = clocks[source];
          for (int s = 0; s < clock.length; s++) {
            clock[s] = (char) Math.max(clock[s], other[s]);
          }
          clock[sessionOf.getInt(source)] = ranks[source];
        }
      }
      if (counts[session] == Character.MAX_VALUE) {
        throw new IllegalArgumentException("a session is too long for the baseline's clocks");
      }
      ranks[id] = ++counts[session];
      clocks[id] = clock;
      latestClocks[session] = clock;
      return kept;
    }
  }

  private static long[] rows(Stream<Touch> touches) {
    return touches
        .flatMapToLong(
            touch -> {
              if (Long.compareUnsigned(touch.high() - touch.low(), Survey.MAX_ROWS) >= 0) {
                throw new IllegalArgumentException("the baseline cannot order " + touch);
              }
              long table = Hashes.of(touch.table());
              return LongStream.rangeClosed(touch.low(), touch.high())
                  .map(row -> Hashes.of(table, row));
            })
        .sorted()
        .distinct()
        .toArray();
  }

  private static long filter(long[] rows) {
    return Arrays.stream(rows).map(row -> 1L << row).reduce(0, (a, b) -> a | b);
  }

  private static boolean meet(long[] some, long[] others) {
    for (int i = 0, j = 0; i < some.length && j < others.length; ) {
      if (some[i] == others[j]) {
        return true;
      } else if (some[i] < others[j]) {
        i++;
      } else {
        j++;
      }
    }
    return false;
  }
}
