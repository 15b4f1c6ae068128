package reprise.postgres.replay.database;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Predicate;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.PlannedCode;
import reprise.postgres.state.scan.ScanBatch;
import reprise.postgres.state.scan.ScanRange;

/** The test database's contents, as far as they can be compared with one end of a capture. */
public final class Contents {
  /** What has no digest to be compared with, or may differ without a regression. */
  public final List<String> uncompared = new ArrayList<>();

  private final TableDigests expected;
  private final SortedMap<String, TableDigests.Digest> found = new ConcurrentSkipListMap<>();

  /**
   * @param added the tables and columns that were made after the restore, and are left out
   */
  public Contents(
      Database database, TableDigests expected, TableMapping layout, Set<String> added) {
    this(database, expected, layout, added, _ -> true);
  }

  /** For {@link CheckedTables}. It reads only what has no guard, such as large objects. */
  public static Contents besidesTables(
      Database database, TableDigests expected, TableMapping layout) {
    return new Contents(database, expected, layout, layout.added(), _ -> false);
  }

  /** A table that it is not to {@code read} counts as expected. */
  public Contents(
      Database database,
      TableDigests expected,
      TableMapping layout,
      Set<String> added,
      Predicate<String> read) {
    this.expected = expected;
    var sources = new TreeMap<String, ContentDigests.Source>();
    var spelling = new ProductionNames(expected.tables().keySet());
    ContentDigests.tableSources(database).forEach(it -> sources.put(spelling.of(it.name()), it));
    layout
        .behindViews()
        .forEach(name -> sources.put(name, new ContentDigests.Source(name, name, 0)));
    sources.keySet().removeIf(name -> added.contains(name) && !expected.tables().containsKey(name));
    // Production's stop did not read these either.
    Set<Long> unread = new HashSet<>(PlannedCode.tablesOf(database).keySet());
    sources.forEach(
        (name, source) -> {
          if (!ContentDigests.UNKNOWN.equals(expected.tables().get(name))) {
            unread.remove(source.oid());
          }
        });
    var names = new HashMap<ContentDigests.Source, String>();
    sources.forEach(
        (name, source) -> {
          boolean comparable =
              added.containsAll(layout.addedColumns(name)) && !unread.contains(source.oid());
          found.put(name, comparable ? ContentDigests.EMPTY : ContentDigests.UNKNOWN);
          if (comparable && !read.test(name) && expected.tables().containsKey(name)) {
            found.put(name, expected.tables().get(name));
          } else if (comparable) {
            names.put(source, name);
          }
        });
    Function<ScanRange, String> nameOf = piece -> Objects.requireNonNull(names.get(piece.source()));
    SessionPool.of(database)
        .forEach(
            ScanBatch.of(database, ScanRange.of(database, List.copyOf(names.keySet()))),
            (session, batch) -> {
              Iterator<TableDigests.Digest> digests =
                  ContentDigests.ofColumns(session, batch, nameOf.andThen(layout::counterparts))
                      .iterator();
              batch
                  .pieces()
                  .forEach(
                      it -> found.merge(nameOf.apply(it), digests.next(), ContentDigests::sum));
            });
    ContentDigests.ofOthers(database, unread)
        .forEach(
            (name, digest) -> {
              if (expected.tables().containsKey(spelling.of(name))) {
                found.put(spelling.of(name), digest);
              } else {
                uncompared.add(name);
              }
            });
    expected.tables().entrySet().stream()
        .filter(entry -> entry.getValue().equals(ContentDigests.UNKNOWN))
        .map(Map.Entry::getKey)
        .forEach(this::excuse);
  }

  public TableDigests digests() {
    return new TableDigests(found);
  }

  /** A restore fills materialized views afresh, and a changed sequence is for a replay to judge. */
  public List<String> differingRows() {
    return digests().differences(expected).stream()
        .filter(
            name ->
                !name.startsWith(ContentDigests.VIEW) && !name.startsWith(ContentDigests.SEQUENCE))
        .toList();
  }

  /** The tables and views of which production has no digest. */
  public List<String> unknown() {
    return uncompared.stream()
        .filter(name -> ContentDigests.UNKNOWN.equals(expected.tables().get(name)))
        .toList();
  }

  /** The materialized views. A refresh may see other commits in a replay, or another clock. */
  public List<String> views() {
    return found.keySet().stream().filter(name -> name.startsWith(ContentDigests.VIEW)).toList();
  }

  /** Leaves out the materialized views that differ though the capture left them as they were. */
  public void excuseStaleViews(TableDigests opening, Predicate<String> mayBeStale) {
    digests().differences(expected).stream()
        .filter(views()::contains)
        .filter(name -> Objects.equals(opening.tables().get(name), expected.tables().get(name)))
        .filter(mayBeStale)
        .forEach(this::excuse);
  }

  /** Leaves out those of some views that differ. */
  public void excuseViews(Predicate<String> inDoubt) {
    digests().differences(expected).stream()
        .filter(views()::contains)
        .filter(inDoubt)
        .forEach(this::excuse);
  }

  /** For a difference that the last rows no longer show. */
  public void addDifference(String name) {
    found.put(name, ContentDigests.UNKNOWN);
  }

  private void excuse(String name) {
    found.put(name, expected.tables().get(name));
    uncompared.add(name);
  }
}
