package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.base.Piece;
import reprise.postgres.base.PlannedCode;
import reprise.postgres.server.Crew;
import reprise.postgres.server.Database;

/** The test database's contents, as far as they can be compared with one end of a capture. */
final class Contents {
  /** What has no digest to be compared with, or may differ without a regression. */
  final List<String> uncompared = new ArrayList<>();

  private final TableDigests expected;
  private final SortedMap<String, TableDigests.Digest> found = new ConcurrentSkipListMap<>();

  /**
   * @param added the tables and columns that were made after the restore, and are left out
   */
  Contents(Database database, TableDigests expected, Layout layout, Set<String> added) {
    this.expected = expected;
    var sources = new TreeMap<String, Digests.Source>();
    var spelling = new Spelling(expected.tables().keySet());
    Digests.tableSources(database).forEach(it -> sources.put(spelling.of(it.name()), it));
    layout.behindViews().forEach(name -> sources.put(name, new Digests.Source(name, name, 0)));
    sources.keySet().removeIf(name -> added.contains(name) && !expected.tables().containsKey(name));
    // Production's stop did not read these either.
    Set<Long> unread = new HashSet<>(PlannedCode.tablesOf(database).keySet());
    sources.forEach(
        (name, source) -> {
          if (!Digests.UNKNOWN.equals(expected.tables().get(name))) {
            unread.remove(source.oid());
          }
        });
    var names = new HashMap<Digests.Source, String>();
    sources.forEach(
        (name, source) -> {
          boolean comparable =
              added.containsAll(layout.addedColumns(name)) && !unread.contains(source.oid());
          found.put(name, comparable ? Digests.EMPTY : Digests.UNKNOWN);
          if (comparable) {
            names.put(source, name);
          }
        });
    Crew.of(database)
        .forEach(
            Piece.of(database, List.copyOf(names.keySet())),
            (session, piece) -> {
              String name = Objects.requireNonNull(names.get(piece.source()));
              TableDigests.Digest digest =
                  Digests.ofColumns(session, piece.from(), layout.counterparts(name));
              found.merge(name, digest, Digests::sum);
            });
    Digests.ofOthers(database, unread)
        .forEach(
            (name, digest) -> {
              if (expected.tables().containsKey(spelling.of(name))) {
                found.put(spelling.of(name), digest);
              } else {
                uncompared.add(name);
              }
            });
    expected.tables().entrySet().stream()
        .filter(entry -> entry.getValue().equals(Digests.UNKNOWN))
        .map(Map.Entry::getKey)
        .forEach(this::excuse);
  }

  TableDigests digests() {
    return new TableDigests(found);
  }

  /** A restore fills materialized views afresh, and a changed sequence is for a replay to judge. */
  List<String> differingRows() {
    return digests().differences(expected).stream()
        .filter(name -> !name.startsWith(Digests.VIEW) && !name.startsWith(Digests.SEQUENCE))
        .toList();
  }

  /** The tables and views of which production has no digest. */
  List<String> unknown() {
    return uncompared.stream()
        .filter(name -> Digests.UNKNOWN.equals(expected.tables().get(name)))
        .toList();
  }

  /** The materialized views. A refresh may see other commits in a replay, or another clock. */
  List<String> views() {
    return found.keySet().stream().filter(name -> name.startsWith(Digests.VIEW)).toList();
  }

  /** Leaves out the materialized views that differ though the capture left them as they were. */
  void excuseStaleViews(TableDigests opening) {
    digests().differences(expected).stream()
        .filter(views()::contains)
        .filter(name -> Objects.equals(opening.tables().get(name), expected.tables().get(name)))
        .forEach(this::excuse);
  }

  /** For a difference that the last rows no longer show. */
  void addDifference(String name) {
    found.put(name, Digests.UNKNOWN);
  }

  private void excuse(String name) {
    found.put(name, expected.tables().get(name));
    uncompared.add(name);
  }
}
