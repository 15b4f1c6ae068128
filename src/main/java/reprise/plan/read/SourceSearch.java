package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import reprise.capture.block.Touches;
import reprise.model.Done;
import reprise.model.Touch;
import reprise.plan.format.PlanFolders;
import reprise.plan.format.Stamps;
import reprise.plan.objects.ObjectMap;
import reprise.plan.objects.Survey;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Finds for many reads at once the last commit before each on what it read. */
final class SourceSearch {
  /** One search. {@link #commit} stays 0 if the rows come from the base. */
  static final class Query {
    final long before;
    final List<Touch> reads;
    long commit;
    long commitSession;

    Query(long before, List<Touch> reads) {
      this.before = before;
      this.reads = reads;
    }
  }

  private record Commit(long id, long session, List<Touch> touches) {}

  /** Latest first. Those before {@link #started} have been filed under their objects. */
  private final List<Query> queries;

  private final ObjectMap objects;
  private final Map<String, ObjectMap.Table> tables = new HashMap<>();
  private final Long2ObjectOpenHashMap<List<Query>> byObject = new Long2ObjectOpenHashMap<>();
  private int started;
  private int open;

  private SourceSearch(List<Query> all) {
    queries =
        all.stream()
            .filter(query -> !query.reads.isEmpty())
            .sorted(Comparator.comparingLong(query -> -query.before))
            .toList();
    // A survey that assumes every kind of commit, also on a table that no query names.
    var survey = new HashMap<>(Map.of(Touch.EVERY_TABLE, Survey.COMMITTED, "", Survey.COMMITTED));
    for (Query query : queries) {
      for (Touch read : query.reads) {
        long uses = Survey.COMMITTED | Survey.bitOf(Touch.Mode.READ, read.low(), read.high());
        survey.merge(read.table(), uses, (a, b) -> a | b);
      }
    }
    objects = new ObjectMap(survey);
  }

  /** Goes back through the plan's commits until every query has its answer. */
  static CompletableFuture<Done> answer(Env env, PlanBlobs blobs, List<Query> queries) {
    return env.offload(() -> new SourceSearch(queries))
        .thenCompose(search -> Futures.repeat(() -> search.nextRun(env, blobs)));
  }

  /** Searches back from the latest query not yet started, until none is open. */
  private CompletableFuture<Boolean> nextRun(Env env, PlanBlobs blobs) {
    if (started == queries.size()) {
      return completedFuture(false);
    }
    int top = blobs.chunks.holding(queries.get(started).before);
    var next = new AtomicInteger(top);
    var ahead = new ArrayDeque<CompletableFuture<List<Commit>>>();
    return Futures.repeat(
            () -> {
              int chunk = next.getAndDecrement();
              while (ahead.size() <= Math.min(Math.min(3, top - chunk), chunk)) {
                String key = PlanFolders.commitsKey(chunk - ahead.size());
                ahead.add(blobs.decoded(key, SourceSearch::decode));
              }
              return ahead
                  .remove()
                  .thenCompose(
                      commits -> env.offload(() -> search(commits, blobs.chunks.first(chunk))))
                  .thenApply(unanswered -> unanswered && chunk > 0);
            })
        .thenApply(_ -> true);
  }

  private static List<Commit> decode(byte[] blob) {
    var stamps = new Stamps(blob);
    var cursor = new Touches();
    var commits = new ArrayList<Commit>();
    while (stamps.next()) {
      List<Touch> touches = cursor.readAll(stamps.touches, stamps.touchCount, stamps.tables);
      commits.add(new Commit(stamps.id, stamps.session, touches));
    }
    return commits;
  }

  /** Returns whether any query that has started is still open. */
  private boolean search(List<Commit> commits, long firstId) {
    for (Commit commit : commits.reversed()) {
      startAbove(commit.id);
      int count = open == 0 ? 0 : accesses(commit.touches);
      for (int i = 0; i < count; i++) {
        long access = objects.get(i);
        List<Query> filed = byObject.get(ObjectMap.object(access));
        if (filed != null && ObjectMap.mode(access) != ObjectMap.OBSERVE) {
          filed.removeIf(query -> query.commit != 0 || answers(commit, query));
        }
      }
    }
    startAbove(firstId - 1);
    return open > 0;
  }

  private void startAbove(long id) {
    for (; started < queries.size() && queries.get(started).before > id; started++) {
      Query query = queries.get(started);
      int count = accesses(query.reads.stream().map(Touch::asRead).toList());
      for (int i = 0; i < count; i++) {
        long object = ObjectMap.object(objects.get(i));
        byObject.computeIfAbsent(object, _ -> new ArrayList<>(2)).add(query);
      }
      open++;
    }
  }

  private boolean answers(Commit commit, Query query) {
    for (Touch change : commit.touches) {
      if (query.reads.stream().anyMatch(change::conflictsWith)) {
        query.commit = commit.id;
        query.commitSession = commit.session;
        open--;
        return true;
      }
    }
    return false;
  }

  private int accesses(List<Touch> touches) {
    for (Touch touch : touches) {
      ObjectMap.Table table = tables.computeIfAbsent(touch.table(), objects::table);
      objects.add(touch.mode(), table, touch.low(), touch.high());
    }
    return objects.finish();
  }
}
