package reprise.store.cuts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.HeapShare;
import reprise.store.kv.RowPack;
import reprise.store.kv.StoreAdmin;

/**
 * Loads a capture's base into a store, and then the net changes up to a cut: of each row only its
 * last version. It reads the newest changes first, so it keeps keys and no rows.
 *
 * <p>It deletes every changed row before it adds any. So the store never holds more than one of two
 * states that production held.
 */
final class StateLoad {
  private static final int PACKS_AT_ONCE = 8;

  private enum Pass {
    DELETE,
    ADD;

    RowPack.Rows into(RowPack.Rows rows) {
      return this == ADD
          ? rows
          : (bytes, keyAt, keyLength, valueAt, _) ->
              rows.row(bytes, keyAt, keyLength, valueAt, RowPack.DELETED);
    }
  }

  private final Env env;
  private final Captures captures;
  private final StoreAdmin store;
  private final CutWorker.Load task;
  private final Meter meter;

  /** Completes once all packs so far are loaded. A later round may overwrite an earlier one. */
  private CompletableFuture<Done> loaded = Futures.done();

  private long waitingBytes;

  StateLoad(Env env, Captures captures, StoreAdmin store, CutWorker.Load task, Meter meter) {
    this.env = env;
    this.captures = captures;
    this.store = store;
    this.task = task;
    this.meter = meter;
  }

  CompletableFuture<Done> run(RowChanges changes) {
    Long held = task.held();
    if (held == null) {
      loaded = store.reset(task.by()).thenCompose(_ -> loadBase());
    }
    Cut cut = task.cut();
    return cut == null ? loaded : loadChanges(changes, held == null ? RowBatch.BASE : held, cut);
  }

  private CompletableFuture<Done> loadBase() {
    int parts = task.capture().opening().baseParts();
    meter.expect(parts);
    return Futures.forEach(
        IntStream.range(0, parts).boxed().toList(),
        PACKS_AT_ONCE,
        part -> captures.readBase(task.capture(), part).thenCompose(this::loadPart));
  }

  /**
   * A part is read through first, since one that the shards cannot read must stay out of the log.
   */
  private CompletableFuture<Done> loadPart(byte[] part) {
    return env.offload(() -> sequencesIn(new RowPack(part)))
        .thenCompose(last -> last.isEmpty() ? Futures.done() : store.advanceSequences(last))
        .thenCompose(_ -> load(new RowPack(part)))
        .whenComplete((_, _) -> meter.advance());
  }

  private static Map<String, Long> sequencesIn(RowPack part) {
    var found = new HashMap<String, Long>();
    part.forEach(
        new RowPack.Visitor() {
          @Override
          public RowPack.Rows run(String table, boolean emptied) {
            return (_, _, _, _, _) -> {};
          }

          @Override
          public void sequences(Map<String, Long> last) {
            found.putAll(last);
          }
        });
    return found;
  }

  /** The first pack is loaded even if it is empty, since that ends the store's last run. */
  private CompletableFuture<Done> loadChanges(RowChanges changes, long after, Cut cut) {
    var emptying = new RowPack.Builder();
    cut.emptied()
        .forEach(
            (table, commit) -> {
              if (commit > after) {
                emptying.empty(table);
              }
            });
    CompletableFuture<Done> begun = send(List.of(emptying.finish()));
    if (after == cut.lastCommit()) {
      return loaded;
    }
    return begun
        .thenCompose(_ -> changes.index(task.capture()))
        .thenCompose(
            index ->
                Share.cover(share -> loadShare(index, after, cut, share, Pass.DELETE))
                    .thenCompose(
                        _ -> Share.cover(share -> loadShare(index, after, cut, share, Pass.ADD))))
        .thenCompose(_ -> loaded);
  }

  /** What a pass has loaded when it is given up does no harm: the next ones load it again. */
  private CompletableFuture<Done> loadShare(
      RowChanges.Index index, long after, Cut cut, Share share, Pass pass) {
    List<Map<String, Newest>> groups =
        Stream.<Map<String, Newest>>generate(HashMap::new).limit(RowBatch.GROUPS).toList();
    var rounds = new Rounds(env, captures, meter, share);
    rounds.addChanges(index, after, cut.lastCommit());
    return rounds.run(
        batches ->
            rounds
                .byGroup(batches, groups, (keys, versions) -> pack(keys, versions, cut, pass))
                .thenCompose(all -> send(all.stream().flatMap(List::stream).toList()))
                .thenApply(
                    _ ->
                        groups.stream()
                            .flatMap(keys -> keys.values().stream())
                            .mapToLong(Newest::size)
                            .sum()));
  }

  /** The versions that are the newest so far. Each table's come together. */
  private static List<RowPack> pack(
      Map<String, Newest> keys, List<RowBatch.Table> tables, Cut cut, Pass pass) {
    record Winner(RowBatch.Table table, int version, Newest newest) {}
    var winners = new ArrayList<Winner>();
    for (RowBatch.Table table : tables) {
      Newest newest = keys.computeIfAbsent(table.name, _ -> new Newest());
      long emptiedBy = cut.emptied().getOrDefault(table.name, RowBatch.BASE);
      for (int version = table.size() - 1; version >= 0; version--) {
        if (table.commit(version) >= emptiedBy
            && newest.claim(table.key(version), table.commit(version)) != Newest.OUTDATED) {
          winners.add(new Winner(table, version, newest));
        }
      }
    }
    var packs = new ArrayList<RowPack>();
    var pack = new RowPack.Builder();
    for (Winner winner : winners) {
      RowBatch.Table table = winner.table;
      if (winner.newest.isNewest(table.key(winner.version), table.commit(winner.version))) {
        table.visit(winner.version, pass.into(pack.table(table.name)));
      }
      if (pack.size() >= RowPack.USUAL_BYTES) {
        packs.add(pack.finish());
        pack = new RowPack.Builder();
      }
    }
    if (pack.size() > 0) {
      packs.add(pack.finish());
    }
    return packs;
  }

  /** Completes once there is room for more. */
  private CompletableFuture<Done> send(List<RowPack> packs) {
    long bytes = packs.stream().mapToLong(pack -> pack.stored().length).sum();
    waitingBytes += bytes;
    loaded =
        loaded
            .thenComposeAsync(_ -> Futures.forEach(packs, PACKS_AT_ONCE, this::load), env)
            .whenComplete((_, _) -> waitingBytes -= bytes);
    return waitingBytes < HeapShare.CUT_LOAD.of(env) && !loaded.isDone() ? Futures.done() : loaded;
  }

  private CompletableFuture<Done> load(RowPack pack) {
    meter.check();
    return store.load(pack, task.by());
  }
}
