package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.sql.text.Outside;

/** A database's ways to other servers. A replay that took them would write to production's data. */
public final class Remotes {
  public static final String CUT_OFF = "a replay reaches no other server";

  /** Under this setting an immutable function that is cut off gives NULL, so that indexes build. */
  static final String BUILDING = "reprise.building";

  private static final Logger LOG = RelayedLog.logger(Remotes.class);

  private static final String WRAPPERS =
      "SELECT format('ALTER FOREIGN DATA WRAPPER %I NO HANDLER', fdwname)"
          + " FROM pg_foreign_data_wrapper WHERE fdwhandler <> 0";

  private static final String FIRING_ON_REPLICAS =
      """
      SELECT format('the event trigger %I under session_replication_role = replica', evtname),
        format('ALTER EVENT TRIGGER %I %s', evtname, CASE evtenabled WHEN 'A' THEN 'ENABLE' ELSE 'DISABLE' END)
      FROM pg_event_trigger WHERE evtenabled IN ('A', 'R') AND evtevent <> 'login' AND pg_has_role(evtowner, 'USAGE')
      """;

  private final Database database;
  private final Set<String> trusted;
  private final Set<String> immutable = new TreeSet<>();

  /** {@code trusted} names functions, languages and extensions that the user lets run. */
  Remotes(Database database, Set<String> trusted) {
    this(database, trusted, true);
  }

  private Remotes(Database database, Set<String> trusted, boolean isNew) {
    this.database = database;
    this.trusted = trusted;
    database.execute(
        "CREATE SCHEMA "
            + (isNew ? "" : "IF NOT EXISTS ")
            + "reprise; CREATE TABLE IF NOT EXISTS reprise.cut_off (routine text PRIMARY KEY,"
            + " definition text)");
  }

  /**
   * Makes foreign tables, remote calls, and code in untrusted languages or unknown extensions fail,
   * and keeps the routines' definitions for the user.
   */
  void cut() {
    database.muteEventTriggers();
    database.column(WRAPPERS).forEach(database::execute);
    cutRoutines();
  }

  /**
   * Does the same to a clone that has no user mappings any more, and returns, in words, what that
   * leaves out. Only a superuser may alter a wrapper, and most do not work without a mapping. It
   * may be repeated, and then cuts off what is no longer trusted.
   */
  public static List<String> cutInClone(Database clone, String production, Set<String> trusted) {
    List<String> muted = muteAllEventTriggers(clone);
    var remotes = new Remotes(clone, trusted, false);
    clone.execute("DROP TABLE IF EXISTS reprise.production");
    remotes.noteProduction(production);
    try {
      clone
          .column(WRAPPERS + (clone.isSuperuser() ? "" : " AND fdwhandler::text !~ 'postgres_fdw'"))
          .forEach(clone::execute);
      remotes.cutRoutines();
    } catch (Failure denied) {
      throw Failure.refused(
          "the clone has code that may reach other servers, and that only its owner or a superuser"
              + " can cut off. "
              + Failure.describe(denied));
    }
    if (!remotes.neededByRows().isEmpty()) {
      throw Failure.refused(remotes.needsTrust());
    }
    return Stream.of(muted, remotes.dropIndexes(), remotes.unforeseen(true))
        .flatMap(List::stream)
        .toList();
  }

  /** From now on they fire only on an origin. It returns, in words, what that leaves out. */
  private static List<String> muteAllEventTriggers(Database clone) {
    clone.muteEventTriggers();
    Map<String, String> commands = clone.pairs(FIRING_ON_REPLICAS);
    commands.values().forEach(clone::execute);
    return List.copyOf(commands.keySet());
  }

  /** Notes the name of production's database, and whether the user trusts its logins. */
  void noteProduction(String name) {
    database.execute(
        "CREATE TABLE reprise.production AS SELECT %s::text AS database, %s AS trusts_logins"
            .formatted(Database.literal(name), trusted.contains("logins")));
  }

  String needsTrust() {
    return "a restore must run code that may reach other servers, for %s: allow that with --trust and the functions that it needs, of %s"
        .formatted(String.join(", ", neededByRows()), String.join(", ", immutable));
  }

  private void cutRoutines() {
    for (List<String> routine :
        database.rows(routines(trusted, "NULL", array(unknownCompiledCode())))) {
      database.execute(routine.get(0));
      if (routine.get(2).equals("i")) {
        immutable.add(routine.get(1));
      }
    }
  }

  /**
   * Has the server do the same to all that a replay makes. A user who may make no event trigger may
   * make no such code either.
   */
  public static void cutInReplays(Database database, Set<String> trusted) {
    String script =
        Database.script(Remotes.class, "cut-off-later.sql")
            .replace("{catalog}", Database.literal(Database.script(Catalog.class, "catalog.sql")))
            .replace("{wrappers}", Database.literal(WRAPPERS))
            .replace("{routines}", Database.literal(routines(trusted, "$1", "$2")));
    database.execute(
        "DO "
            + Database.literal(
                "BEGIN EXECUTE %s; EXCEPTION WHEN insufficient_privilege THEN END"
                    .formatted(Database.literal(script))));
  }

  /** {@code among} and {@code unknown} are SQL. */
  private static String routines(Set<String> trusted, String among, String unknown) {
    return Database.script(Remotes.class, "cut-off.sql")
        .replace("{remote}", Database.literal("^(" + Outside.REMOTE_ROUTINES.pattern() + ")$"))
        .replace("{safe}", array(Outside.SAFE_LANGUAGES))
        .replace("{building}", Database.literal(BUILDING))
        .replace("{reason}", Database.literal(CUT_OFF))
        .replace("{among}", among)
        .replace("{trusted}", array(trusted))
        .replace("{unknown}", unknown);
  }

  private static String array(Collection<String> names) {
    return names.stream()
        .map(Database::literal)
        .collect(Collectors.joining(", ", "ARRAY[", "]::text[]"));
  }

  /** Most databases have no compiled code of their own, and are spared reading the catalog. */
  private List<String> unknownCompiledCode() {
    String own =
        "SELECT FROM pg_proc p JOIN pg_language l ON l.oid = prolang"
            + " WHERE lanname = 'c' AND p.oid >= 16384 LIMIT 1";
    return database.rows(own).isEmpty() ? List.of() : Catalog.read(database).unknownCompiledCode();
  }

  /**
   * In words, the immutable functions that a request may run with no doubt on it: those behind an
   * operator or a cast, or all, unless {@code doubtedByName}.
   */
  List<String> unforeseen(boolean doubtedByName) {
    List<String> names =
        database.column(
            """
            SELECT DISTINCT proname FROM pg_proc p WHERE proname = ANY (?) AND p.oid >= 16384
              AND (NOT ? OR p.oid IN (SELECT oprcode FROM pg_operator UNION SELECT castfunc FROM pg_cast))
            ORDER BY 1
            """,
            immutable.toArray(String[]::new),
            doubtedByName);
    return names.isEmpty()
        ? List.of()
        : List.of("the code of " + String.join(", ", names) + " without --trust");
  }

  /** The generated columns and partition keys that need them. No row loads without those. */
  List<String> neededByRows() {
    return needing(
            """
            SELECT pg_get_expr(adbin, adrelid), format('the column %s.%I', adrelid::regclass, attname)
            FROM pg_attrdef JOIN pg_attribute ON attrelid = adrelid AND attnum = adnum
            WHERE attgenerated = 's'
            UNION ALL
            SELECT pg_get_expr(partexprs, partrelid), 'the partitions of ' || partrelid::regclass
            FROM pg_partitioned_table
            """)
        .stream()
        .map(List::getLast)
        .toList();
  }

  /** Drops the indexes that need them, and returns, in words, those that turned rows away. */
  List<String> dropIndexes() {
    var lost = new ArrayList<String>();
    for (List<String> index :
        needing(
            """
            SELECT concat_ws(' ', pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid)),
              indexrelid::regclass, (indisunique OR indisexclusion)::text,
              coalesce((SELECT format('ALTER TABLE %s DROP CONSTRAINT %I', conrelid::regclass, conname)
                FROM pg_constraint WHERE conindid = indexrelid AND contype = 'x'),
                'DROP INDEX ' || indexrelid::regclass)
            FROM pg_index WHERE indexrelid NOT IN (SELECT inhrelid FROM pg_inherits)
            """)) {
      database.execute(index.get(3));
      LOG.warn("the index {} is left out: it needs code that --trust does not name", index.get(1));
      if (index.get(2).equals("true")) {
        lost.add("the unique index " + index.get(1) + " without --trust");
      }
    }
    return lost;
  }

  /** Those of a query's rows whose first value is an expression that needs them. */
  private List<List<String>> needing(String query) {
    if (immutable.isEmpty()) {
      return List.of();
    }
    Set<String> names = RestoredCode.of(database).only("routine|operator").withUsers(immutable);
    return database.rows(query).stream()
        .filter(row -> new RestoredCode.Definition("", "", "", row.getFirst()).mayUse(names))
        .toList();
  }
}
