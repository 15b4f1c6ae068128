package reprise.postgres.state.base;

import java.util.List;
import java.util.Objects;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.SearchPaths;

/**
 * Gives a clone what a recovery does not: its unlogged tables are empty, and its sequences run
 * ahead.
 */
public final class Unlogged {
  private Unlogged() {}

  /** They get what they had at the capture's start. The session must have triggers off. */
  public static void restore(Database clone, Beginning beginning, Archive base) {
    BaseParts parts = Objects.requireNonNull(beginning.parts());
    List<String> tables =
        ContentDigests.unloggedSources(clone).stream().map(ContentDigests.Source::from).toList();
    if (!tables.isEmpty()) {
      var paths = new SearchPaths(clone, beginning.shell().server(), beginning.moment().catalog());
      var owners = new OwnersRights(clone);
      String encoding = RowCopy.encodingOf(clone);
      paths.lendForIndexes();
      owners.lend();
      clone.execute("TRUNCATE " + String.join(", ", tables));
      LiftedChecks.during(
          clone, () -> parts.loads().forEach(load -> RowCopy.load(clone, load, base, encoding)));
      owners.takeBack();
      paths.takeBack();
    }
    parts.sequences().forEach(sequence -> RowCopy.setSequence(clone, sequence));
  }
}
