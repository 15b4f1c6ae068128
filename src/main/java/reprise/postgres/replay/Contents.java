package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import reprise.model.TableDigests;
import reprise.postgres.base.Digests;
import reprise.postgres.server.Database;

/** The test database's contents, as far as they can be compared with one end of a capture. */
final class Contents {
  /** What has no digest to be compared with, or may differ without a regression. */
  final List<String> uncompared = new ArrayList<>();

  private final TableDigests expected;
  private final SortedMap<String, TableDigests.Digest> found;

  Contents(Database database, TableDigests expected) {
    this.expected = expected;
    found = Digests.ofTables(database);
    Digests.ofOthers(database)
        .forEach(
            (name, digest) -> {
              if (expected.tables().containsKey(name)) {
                found.put(name, digest);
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

  private void excuse(String name) {
    found.put(name, expected.tables().get(name));
    uncompared.add(name);
  }
}
