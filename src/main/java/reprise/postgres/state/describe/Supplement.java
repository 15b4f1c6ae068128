package reprise.postgres.state.describe;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.PasswordMask;

/**
 * What a dump leaves out of a database's definitions, and a restore can still repeat. A {@link
 * Fingerprint} shows whether it has.
 *
 * @param extensions in the order of their making
 * @param siteObjects the OIDs of those that the site made in pg_catalog, other than routines
 * @param edits commands for those routines, and for what the server or an extension came with. Each
 *     has its extension and that one's version, or else is empty.
 * @param nullable each an heir and a column that may be null there, though not in an ancestor
 * @param keyNames as {@link #keyNamesOf} gives them
 * @param operators none before format 11
 * @param extensionRoutines those that a site may have edited or added. There are none before format
 *     11.
 * @param sitesRoutines those of them that were replaced or added after their extension's last
 *     script. There are none before format 12.
 * @param overloads none before format 12
 */
public record Supplement(
    List<Extension> extensions,
    List<Long> siteObjects,
    Map<String, String> edits,
    List<List<String>> nullable,
    Map<String, String> keyNames,
    List<InvalidIndex> invalidIndexes,
    HiddenOperators operators,
    List<ExtensionRoutine> extensionRoutines,
    List<String> sitesRoutines,
    Overloads overloads) {
  public static final Supplement NONE =
      new Supplement(
          List.of(),
          List.of(),
          Map.of(),
          List.of(),
          Map.of(),
          List.of(),
          HiddenOperators.NONE,
          List.of(),
          List.of(),
          Overloads.NONE);

  public Supplement {
    operators = Objects.requireNonNullElse(operators, HiddenOperators.NONE);
    extensionRoutines = Objects.requireNonNullElse(extensionRoutines, List.of());
    sitesRoutines = Objects.requireNonNullElse(sitesRoutines, List.of());
    overloads = Objects.requireNonNullElse(overloads, Overloads.NONE);
  }

  /**
   * @param extension its name and version
   * @param settings as the text of an array, or empty for none
   * @param body a hash of its source
   */
  public record ExtensionRoutine(String routine, String extension, String settings, String body) {}

  /**
   * @param heldBack its version, or empty if that is its server's default
   * @param owner empty for a superuser
   */
  public record Extension(String name, String schema, String heldBack, String owner) {}

  /** {@code isReady} tells whether writes maintain it. */
  public record InvalidIndex(String name, String table, String definition, boolean isReady) {}

  private static final String EXTENSIONS =
      """
      SELECT extname, nspname, nullif(extversion, default_version), CASE WHEN NOT rolsuper THEN rolname END
      FROM pg_extension e JOIN pg_namespace n ON n.oid = extnamespace JOIN pg_roles r ON r.oid = extowner
        LEFT JOIN pg_available_extensions ON name = extname
      WHERE e.oid >= 16384 ORDER BY e.oid
      """;

  private static final String SITE_OBJECTS =
      """
      SELECT oid FROM (
        SELECT tableoid, oid, oprnamespace FROM pg_operator
        UNION ALL SELECT tableoid, oid, typnamespace FROM pg_type
        UNION ALL SELECT tableoid, oid, collnamespace FROM pg_collation
        UNION ALL SELECT tableoid, oid, connamespace FROM pg_conversion
        UNION ALL SELECT tableoid, oid, opcnamespace FROM pg_opclass
        UNION ALL SELECT tableoid, oid, opfnamespace FROM pg_opfamily
        UNION ALL SELECT tableoid, oid, cfgnamespace FROM pg_ts_config
        UNION ALL SELECT tableoid, oid, dictnamespace FROM pg_ts_dict
        UNION ALL SELECT tableoid, oid, prsnamespace FROM pg_ts_parser
        UNION ALL SELECT tableoid, oid, tmplnamespace FROM pg_ts_template
      ) AS it (catalog, oid, space)
      WHERE oid >= 16384 AND space = 'pg_catalog'::regnamespace
        AND NOT EXISTS (SELECT FROM pg_depend WHERE classid = catalog AND objid = it.oid AND deptype IN ('e', 'i'))
      """;

  private static final String NULLABLE =
      """
      WITH RECURSIVE inherited (relation, name) AS (
        SELECT attrelid, attname FROM pg_attribute JOIN pg_class c ON c.oid = attrelid
        WHERE relkind IN ('r', 'f') AND relhassubclass AND relpersistence <> 't' AND attnum > 0 AND attnotnull
        UNION SELECT inhrelid, name FROM inherited JOIN pg_inherits ON inhparent = relation)
      SELECT relation::regclass, name FROM inherited JOIN pg_attribute ON attrelid = relation AND attname = name
      WHERE NOT attnotnull
      """;

  private static final String KEY_NAMES =
      """
      WITH RECURSIVE keys (oid, root) AS (
        SELECT oid, format('%I of %s', conname, conrelid::regclass) FROM pg_constraint WHERE contype = 'f' AND conparentid = 0
        UNION ALL SELECT k.oid, root FROM keys JOIN pg_constraint k ON conparentid = keys.oid)
      SELECT concat_ws(' ', conrelid::regclass, confrelid::regclass, root), conname, conrelid::regclass
      FROM keys JOIN pg_constraint USING (oid) WHERE conparentid <> 0
      """;

  private static final String INVALID_INDEXES =
      """
      SELECT indexrelid::regclass, indrelid::regclass, pg_get_indexdef(indexrelid), indisready::text
      FROM pg_index JOIN pg_class c ON c.oid = indexrelid
      WHERE NOT indisvalid AND relkind = 'i' AND relpersistence <> 't' AND relnamespace <> 'pg_toast'::regnamespace
      ORDER BY c.oid
      """;

  private static final String EXTENSION_ROUTINES =
      """
      SELECT p.oid::regprocedure, extname || ' ' || extversion, proconfig, hashtext(prosrc)
      FROM pg_proc p JOIN pg_depend d ON (classid, objid) = (p.tableoid, p.oid) JOIN pg_extension e ON e.oid = refobjid
      WHERE deptype = 'e' AND e.oid >= 16384 AND prokind IN ('f', 'p') AND (proconfig IS NOT NULL OR NOT (p.xmin = d.xmin AND d.xmin = e.xmin))
      """;

  /**
   * Replacing a routine writes its dependencies anew, which a grant or a new owner does not.
   * pg_upgrade adds every member after its extension. So a late one is the site's only if most are
   * not late, or if it was not made in the transaction that added it.
   */
  private static final String SITES_ROUTINES =
      """
      WITH members AS (
        SELECT classid, objid, d.xmin AS added, e.xmin AS scripted,
          avg((age(d.xmin) < age(e.xmin))::int) OVER (PARTITION BY e.oid) AS late
        FROM pg_depend d JOIN pg_extension e ON e.oid = refobjid WHERE deptype = 'e' AND e.oid >= 16384)
      SELECT DISTINCT objid::regprocedure FROM members JOIN pg_depend written USING (classid, objid)
      WHERE classid = 'pg_proc'::regclass AND deptype = 'n'
        AND least(age(written.xmin), age(added)) < age(scripted) AND (late <= 0.5 OR NOT written.xmin = added)
      """;

  /** Names are quoted in full, since another version has other keywords. */
  public static Supplement of(Database database) {
    database.execute("SET quote_all_identifiers = on");
    Map<String, String> edits =
        database.pairs(
            Database.script(Supplement.class, "edits.sql")
                .replace("{initdb}", Fingerprint.INITDB)
                .replace("{edited configurations}", Fingerprint.EDITED_CONFIGURATIONS));
    edits.keySet().removeIf(it -> it.isEmpty() || PasswordMask.areIn(it));
    var supplement =
        new Supplement(
            database.rows(EXTENSIONS).stream()
                .map(it -> new Extension(it.get(0), it.get(1), it.get(2), it.get(3)))
                .toList(),
            database.column(SITE_OBJECTS).stream().map(Long::valueOf).toList(),
            edits,
            database.rows(NULLABLE),
            database.pairs(KEY_NAMES),
            database.rows(INVALID_INDEXES).stream()
                .map(
                    it ->
                        new InvalidIndex(
                            it.get(0), it.get(1), it.get(2), Boolean.parseBoolean(it.get(3))))
                .toList(),
            HiddenOperators.of(database),
            database.rows(EXTENSION_ROUTINES).stream()
                .filter(it -> !PasswordMask.areIn(it.get(2)))
                .map(it -> new ExtensionRoutine(it.get(0), it.get(1), it.get(2), it.get(3)))
                .toList(),
            database.column(SITES_ROUTINES),
            Overloads.of(database));
    database.execute("SET quote_all_identifiers = off");
    return supplement;
  }

  /**
   * The foreign keys that partitions have from their parents: each what tells it from the others in
   * any copy, its name and its table.
   */
  public static List<List<String>> keyNamesOf(Database database) {
    database.execute("SET quote_all_identifiers = on");
    List<List<String>> keys = database.rows(KEY_NAMES);
    database.execute("SET quote_all_identifiers = off");
    return keys;
  }
}
