package reprise.store.cuts;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.capture.ChangeBlock;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.replay.Cut;
import reprise.replay.RowChanges;
import reprise.runtime.Futures;
import reprise.store.kv.RowHashes;
import reprise.store.kv.RowPack;

/**
 * Finds the digests at any number of cuts, in one pass over a capture's base and row changes. It
 * keeps hashes and no rows. It goes on to the end, where the digests must be production's.
 */
final class CutScan {
  private static final int CUTS_AT_ONCE = 8;

  private final Manifest capture;
  private final RowChanges changes;
  private final Rounds rounds;
  private final List<Map<String, Table>> groups =
      Stream.<Map<String, Table>>generate(HashMap::new).limit(RowBatch.GROUPS).toList();
  private long commits;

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

  CutScan(Manifest capture, RowChanges changes, Rounds rounds) {
    this.capture = capture;
    this.changes = changes;
    this.rounds = rounds;
  }

  CompletableFuture<List<Cut>> run(List<Long> positions) {
    var lastCommits = new TreeMap<Long, Long>();
    return Futures.forEach(
            positions,
            CUTS_AT_ONCE,
            position ->
                changes
                    .lastCommitBefore(capture, position)
                    .thenAccept(commit -> lastCommits.put(position, commit)))
        .thenCompose(_ -> changes.index(capture))
        .thenCompose(index -> scan(index, lastCommits))
        .thenApply(cuts -> positions.stream().map(at -> requireNonNull(cuts.get(at))).toList());
  }

  private CompletableFuture<Map<Long, Cut>> scan(
      RowChanges.Index index, SortedMap<Long, Long> lastCommits) {
    var cuts = new HashMap<Long, Cut>();
    rounds.addBase(capture);
    rounds.addStep(() -> expect(capture.opening().digests(), "the base's rows", "start"));
    long after = RowBatch.BASE;
    for (var cut : lastCommits.entrySet()) {
      rounds.addChanges(index, after, cut.getValue());
      rounds.addStep(() -> cuts.put(cut.getKey(), cut(cut.getKey(), cut.getValue())));
      after = cut.getValue();
    }
    rounds.addChanges(index, after, Long.MAX_VALUE);
    rounds.addStep(() -> checkEnd(index));
    return rounds.run(this::add).thenApply(_ -> cuts);
  }

  private CompletableFuture<?> add(List<RowBatch> batches) {
    batches.forEach(batch -> commits += batch.commits());
    return rounds.share(
        batches,
        groups,
        (tables, versions) -> {
          versions.forEach(some -> tables.computeIfAbsent(some.name, _ -> new Table()).add(some));
          return Done.DONE;
        });
  }

  private Cut cut(long position, long lastCommit) {
    var emptied = new TreeMap<String, Long>();
    tables()
        .filter(it -> it.getValue().emptiedBy != RowBatch.BASE)
        .forEach(it -> emptied.put(it.getKey(), it.getValue().emptiedBy));
    return new Cut(position, lastCommit, Digests.withSchema(digests()), emptied);
  }

  private TableDigests digests() {
    var digests = new TreeMap<String, TableDigests.Digest>();
    tables()
        .filter(it -> it.getValue().rows > 0)
        .forEach(
            it ->
                digests.put(
                    it.getKey(), new TableDigests.Digest(it.getValue().rows, it.getValue().sum)));
    return new TableDigests(digests);
  }

  private Stream<Map.Entry<String, Table>> tables() {
    return groups.stream().flatMap(group -> group.entrySet().stream());
  }

  /** The index has been checked against production's count of commits. */
  private void checkEnd(RowChanges.Index index) {
    long listed = index.blocks().stream().mapToLong(ChangeBlock::commits).sum();
    if (commits != listed) {
      throw wrong(
          "it has the rows of %s commits, and production made %s".formatted(commits, listed));
    }
    expect(requireNonNull(capture.closing()).digests(), "the changed rows", "end");
  }

  private void expect(TableDigests production, String rows, String end) {
    List<String> different = production.differences(Digests.rowData(digests()));
    if (!different.isEmpty()) {
      throw wrong(
          "%s of %s are not those that production had at the %s"
              .formatted(rows, TableDigests.some(different), end));
    }
  }

  private Failure wrong(String why) {
    return Failure.failed(
        "capture %s cannot be cut: %s. It can still be replayed whole"
            .formatted(capture.name(), why));
  }
}
