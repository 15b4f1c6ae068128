package reprise.postgres.replay.execute;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.sql.text.Tokens;
import reprise.run.RequestSample;
import reprise.run.StatementName;

/**
 * Keeps a few requests of each statement, to be explained after the run: some that every run of the
 * capture chooses, the slowest in production and the slowest here. All of a gateway's loops share
 * it.
 */
final class ExampleRequests {
  private static final int COMMON = 6;

  /** How many a statement has at most. */
  private static final int EACH = COMMON + 2;

  private static final int MOST_STATEMENTS = 10_000;
  private static final long MOST_BYTES = 16 << 20;
  private static final int LARGEST_BYTES = 64 << 10;
  private static final int OVERHEAD = 400;

  private final Map<StatementName, OfStatement> statements = new ConcurrentHashMap<>();
  private final AtomicLong bytes = new AtomicLong();

  /** Takes the statements that found no room, and is never explained. */
  private final OfStatement unnamed = new OfStatement(new StatementName(0));

  /** For a FETCH, {@code work} is the DECLARE. */
  record Example(
      StatementName name,
      long request,
      long micros,
      Step.Work work,
      SessionTrail.Snapshot session,
      int bytes) {}

  /** One statement's. A request that is no example takes no lock. */
  final class OfStatement {
    private final StatementName name;
    private final @Nullable Example[] kept = new Example[EACH];
    private volatile long worstRank = Long.MAX_VALUE;
    private volatile long slowest = -1;
    private volatile long slowestInProduction = -1;

    private OfStatement(StatementName name) {
      this.name = name;
    }

    private boolean wants(long request, long micros, long inProduction) {
      return micros > slowest
          || inProduction > slowestInProduction
          || RequestSample.rank(request) < worstRank;
    }

    private synchronized void add(Example example, long inProduction) {
      if (example.micros > slowest) {
        slowest = example.micros;
        keep(COMMON, example);
      }
      if (inProduction > slowestInProduction) {
        slowestInProduction = inProduction;
        keep(COMMON + 1, example);
      }
      if (rank(example) < worstRank) {
        keep(COMMON - 1, example);
        Arrays.sort(kept, 0, COMMON, (a, b) -> Long.compare(rank(a), rank(b)));
        worstRank = rank(kept[COMMON - 1]);
      }
    }

    /** Half of the room is kept for the first and the slowest of each statement. */
    private void keep(int place, Example example) {
      Example old = kept[place];
      int more = example.bytes - (old == null ? 0 : old.bytes);
      boolean needed = place == COMMON || kept[0] == null || old != null;
      if (bytes.get() + more <= (needed ? MOST_BYTES : MOST_BYTES / 2)) {
        bytes.addAndGet(more);
        kept[place] = example;
      }
    }

    private synchronized @Nullable Example at(int place) {
      return kept[place];
    }
  }

  private static long rank(@Nullable Example example) {
    return example == null ? Long.MAX_VALUE : RequestSample.rank(example.request);
  }

  /** Takes each step of a session as it is answered. */
  void offer(
      RoundTrip.Owner step,
      ReplayShape shape,
      Directions directions,
      boolean succeeded,
      long micros,
      SessionTrail trail,
      boolean idle) {
    boolean ran =
        succeeded
            && (directions.action == Directions.Action.RUN
                || directions.action == Directions.Action.LAST_TRY);
    if (ran) {
      offer(step, shape, micros, trail);
      trail.follow(step.work(), shape);
    }
    if (idle) {
      trail.endTransaction(ran || (directions.action == Directions.Action.COMMIT && succeeded));
    }
  }

  private void offer(RoundTrip.Owner step, ReplayShape shape, long micros, SessionTrail trail) {
    Statement statement = step.work().call().statement();
    if (shape.unfenced || trail.isLost() || (!shape.canBeExplained && statement.runs().isEmpty())) {
      return;
    }
    OfStatement known = find(statement, shape);
    long inProduction = step.work().expected().micros();
    if (!known.wants(step.position(), micros, inProduction)) {
      return;
    }
    Step.Work work = shape.canBeExplained ? step.work() : trail.cursor();
    int size = work == null ? Integer.MAX_VALUE : sizeOf(work.call());
    if (work != null
        && size <= LARGEST_BYTES
        && (shape.canBeExplained || declares(work, statement.runs()))) {
      known.add(
          new Example(known.name, step.position(), micros, work, trail.snapshot(), size),
          inProduction);
    }
  }

  private static boolean declares(Step.Work declare, String query) {
    return Tokens.of(declare.call().statement().text()).text().endsWith(query);
  }

  private OfStatement find(Statement statement, ReplayShape shape) {
    return shape.examples.computeIfAbsent(
        shape.examples.size() < MOST_STATEMENTS ? statement.origin() : "",
        _ -> {
          StatementName name = StatementName.of(statement.label());
          return statements.size() < MOST_STATEMENTS
              ? statements.computeIfAbsent(name, OfStatement::new)
              : statements.getOrDefault(name, unnamed);
        });
  }

  private static int sizeOf(Call call) {
    long size = OVERHEAD + (long) call.statement().text().length() + call.context().length;
    for (byte[] argument : call.arguments()) {
      size += argument == null ? 0 : 16L + argument.length;
    }
    return Math.clamp(size, 0, Integer.MAX_VALUE);
  }

  /** In two rounds. The first has a common one and the slowest of every statement. */
  List<List<Example>> rounds() {
    var seen = new HashSet<Long>();
    return Stream.of(IntStream.of(0, COMMON), IntStream.range(0, EACH))
        .map(
            places ->
                places
                    .boxed()
                    .flatMap(
                        place ->
                            statements.values().stream()
                                .flatMap(it -> Stream.ofNullable(it.at(place))))
                    .filter(it -> seen.add(it.request))
                    .toList())
        .toList();
  }
}
