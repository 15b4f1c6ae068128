package reprise.postgres.state.base;

import java.util.List;
import java.util.Map;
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
  /** The commands that turn each such trigger off, and on again. */
  private static final String FIRING_ON_REPLICAS =
      """
      SELECT format('ALTER TABLE ONLY %s DISABLE TRIGGER %I', tgrelid::regclass, tgname),
        format('ALTER TABLE ONLY %s ENABLE %s TRIGGER %I', tgrelid::regclass,
          CASE tgenabled WHEN 'A' THEN 'ALWAYS' ELSE 'REPLICA' END, tgname)
      FROM pg_trigger JOIN pg_class c ON c.oid = tgrelid
      WHERE relpersistence = 'u' AND tgenabled IN ('A', 'R') AND pg_has_role(relowner, 'USAGE')
      """;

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
      Map<String, String> triggers = clone.pairs(FIRING_ON_REPLICAS);
      triggers.keySet().forEach(clone::execute);
      clone.execute("TRUNCATE " + String.join(", ", tables));
      LiftedChecks.during(
          clone, () -> parts.loads().forEach(load -> RowCopy.load(clone, load, base, encoding)));
      triggers.values().forEach(clone::execute);
      owners.takeBack();
      paths.takeBack();
    }
    parts.sequences().forEach(sequence -> RowCopy.setSequence(clone, sequence));
  }
}
