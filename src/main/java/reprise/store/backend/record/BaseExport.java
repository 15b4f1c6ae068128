package reprise.store.backend.record;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.store.kv.Row;
import reprise.store.kv.RowPack;
import reprise.store.kv.RowSource;
import reprise.store.kv.StoreSnapshot;
import reprise.vault.Vault;

/** Copies every row of a snapshot into a capture's folder, several tables at a time. */
final class BaseExport {
  private static final int TABLES_AT_ONCE = 8;
  private static final int PARTS_AT_ONCE = 8;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int FIRST_PAGE_ROWS = 32;

  private final Env env;
  private final RowSource storage;
  private final StoreSnapshot base;
  private final Vault vault;
  private final String folder;
  private final ArrayDeque<CompletableFuture<Done>> saving = new ArrayDeque<>();
  private RowPack.Builder pending = new RowPack.Builder();
  private int parts;

  BaseExport(Env env, RowSource storage, StoreSnapshot base, Vault vault, String folder) {
    this.env = env;
    this.storage = storage;
    this.base = base;
    this.vault = vault;
    this.folder = folder;
  }

  /** Returns the number of parts, once all are durable. */
  CompletableFuture<Integer> run(TableDigests tables, Map<String, Long> sequences) {
    pending.addSequences(sequences);
    return Futures.forEach(
            tables.tables().entrySet(),
            TABLES_AT_ONCE,
            table -> new Scan(table.getKey()).run(table.getValue().rows()))
        .thenCompose(_ -> savePart())
        .thenCompose(_ -> Futures.all(List.copyOf(saving)))
        .thenApply(_ -> parts);
  }

  /** Completes once there is room for more. */
  private CompletableFuture<Done> savePart() {
    if (pending.size() == 0) {
      return Futures.done();
    }
    RowPack.Builder part = pending;
    String key = Captures.baseKey(parts++);
    pending = new RowPack.Builder();
    saving.add(
        env.offload(() -> part.finish().stored())
            .thenCompose(
                bytes ->
                    Futures.retry(env, StoreSource.PATIENCE, () -> vault.put(folder, key, bytes))));
    return saving.size() > PARTS_AT_ONCE ? saving.remove() : Futures.done();
  }

  private final class Scan {
    private final String table;
    private byte[] from = {};
    private int limit = FIRST_PAGE_ROWS;
    private long found;

    Scan(String table) {
      this.table = table;
    }

    CompletableFuture<?> run(long expected) {
      return Futures.repeat(
              () -> storage.scanPage(base, table, from, null, limit).thenCompose(this::take))
          .thenRun(
              () -> {
                if (found != expected) {
                  throw Failure.failed(
                      "the store gave "
                          + found
                          + " rows of table "
                          + table
                          + ", which has "
                          + expected);
                }
              });
    }

    private CompletableFuture<Boolean> take(List<Row> rows) {
      if (rows.isEmpty()) {
        return completedFuture(false);
      }
      boolean more = rows.size() == limit || RowSource.fillPage(rows);
      int before = pending.size();
      int bytes = pending.add(table, rows).size() - before;
      from = Row.keyAfter(rows.getLast().key());
      limit = Math.clamp((long) PAGE_BYTES * rows.size() / bytes, 1, limit * 16);
      found += rows.size();
      return (pending.size() < RowPack.USUAL_BYTES ? Futures.done() : savePart())
          .thenApply(_ -> more);
    }
  }
}
