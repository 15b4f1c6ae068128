package reprise.postgres.changes.logical;

import java.util.ArrayList;
import java.util.List;
import reprise.model.Json;

/**
 * What a job that bypasses the gateways did to a partition or a materialized view, as commands for
 * a replay. No row change shows it. The test server reads it as JSON, among the {@link Edit}s.
 *
 * @param table qualified
 * @param owner the relation whose owner runs the command
 * @param create makes the empty table first, unless that is there
 */
public record Upkeep(
    Kind kind, String table, String owner, String create, String command, List<String> grants) {
  private static final String INHERITED =
      "INCLUDING DEFAULTS INCLUDING CONSTRAINTS INCLUDING GENERATED INCLUDING STORAGE";

  /** What was done. */
  public enum Kind {
    REMOVE,
    ATTACH,
    REFRESH
  }

  public static Upkeep attach(String table, AlteredRelation it) {
    var commands = new ArrayList<>(it.own());
    commands.add("ALTER TABLE %s ATTACH PARTITION %s %s".formatted(it.parent(), table, it.bound()));
    return new Upkeep(
        Kind.ATTACH,
        table,
        it.parent(),
        "CREATE TABLE %s (LIKE %s %s) %s"
            .formatted(table, it.parent(), INHERITED, it.partitioning()),
        String.join(";", commands),
        it.grants());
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
    return new Upkeep(kind, table, table, "", command, List.of());
  }
}
