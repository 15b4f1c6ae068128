package reprise.postgres.state.scan;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import reprise.model.Json;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import tools.jackson.core.type.TypeReference;

/**
 * The tables and partitions that hold the rows of one digest.
 *
 * @param leaves their qualified names, sorted
 * @param version changes with anything that alters rows, or how they are decoded, without a write
 * @param age of the newest transaction that made such a change
 */
public record TableFiles(List<String> leaves, String version, long age) {
  /** No row change has the value of a virtual column. */
  private static final String ALL =
      """
      WITH tables AS (SELECT c.oid, relkind, coalesce(pg_partition_root(c.oid), c.oid) AS root, %s AS name,
          c.xmin || ARRAY(SELECT xmin FROM pg_attribute WHERE attrelid = c.oid ORDER BY attnum)
            || ARRAY(SELECT xmin FROM pg_inherits WHERE inhrelid = c.oid ORDER BY inhseqno) AS writers,
          EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND attgenerated = 'v') AS is_virtual
        FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'p', 'f') AND %s)
      SELECT json_object_agg(name, files) FROM (
        SELECT root.name, json_build_object(
          'leaves', coalesce(array_agg(t.name ORDER BY t.name COLLATE "C") FILTER (WHERE t.relkind <> 'p'), '{}'),
          'version', md5(string_agg(concat(t.oid, t.writers), ' ' ORDER BY t.oid)),
          'age', coalesce(min((SELECT min(age(it)) FILTER (WHERE age(it) >= 0) FROM unnest(t.writers) AS it)), 1 << 30)) AS files
        FROM tables t JOIN tables root ON root.oid = t.root GROUP BY 1 HAVING NOT bool_or(t.is_virtual)) AS roots
      """
          .formatted(ContentDigests.NAME, ContentDigests.USERS_OWN);

  /** Those whose every row change is decoded, by their names in digests. It locks no table. */
  public static Map<String, TableFiles> decodedIn(Database database, RowKeys keys) {
    String json = database.text(ALL);
    var all = new TreeMap<String, TableFiles>();
    if (!json.isEmpty()) {
      all.putAll(Json.MAPPER.readValue(json, new TypeReference<Map<String, TableFiles>>() {}));
    }
    all.values().removeIf(it -> !keys.tables().keySet().containsAll(it.leaves));
    return all;
  }
}
