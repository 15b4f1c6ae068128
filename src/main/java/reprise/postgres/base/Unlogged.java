package reprise.postgres.base;

import java.util.List;
import java.util.Objects;
import reprise.postgres.server.Database;

/**
 * Gives a clone what a recovery does not: its unlogged tables are empty, and its sequences run
 * ahead.
 */
public final class Unlogged {
  private Unlogged() {}

  /** They get what they had at the capture's start. The session must have triggers off. */
  public static void restore(Database clone, Beginning beginning, Archive base) {
    Parts parts = Objects.requireNonNull(beginning.parts());
    List<String> tables =
        Digests.unloggedSources(clone).stream().map(Digests.Source::from).toList();
    if (!tables.isEmpty()) {
      var paths = new SearchPaths(clone, beginning.shell(), beginning.moment().catalog());
      var owners = new OwnersRights(clone);
      String encoding = Rows.encodingOf(clone);
      paths.lendForIndexes();
      owners.lend();
      clone.execute("TRUNCATE " + String.join(", ", tables));
      parts.loads().forEach(load -> Rows.load(clone, load, base, encoding));
      owners.takeBack();
      paths.takeBack();
    }
    parts.sequences().forEach(sequence -> Rows.setSequence(clone, sequence));
  }
}
