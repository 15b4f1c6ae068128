package reprise.postgres.state.describe;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import reprise.postgres.connection.Database;

/**
 * What a {@link Fingerprint} reads of one catalog. Every catalog and column counts unless it is
 * exempted here. Captures store the hashes, so a change to these lists needs a new format.
 */
record CatalogColumns(String catalog, List<Column> columns) {
  record Column(String name, String type) {}

  static final Set<String> EXEMPT =
      words(
          // They are the whole server's. Role, RoleList, Rights and DatabaseProperties have them.
          "pg_authid pg_auth_members pg_database pg_db_role_setting pg_parameter_acl",
          // A restore makes none of these.
          "pg_tablespace pg_subscription pg_subscription_rel pg_replication_origin",
          // They follow from the others, or from rows.
          "pg_depend pg_shdepend pg_init_privs pg_statistic pg_statistic_ext_data",
          // Large objects are rows, and have a digest.
          "pg_largeobject pg_largeobject_metadata",
          // Only a superuser may read it, for its passwords.
          "pg_user_mapping",
          // A restore that may not give an owner or a right says so itself.
          "pg_default_acl",
          // They decide nothing.
          "pg_description pg_shdescription pg_seclabel pg_shseclabel");

  /** Those whose rows are parts of another catalog's objects: that one, and the column to it. */
  static final Map<String, List<String>> PARTS =
      Map.ofEntries(
          part("pg_attribute", "pg_class", "attrelid"),
          part("pg_attrdef", "pg_class", "adrelid"),
          part("pg_index", "pg_class", "indexrelid"),
          part("pg_inherits", "pg_class", "inhrelid"),
          part("pg_sequence", "pg_class", "seqrelid"),
          part("pg_partitioned_table", "pg_class", "partrelid"),
          part("pg_foreign_table", "pg_class", "ftrelid"),
          part("pg_aggregate", "pg_proc", "aggfnoid"),
          part("pg_enum", "pg_type", "enumtypid"),
          part("pg_range", "pg_type", "rngtypid"),
          part("pg_ts_config_map", "pg_ts_config", "mapcfg"),
          part("pg_amop", "pg_opfamily", "amopfamily"),
          part("pg_amproc", "pg_opfamily", "amprocfamily"),
          part("pg_publication_rel", "pg_publication", "prpubid"),
          part("pg_publication_namespace", "pg_publication", "pnpubid"));

  /** Those whose objects fingerprint.sql names itself. */
  static final Set<String> NAMED =
      words(
          "pg_class pg_constraint pg_trigger pg_rewrite pg_policy pg_type pg_proc pg_operator",
          "pg_cast pg_namespace");

  /** So are owners, and schemas, which are in the names. */
  private static final Set<String> EXEMPT_COLUMNS =
      words(
          // Storage, statistics, and hints to the server.
          "relfilenode reltablespace reltoastrelid relpages reltuples relallvisible relallfrozen",
          "relhasindex relhasrules relhastriggers relhassubclass relispopulated relrewrite",
          "attcacheoff atthasmissing attmissingval attstorage attcompression attstattarget",
          "attoptions reloptions indcheckxmin collversion stxstattarget",
          // Traces of an object's history.
          "oid attnum relnatts attndims typndims atthasdef typdefault typdefaultbin conislocal",
          "coninhcount connoinherit inhseqno mapseqno extcondition seqtypid collencoding",
          // A dump loses only an identity's bounds beyond its column's, and a dropped index's mark.
          "seqmin seqmax relreplident",
          // A restore may leave a constraint NOT VALID, and takes the handler from a wrapper.
          "convalidated fdwhandler",
          // They may have passwords.
          "proconfig tgargs fdwoptions srvoptions ftoptions attfdwoptions",
          // A verdict names another version as a change under test.
          "extversion");

  /** Versions, rights, and lists of OIDs or of columns' numbers. */
  private static final Set<String> EXEMPT_TYPES =
      words("xid _aclitem oidvector _oid int2vector _int2");

  /** Those that mean the same in every version. */
  private static final Set<String> PORTABLE =
      words(
          "relkind relrowsecurity relforcerowsecurity attname attnotnull attidentity attgenerated",
          "contype condeferrable condeferred indisunique indisvalid indisready tgenabled",
          "ev_enabled evtenabled enumlabel enumsortorder typtype typnotnull provolatile",
          "proleakproof prosecdef castcontext maptokentype mapdict dictinitoption");

  private static final Map<String, String> EXPRESSIONS =
      Map.of(
          "mapdict",
          "(SELECT dictname FROM pg_ts_dict WHERE oid = it.mapdict) || ' ' || (rank() OVER"
              + " (PARTITION BY mapcfg, maptokentype ORDER BY mapseqno))::text",
          // From version 17 on, a partition shows its parent's.
          "attidentity",
          "CASE WHEN attidentity = '' THEN NULL WHEN (SELECT NOT relispartition FROM pg_class WHERE"
              + " oid = it.attrelid) THEN attidentity END",
          "enumsortorder",
          "rank() OVER (PARTITION BY enumtypid ORDER BY enumsortorder)",
          // A dump has the text of any other, which may hold a password.
          "prosrc",
          "CASE WHEN it.oid < 16384 OR (it.tableoid, it.oid) IN (SELECT classid, objid FROM"
              + " members) THEN prosrc END");

  /** A dump may spell out that a column has no default, so only a default's version counts. */
  private static final String DEFAULTS = "pg_attrdef";

  /** An index's columns keep the names that its table's had at first. */
  private static final String OF_TABLES =
      " WHERE attnum > 0 AND NOT attisdropped AND attrelid IN (SELECT oid FROM relations WHERE"
          + " relkind NOT IN ('i', 'I', 'S'))";

  /** All that are not exempt, and that the user may read. */
  static List<CatalogColumns> all(Database database) {
    return database
        .rows(
            """
            SELECT relname, attname, typname
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type t ON t.oid = atttypid
            WHERE c.oid < 16384 AND relnamespace = 'pg_catalog'::regnamespace AND relkind = 'r' AND attnum > 0
              AND has_table_privilege(c.oid, 'SELECT') ORDER BY attname
            """)
        .stream()
        .filter(row -> !EXEMPT.contains(row.getFirst()))
        .collect(
            groupingBy(
                List::getFirst,
                TreeMap::new,
                mapping(row -> new Column(row.get(1), row.get(2)), toList())))
        .entrySet()
        .stream()
        .map(it -> new CatalogColumns(it.getKey(), it.getValue()))
        .toList();
  }

  /** The query of its rows: their object, their exact and portable contents, and their version. */
  String rows() {
    List<String> whole = PARTS.getOrDefault(catalog, List.of(catalog, id()));
    return "SELECT '%s'::regclass::oid, %s::oid, %s, %s, it.xmin FROM %s it%s"
        .formatted(
            whole.getFirst(),
            whole.getLast(),
            contents(_ -> true),
            contents(PORTABLE::contains),
            catalog,
            catalog.equals("pg_attribute") ? OF_TABLES : "");
  }

  /** The query of its objects' names, unless fingerprint.sql has it or they are parts of others. */
  Optional<String> objects() {
    if (PARTS.containsKey(catalog) || NAMED.contains(catalog)) {
      return Optional.empty();
    }
    String kind = catalog.substring(3).replace("ts_", "text search ").replace('_', ' ');
    Optional<String> space = ending("namespace");
    String name =
        ending("name")
            .map(
                it ->
                    "'the %s ' || %s%s"
                        .formatted(kind, space.isEmpty() ? "" : "nspname || '.' || ", it))
            .orElse("'each %s'".formatted(kind));
    return Optional.of(
        "SELECT DISTINCT it.tableoid, %s::oid, %s, it.tableoid, %1$s::oid FROM %s it%s"
            .formatted(
                id(),
                name,
                catalog,
                space
                    .filter(_ -> ending("name").isPresent())
                    .map(" JOIN spaces n ON n.oid = %s"::formatted)
                    .orElse("")));
  }

  private String id() {
    return columns.contains(new Column("oid", "oid")) ? "it.oid" : "16384";
  }

  private Optional<String> ending(String end) {
    return columns.stream().map(Column::name).filter(it -> it.endsWith(end)).findFirst();
  }

  private String contents(Predicate<String> wanted) {
    List<String> values =
        columns.stream()
            .filter(it -> wanted.test(it.name) && !EXEMPT_COLUMNS.contains(it.name))
            .filter(
                it -> !EXEMPT_TYPES.contains(it.type) && !it.name.matches(".*(owner|namespace)"))
            .map(CatalogColumns::valueOf)
            .toList();
    return values.isEmpty() || catalog.equals(DEFAULTS)
        ? "NULL::text"
        : values.stream().collect(joining(", ", "ROW(", ")::text"));
  }

  /** Only the lowest OIDs are the same on every server. */
  private static String valueOf(Column column) {
    return EXPRESSIONS.getOrDefault(
        column.name,
        switch (column.type) {
          case "oid", "regproc" -> "least(it.%s::oid, 10000)".formatted(column.name);
          case "pg_node_tree" -> "it.%s IS NULL".formatted(column.name);
          default -> "it." + column.name;
        });
  }

  private static Map.Entry<String, List<String>> part(String catalog, String whole, String column) {
    return Map.entry(catalog, List.of(whole, column));
  }

  private static Set<String> words(String... lines) {
    return Set.copyOf(Stream.of(lines).flatMap(it -> Stream.of(it.split(" ", -1))).toList());
  }
}
