package reprise.postgres.state.advance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import reprise.model.TableDigests;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.connection.Database;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.TableFiles;
import reprise.postgres.state.stored.LateDigests;
import reprise.postgres.state.stored.StoredCapture;

/** Works out the {@link LateDigests} that a stop did not get, from a base and the row changes. */
public final class DerivedDigests {
  private DerivedDigests() {}

  /** The base's rows stay as they are, but it gets dead ones. */
  public static void saveIfDue(Database base, StoredCapture capture) {
    LateDigests late = capture.end.late().orElse(null);
    if (late != null && !late.toDerive().isEmpty()) {
      late.deriveOnce(
          tables ->
              capture
                  .whole
                  .rowLog()
                  .map(log -> derive(base, capture, log, late.tables(), tables))
                  .orElse(TableDigests.NONE));
    }
  }

  private static TableDigests derive(
      Database base,
      StoredCapture capture,
      RowLog log,
      Map<String, List<String>> leaves,
      Set<String> wanted) {
    Snapshot first = capture.start.moment().snapshot();
    Snapshot last = capture.end.moment().snapshot();
    var roots = new HashMap<String, String>();
    Map<String, TableFiles> here = TableFiles.decodedIn(base, log.keys);
    here.forEach(
        (root, files) -> {
          if (wanted.contains(root) && files.leaves().equals(leaves.get(root))) {
            files.leaves().forEach(leaf -> roots.put(leaf, root));
          }
        });
    Set<String> followed = ConcurrentHashMap.newKeySet();
    followed.addAll(roots.values());
    RowIndex index = new RowIndex(log, first);
    RollForward roll = new RollForward(base, log.keys).skippingWhatFails();
    TableDigests added =
        roll.forecast(
            log.commits(first).longStream().filter(it -> last.sees(it) && !first.sees(it)).boxed(),
            xid -> {
              Optional<RowIndex.Commit> commit = index.find(xid);
              if (commit.isEmpty()) {
                followed.clear();
              }
              return commit.stream()
                  .flatMap(it -> it.changes().stream())
                  .filter(it -> roots.containsKey(it.table()))
                  .toList();
            });
    roll.givenUp().forEach(leaf -> followed.remove(roots.getOrDefault(leaf, leaf)));
    var digests =
        new TreeMap<>(ContentDigests.sum(capture.start.opening.digests(), added).tables());
    digests.keySet().retainAll(followed);
    return new TableDigests(digests);
  }
}
