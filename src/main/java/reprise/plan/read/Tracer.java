package reprise.plan.read;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.stream.Collectors.toSet;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Request;
import reprise.model.Touch;
import reprise.plan.format.Chunks;
import reprise.plan.format.PlanIndex;
import reprise.plan.format.Step;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Builds traces, a batch of IDs at a time. */
final class Tracer {
  private static final int BATCH = 32_768;

  /** A search may hold a link for every session, so only this many run side by side. */
  private static final int SEARCHES_AT_ONCE = 256;

  /** One ID on its way to a trace. */
  private static final class Case {
    final long id;
    final Request request;
    final NodeLookup self;
    final List<NodeLookup> hops = new ArrayList<>();
    SourceSearch.Query source = new SourceSearch.Query(0, List.of());

    Case(long id, Request request, Chunks chunks) {
      this.id = id;
      this.request = request;
      self = new NodeLookup(chunks, request.session(), id, true);
    }
  }

  private final Env env;
  private final PlanBlobs blobs;
  private final PlanIndex index;
  private final Function<List<Long>, CompletableFuture<List<Request>>> requests;
  private final GraphSweep sweep;

  private Tracer(Env env, Plans.Traceable plan, PlanIndex index) {
    this.env = env;
    blobs = plan.blobs();
    this.index = index;
    requests = plan.requests();
    sweep = new GraphSweep(env, blobs);
  }

  static CompletableFuture<Done> trace(
      Env env, Plans.Traceable plan, long[] ids, Consumer<Trace> consumer) {
    PlanBlobs blobs = plan.blobs();
    if (ids.length == 0) {
      return Futures.done();
    }
    long outside = ids[0] < 1 ? ids[0] : ids[ids.length - 1];
    if (outside < 1 || outside > blobs.plan.requests()) {
      return failedFuture(
          Failure.badInput(
              "there is no request " + outside + ": IDs run from 1 to " + blobs.plan.requests()));
    }
    return blobs
        .index()
        .thenApply(index -> new Tracer(env, plan, index))
        .thenCompose(
            tracer ->
                Futures.forEach(
                    slices(LongArrayList.wrap(ids), BATCH),
                    1,
                    batch -> tracer.trace(batch).thenAccept(traces -> traces.forEach(consumer))));
  }

  private CompletableFuture<List<Trace>> trace(List<Long> ids) {
    return read(ids)
        .thenCompose(
            cases ->
                sweep
                    .run(cases.stream().map(one -> one.self).toList())
                    .thenCompose(_ -> findSources(cases))
                    .thenCompose(
                        _ -> Futures.forEach(slices(cases, SEARCHES_AT_ONCE), 1, this::findPaths))
                    .thenCompose(
                        _ -> sweep.run(cases.stream().flatMap(one -> one.hops.stream()).toList()))
                    .thenCompose(
                        _ -> env.offload(() -> cases.stream().map(this::finish).toList())));
  }

  private CompletableFuture<List<Case>> read(List<Long> ids) {
    return requests
        .apply(ids)
        .thenApply(
            found ->
                IntStream.range(0, ids.size())
                    .mapToObj(i -> new Case(ids.get(i), found.get(i), blobs.chunks))
                    .toList());
  }

  private CompletableFuture<Done> findSources(List<Case> cases) {
    cases.forEach(one -> one.source = query(one));
    return SourceSearch.answer(env, blobs, cases.stream().map(one -> one.source).toList());
  }

  /**
   * A statement reads as of its transaction's snapshot, unless its own stamp holds what it read. A
   * commit has no reads: its outcome depends on the commits before it on what it writes.
   */
  private static SourceSearch.Query query(Case one) {
    Request request = one.request;
    List<Touch> reads = request.reads().isEmpty() ? request.touches() : request.reads();
    Set<String> stamped = request.touches().stream().map(Touch::table).collect(toSet());
    boolean ownSnapshot =
        stamped.contains(Touch.EVERY_TABLE)
            || reads.stream().allMatch(read -> stamped.contains(read.table()));
    return new SourceSearch.Query(ownSnapshot ? one.id : one.self.snapshot, reads);
  }

  private CompletableFuture<Done> findPaths(List<Case> cases) {
    var searches = new LinkedHashMap<Case, PathSearch>();
    for (Case one : cases) {
      if (one.source.commit != 0) {
        long session = one.request.session();
        var target = new PathSearch.Link(session, one.id, null);
        if (one.source.before != one.id) {
          target = new PathSearch.Link(session, one.source.before, target);
        }
        searches.put(
            one, new PathSearch(blobs.chunks, one.source.commitSession, one.source.commit, target));
      }
    }
    return sweep
        .run(searches.values())
        .thenApply(
            _ -> {
              searches.forEach((one, search) -> addHops(one, search.path()));
              return Done.DONE;
            });
  }

  /** Every node of the path but the last, which is the request itself. */
  private void addHops(Case one, PathSearch.@Nullable Link path) {
    for (var link = path; link != null && link.next() != null; link = link.next()) {
      one.hops.add(
          new NodeLookup(blobs.chunks, link.session(), link.position(), one.hops.isEmpty()));
    }
  }

  private Trace finish(Case one) {
    return new Trace(
        one.id,
        one.request,
        Stream.concat(one.hops.stream(), Stream.of(one.self)).map(this::hop).toList(),
        one.source.commit == 0,
        one.self.opener,
        one.hops.isEmpty() ? 0 : one.hops.getFirst().opener);
  }

  private Trace.Hop hop(NodeLookup node) {
    int chunk = blobs.chunks.holding(Step.stepOf(node.position));
    if (Step.isSnapshot(node.position)) {
      long id = index.firstSnapshotId(blobs.plan, chunk) + node.index;
      return new Trace.Hop(id, Trace.Hop.SNAPSHOT, "");
    }
    long id = node.session >= 0 ? node.position : index.firstJoinId(blobs.plan, chunk) + node.index;
    return new Trace.Hop(id, node.session, node.statement);
  }

  private static <T> List<List<T>> slices(List<T> items, int size) {
    return IntStream.range(0, Math.ceilDiv(items.size(), size))
        .mapToObj(i -> items.subList(i * size, Math.min(items.size(), (i + 1) * size)))
        .toList();
  }
}
