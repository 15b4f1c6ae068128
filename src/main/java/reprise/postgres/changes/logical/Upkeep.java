package reprise.postgres.changes.logical;

import java.util.List;
import java.util.stream.Stream;
import reprise.model.Json;

/**
 * What a job that bypasses the gateways did to a partition or a materialized view, as commands for
 * a replay. No row change shows it. The test server reads it as JSON, among the {@link Edit}s.
 *
 * @param table qualified
 * @param owner the relation whose owner runs the command
 * @param create makes the empty table first, unless that is there
 * @param definitions come next, each unless the table has it
 */
public record Upkeep(
    Kind kind,
    String table,
    String owner,
    String create,
    List<String> definitions,
    String command,
    List<String> grants) {
  private static final String INHERITED =
      "INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE";

  /** What was done. */
  public enum Kind {
    REMOVE,
    DEFINE,
    ATTACH,
    REFRESH
  }

  /** Makes a table that is or will be a partition, and gives it these definitions. */
  public static Upkeep define(String table, AlteredRelation it, List<String> definitions) {
    return ofPartition(Kind.DEFINE, table, it, definitions, "");
  }

  public static Upkeep attach(String table, AlteredRelation it, List<String> definitions) {
    String command =
        "ALTER TABLE %s ATTACH PARTITION %s %s".formatted(it.parent(), table, it.bound());
    return ofPartition(Kind.ATTACH, table, it, definitions, command);
  }

  private static Upkeep ofPartition(
      Kind kind, String table, AlteredRelation it, List<String> definitions, String command) {
    String create =
        "CREATE TABLE %s (LIKE %s %s) %s"
            .formatted(table, it.parent(), INHERITED, it.partitioning());
    return new Upkeep(kind, table, it.parent(), create, definitions, command, it.grants());
  }

  public boolean makesTable() {
    return !create.isEmpty();
  }

  /** Joins what one transaction did to one table, in several subtransactions. */
  public Upkeep and(Upkeep later) {
    if (!makesTable() || !later.makesTable()) {
      return later;
    }
    Upkeep main = kind == Kind.ATTACH ? this : later;
    List<String> both =
        Stream.concat(definitions.stream(), later.definitions.stream()).distinct().toList();
    return new Upkeep(main.kind, table, owner, create, both, main.command, grants);
  }

  public static Upkeep detach(String table, String parent) {
    return plain(Kind.REMOVE, table, "ALTER TABLE " + parent + " DETACH PARTITION " + table);
  }

  public static Upkeep drop(String table) {
    return plain(Kind.REMOVE, table, "DROP TABLE IF EXISTS " + table);
  }

  public static Upkeep refresh(String view, boolean concurrently) {
    return plain(
        Kind.REFRESH,
        view,
        "REFRESH MATERIALIZED VIEW " + (concurrently ? "CONCURRENTLY " : "") + view);
  }

  public byte[] encode() {
    return Json.MAPPER.writeValueAsBytes(List.of(this));
  }

  private static Upkeep plain(Kind kind, String table, String command) {
    return new Upkeep(kind, table, table, "", List.of(), command, List.of());
  }
}
