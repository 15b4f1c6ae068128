package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.server.Database;

/** The test database's contents, as far as they can be compared with one end of a capture. */
final class Contents {
  /** What has no digest to be compared with, or may differ without a regression. */
  final List<String> uncompared = new ArrayList<>();

  private final TableDigests expected;
  private final SortedMap<String, TableDigests.Digest> found = new TreeMap<>();

  /**
   * @param added the tables and columns that were made after the restore, and are left out
   */
  Contents(Database database, TableDigests expected, Layout layout, Set<String> added) {
    this.expected = expected;
    var sources = new TreeMap<String, String>();
    var spelling = new Spelling(expected.tables().keySet());
    Digests.tableSources(database).forEach(it -> sources.put(spelling.of(it.name()), it.from()));
    layout.behindViews().forEach(name -> sources.put(name, name));
    sources.keySet().removeIf(name -> added.contains(name) && !expected.tables().containsKey(name));
    sources.forEach(
        (name, source) ->
            found.put(
                name,
                added.containsAll(layout.addedColumns(name))
                    ? Digests.ofColumns(database, source, layout.counterparts(name))
                    : Digests.UNKNOWN));
    Digests.ofOthers(database)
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
