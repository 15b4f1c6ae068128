package reprise.store.cuts;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.Manifest;
import reprise.model.TableDigests.Digest;
import reprise.replay.RowChanges;
import reprise.store.kv.RowHashes;
import reprise.store.kv.RowPack;

/** Follows the digests of one share of the keys through a capture. It keeps hashes and no rows. */
final class DigestPass {
  private final Rounds rounds;
  private final List<Map<String, Table>> groups =
      Stream.<Map<String, Table>>generate(HashMap::new).limit(RowBatch.GROUPS).toList();
  private long commits;

  /**
   * The tables after some commit.
   *
   * @param emptied as in {@link reprise.replay.Cut}
   * @param commits how many led there
   */
  record State(SortedMap<String, Digest> digests, SortedMap<String, Long> emptied, long commits) {}

  /** A table's digest. It takes versions in any order, as long as none is past the next cut. */
  private static final class Table implements RowPack.Rows {
    private final Newest newest = new Newest();
    private final RowHashes hashes = new RowHashes();
    private long emptiedBy = RowBatch.BASE;
    private long rows;
    private long sum;
    private int slot;

    void add(RowBatch.Table versions) {
      if (versions.emptiedBy > emptiedBy) {
        emptiedBy = versions.emptiedBy;
        newest.forEachBefore(emptiedBy, old -> set(old, 0));
      }
      for (int version = versions.size() - 1; version >= 0; version--) {
        if (versions.commit(version) >= emptiedBy) {
          slot = newest.claim(versions.key(version), versions.commit(version));
          if (slot != Newest.OUTDATED) {
            versions.visit(version, this);
          }
        }
      }
    }

    @Override
    public void row(byte[] bytes, int keyAt, int keyLength, int valueAt, int valueLength) {
      boolean deleted = valueLength == RowPack.DELETED;
      set(slot, deleted ? 0 : hashes.ofRow(bytes, keyAt, keyLength, valueAt, valueLength));
    }

    private void set(int at, long hash) {
      long old = newest.replaceRow(at, hash);
      rows += (hash == 0 ? 0 : 1) - (old == 0 ? 0 : 1);
      sum += hash - old;
    }
  }

  DigestPass(Rounds rounds) {
    this.rounds = rounds;
  }

  /** The state after each of these commits, which ascend. */
  CompletableFuture<List<State>> run(Manifest capture, RowChanges.Index index, List<Long> stops) {
    var states = new ArrayList<State>();
    rounds.addBase(capture);
    long after = RowBatch.BASE;
    for (long stop : stops) {
      rounds.addChanges(index, after, stop);
      rounds.addStep(() -> states.add(state()));
      after = stop;
    }
    return rounds.run(this::add).thenApply(_ -> states);
  }

  private CompletableFuture<Long> add(List<RowBatch> batches) {
    batches.forEach(batch -> commits += batch.commits());
    return rounds
        .byGroup(
            batches,
            groups,
            (tables, versions) -> {
              versions.forEach(it -> tables.computeIfAbsent(it.name, _ -> new Table()).add(it));
              return tables.values().stream().mapToLong(table -> table.newest.size()).sum();
            })
        .thenApply(keys -> keys.stream().mapToLong(Long::longValue).sum());
  }

  private State state() {
    var state = new State(new TreeMap<>(), new TreeMap<>(), commits);
    for (Map<String, Table> group : groups) {
      group.forEach(
          (name, table) -> {
            if (table.rows > 0) {
              state.digests.put(name, new Digest(table.rows, table.sum));
            }
            if (table.emptiedBy != RowBatch.BASE) {
              state.emptied.put(name, table.emptiedBy);
            }
          });
    }
    return state;
  }
}
