package reprise.postgres.state.describe;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import reprise.postgres.connection.Database;

/**
 * The definitions whose text may mean another function or operator than the one that they call,
 * since that has got an overload which fits better.
 *
 * @param rivals by a definition's OID, the namesakes of its callees that it does not call
 * @param callees by an object's name in words, all that it calls of such namesakes
 */
public record Overloads(Map<Long, List<Rival>> rivals, Map<String, String> callees) {
  static final Overloads NONE = new Overloads(Map.of(), Map.of());

  /** {@code types} are its parameters', as SQL. */
  public record Rival(long oid, String schema, String name, String types) {
    /** A restore may not have made it yet. What a lack of rights leads to is found afterwards. */
    private String renaming(String from, String to) {
      return "DO "
          + Database.literal(
              ("BEGIN ALTER ROUTINE %s.%s(%s) RENAME TO %s; EXCEPTION WHEN undefined_function OR"
                      + " undefined_object OR insufficient_privilege THEN END")
                  .formatted(
                      Database.quote(schema), Database.quote(from), types, Database.quote(to)));
    }

    private String alias() {
      return "reprise_aside_" + oid;
    }
  }

  /**
   * Making an index, a generated column or a partition key runs or plans code, which may need the
   * rival. So those have none.
   */
  private static final String RIVALS =
      """
      , named AS (SELECT DISTINCT definition, family, oid, is_loose FROM uses, unnest(ARRAY[objid, whole]) AS definition)
      SELECT DISTINCT definition, rival.oid, nspname, name, (SELECT oidvectortypes(proargtypes) FROM pg_proc WHERE oid = rival.oid)
      FROM named JOIN contested rival USING (family)
      WHERE named.is_loose AND catalog = 'pg_proc'::regclass AND NOT is_shipped AND rival.oid <> definition
        AND (definition, rival.oid) NOT IN (SELECT definition, oid FROM named)
        AND NOT EXISTS (SELECT FROM pg_index WHERE indexrelid = definition)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = definition AND attgenerated <> '')
        AND NOT EXISTS (SELECT FROM pg_partitioned_table WHERE partrelid = definition AND partexprs IS NOT NULL)
      ORDER BY 1, 2
      """;

  /** Another version of an extension may have other signatures, so its own objects do not count. */
  private static final String CALLEES =
      """
      SELECT words, string_agg(DISTINCT callee COLLATE "C", ' ')
      FROM (
        SELECT owned, is_loose, format('%s.%s(%s)', nspname, name, (SELECT string_agg(typname, ', ' ORDER BY place)
          FROM unnest(types) WITH ORDINALITY AS given (oid, place) JOIN pg_type USING (oid))) AS callee
        FROM uses WHERE NOT is_shipped
      ) AS it JOIN (
        SELECT oid, relnamespace, 'the table %s.%s', relname::text FROM pg_class
        UNION ALL SELECT oid, typnamespace, 'the type %s.%s', typname FROM pg_type
        UNION ALL SELECT oid, pronamespace, 'the routine %s.%s()', proname FROM pg_proc
      ) AS objects (owned, space, form, name) USING (owned) JOIN pg_namespace n ON n.oid = space,
        format(form, nspname, name) AS words
      WHERE nspname !~ '^pg_temp_' GROUP BY words HAVING bool_or(is_loose)
      """;

  public static Overloads of(Database database) {
    return new Overloads(
        database.rows(query(RIVALS)).stream()
            .collect(
                groupingBy(
                    it -> Long.valueOf(it.get(0)),
                    mapping(
                        it -> new Rival(Long.parseLong(it.get(1)), it.get(2), it.get(3), it.get(4)),
                        toList()))),
        database.pairs(query(CALLEES)));
  }

  private static String query(String rest) {
    return Database.script(Overloads.class, "overloads.sql") + rest;
  }

  /** The commands that give a definition's rivals other names, so that its text cannot mean one. */
  public List<String> hiding(long oid) {
    return rivals.getOrDefault(oid, List.of()).stream()
        .map(it -> it.renaming(it.name, it.alias()))
        .toList();
  }

  /** Those that undo {@link #hiding}. */
  public List<String> showing(long oid) {
    return rivals.getOrDefault(oid, List.of()).stream()
        .map(it -> it.renaming(it.alias(), it.name))
        .toList();
  }

  /** In words, the objects that call another namesake in a restore. */
  public List<String> differencesIn(Database restore) {
    Map<String, String> found = callees.isEmpty() ? Map.of() : restore.pairs(query(CALLEES));
    return callees.entrySet().stream()
        .filter(it -> !it.getValue().equals(found.get(it.getKey())))
        .map(Map.Entry::getKey)
        .toList();
  }
}
