package reprise.store.kv;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import reprise.runtime.Futures;

/**
 * Spoils a store's answers as a {@link PlantedFault} says. Each read first takes the path that it
 * would take without one, so neither the cache nor the shards know of the fault.
 */
public final class FaultInjector implements RowSource {
  private final ReplayStorage real;

  public FaultInjector(ReplayStorage real) {
    this.real = real;
  }

  @Override
  public CompletableFuture<List<byte @Nullable []>> get(
      StoreSnapshot snapshot, String table, List<byte[]> keys) {
    CompletableFuture<List<byte @Nullable []>> read = real.get(snapshot, table, keys);
    PlantedFault fault = snapshot.fault();
    if (fault == null) {
      return read;
    }
    return read.thenCompose(
        found -> {
          var values = new ArrayList<byte @Nullable []>(found);
          var spoiling = new ArrayList<CompletableFuture<Void>>();
          for (int i = 0; i < keys.size(); i++) {
            int at = i;
            spoiling.add(
                spoil(fault, snapshot, table, keys.get(i), found.get(i), false)
                    .thenAccept(answer -> values.set(at, answer.value)));
          }
          return Futures.all(spoiling).thenApply(_ -> values);
        });
  }

  @Override
  public CompletableFuture<List<Row>> scan(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return spoilScan(
        snapshot, table, from, limit, (first, most) -> real.scan(snapshot, table, first, to, most));
  }

  @Override
  public CompletableFuture<List<Row>> scanPage(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return spoilScan(
        snapshot,
        table,
        from,
        limit,
        (first, most) -> real.scanPage(snapshot, table, first, to, most));
  }

  @Override
  public CompletableFuture<List<Row>> scanIntegers(
      StoreSnapshot snapshot, String table, byte[] from, byte @Nullable [] to, int limit) {
    return spoilScan(
        snapshot,
        table,
        from,
        limit,
        (first, most) -> real.scanIntegers(snapshot, table, first, to, most));
  }

  /** Reads on in the place of the rows that it drops, since a short answer ends a scan. */
  private CompletableFuture<List<Row>> spoilScan(
      StoreSnapshot snapshot,
      String table,
      byte[] from,
      int limit,
      BiFunction<byte[], Integer, CompletableFuture<List<Row>>> scan) {
    PlantedFault fault = snapshot.fault();
    if (fault == null || limit == 0) {
      return scan.apply(from, limit);
    }
    var rows = new ArrayList<Row>();
    byte[][] next = {from};
    return Futures.repeat(
            () -> {
              int wanted = limit - rows.size();
              CompletableFuture<List<Row>> read = scan.apply(next[0], wanted);
              return read.thenCompose(
                      found ->
                          Futures.all(
                              found.stream()
                                  .map(
                                      row ->
                                          spoil(
                                              fault, snapshot, table, row.key(), row.value(), true))
                                  .toList()))
                  .thenApply(
                      answers -> {
                        for (Answer answer : answers) {
                          next[0] = Row.keyAfter(answer.key);
                          if (answer.value != null) {
                            rows.add(new Row(answer.key, answer.value));
                          }
                        }
                        return (answers.size() == wanted || RowSource.fillPage(read.join()))
                            && rows.size() < limit;
                      });
            })
        .thenApply(_ -> rows);
  }

  private record Answer(byte[] key, byte @Nullable [] value) {}

  private CompletableFuture<Answer> spoil(
      PlantedFault fault,
      StoreSnapshot snapshot,
      String table,
      byte[] key,
      byte @Nullable [] value,
      boolean scanning) {
    if (fault.hides(table, key, scanning)) {
      return completedFuture(new Answer(key, null));
    } else if (!fault.readsStale(table, key, Long.MAX_VALUE)) {
      return completedFuture(new Answer(key, value));
    }
    return real.lastWrite(snapshot, table, key)
        .thenApply(
            last ->
                new Answer(
                    key,
                    !fault.readsStale(table, key, last.timestamp())
                        ? value
                        : last.timestamp() > fault.base() ? last.replaced() : null));
  }
}
