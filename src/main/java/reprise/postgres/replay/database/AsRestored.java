package reprise.postgres.replay.database;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * What a test database keeps of how its restore left it. That tells a user's changes from what two
 * servers merely print, or were set up, differently.
 */
public final class AsRestored {
  public static final String WHO_MAY_CONNECT =
      "SELECT rolname FROM pg_roles WHERE rolcanlogin"
          + " AND has_database_privilege(oid, current_database(), 'CONNECT')";

  private static final String KEPT = "reprise.restored_definitions";
  private static final String VERSION = "SELECT current_setting('server_version_num')::int / 10000";

  /** As they are now. */
  public final RestoredCode definitions;

  /** As the restore left them. */
  public final RestoredCode original;

  public final Database database;

  /** By kind and ID, those that have been made, altered or dropped since the restore. */
  private final Map<List<String>, Definition> changed = new HashMap<>();

  public AsRestored(Database database) {
    this(database, RestoredCode.of(database));
  }

  /** As it was when it had these definitions. */
  public AsRestored(Database database, RestoredCode definitions) {
    this.database = database;
    this.definitions = definitions;
    var restored = new HashSet<>(RestoredCode.stored(database, KEPT).all());
    if (restored.stream().noneMatch(AsRestored::isBuiltIn)) {
      // An earlier release made the restore.
      definitions.all().stream().filter(AsRestored::isBuiltIn).forEach(restored::add);
    }
    restored.forEach(it -> changed.put(key(it), it));
    original = new RestoredCode(List.copyOf(changed.values()));
    for (Definition now : definitions.all()) {
      changed.compute(key(now), (_, _) -> restored.contains(now) ? null : now);
    }
  }

  public static void requireKept(Database database) {
    if (database.text("SELECT to_regclass(?)", KEPT).isEmpty()) {
      throw Failure.refused(
          database.url() + " was restored by an earlier release: restore it again");
    }
  }

  /**
   * After pg_upgrade the server prints the same definitions otherwise. So those count as restored
   * that it prints as it does a new restore's. Roles are the whole server's, and so prove nothing.
   */
  public static void followUpgrade(Database database, Supplier<RestoredCode> ofNewRestore) {
    if (!database.text("SELECT to_regclass('reprise.restored_on')").isEmpty()
        && database.rows("TABLE reprise.restored_on INTERSECT " + VERSION).isEmpty()) {
      var reprinted = new HashSet<>(ofNewRestore.get().only("(?!role$).*").all());
      reprinted.retainAll(
          new HashSet<>(RestoredCode.of(database).without(RestoredCode.stored(database, KEPT))));
      note(database, List.copyOf(reprinted));
    }
  }

  /** {@code leftOut} is what the restore could not copy, in words. */
  public static void keep(Database database, List<String> leftOut) {
    begin(database);
    write(database, leftOut);
    UntestedChange.keep(database);
    database.execute("COMMIT");
  }

  static void begin(Database database) {
    database.muteEventTriggers();
    database.execute("BEGIN READ WRITE");
  }

  static void write(Database database, List<String> leftOut) {
    database.execute(
        """
        CREATE TABLE reprise.restored_logins AS %s;
        CREATE TABLE reprise.restored_definitions (kind text, id text, name text, definition text);
        CREATE TABLE reprise.restored_settings AS SELECT setrole, split_part(setting, '=', 1) AS name
          FROM pg_db_role_setting, unnest(setconfig) AS setting WHERE setdatabase = 0;
        CREATE TABLE reprise.restored_on AS %s;
        CREATE TABLE reprise.left_out (what text)
        """
            .formatted(WHO_MAY_CONNECT, VERSION));
    note(database, RestoredCode.of(database).all());
    leftOut.forEach(
        what -> database.rows("INSERT INTO reprise.left_out VALUES (?) RETURNING 1", what));
    RestoredSequences.keep(database);
    Authentication.keep(database);
  }

  /** The names of the settings that each role had a default for. */
  public Map<String, List<String>> roleSettings() {
    return database
        .rows("SELECT rolname, name FROM reprise.restored_settings JOIN pg_roles ON oid = setrole")
        .stream()
        .collect(groupingBy(List::getFirst, mapping(List::getLast, toList())));
  }

  /** Those that a new definition may take over from the server's own. */
  public List<String> builtInNames() {
    return database.column(
        """
        SELECT proname FROM pg_proc WHERE oid < 16384 UNION SELECT oprname FROM pg_operator WHERE oid < 16384
        UNION SELECT typname FROM pg_type WHERE oid < 16384
        """);
  }

  public List<String> leftOut() {
    return database.column("TABLE reprise.left_out");
  }

  /** A replay's sessions log in as the test URL's user, so they would not notice. */
  public void requireLogins(Set<String> users) {
    List<String> lost =
        database.column("TABLE reprise.restored_logins EXCEPT " + WHO_MAY_CONNECT).stream()
            .filter(users::contains)
            .sorted()
            .toList();
    if (!lost.isEmpty()) {
      throw Failure.refused(
          "since the restore, %s lost LOGIN, or CONNECT on %s: none of their sessions could begin"
              .formatted(String.join(", ", lost), database.url().database()));
    }
  }

  /** For a run that restored for itself. Roles are the whole server's, and may be under test. */
  public void requireSameSchema() {
    changed.values().stream()
        .filter(it -> !it.kind().startsWith("role"))
        .findFirst()
        .ifPresent(
            it -> {
              throw Failure.refused(
                  "someone else changed %s in %s after the restore: replay again"
                      .formatted(it.inWords(), database.url()));
            });
  }

  public boolean hasSameSchema() {
    return changed.values().stream().allMatch(it -> it.kind().startsWith("role"));
  }

  /** The names of the code that has changed, and those of all that may use it. */
  public Set<String> changedCode() {
    return definitions.withUsers(changed.values().stream().map(Definition::name).toList());
  }

  /** Those that have changed themselves, and are still there. */
  public RestoredCode changed() {
    return new RestoredCode(
        definitions.all().stream().filter(it -> changed.containsKey(key(it))).toList());
  }

  /** Those that have changed or are gone, as the restore left them. */
  public RestoredCode replaced() {
    return new RestoredCode(
        original.all().stream().filter(it -> changed.containsKey(key(it))).toList());
  }

  public boolean isChanged(String kind, String id) {
    return changed.containsKey(List.of(kind, id));
  }

  /** The definitions have been given stand-ins, which a later run must not take for changes. */
  public void noteStandIns() {
    var rewritten = new ArrayList<>(RestoredCode.of(database).all());
    rewritten.removeAll(Set.copyOf(definitions.all()));
    rewritten.removeIf(it -> changed.containsKey(key(it)));
    note(database, rewritten);
  }

  private static void note(Database database, List<Definition> definitions) {
    new RestoredCode(definitions).storeIn(database, KEPT);
  }

  private static boolean isBuiltIn(Definition definition) {
    return definition.kind().equals("text search") && !definition.id().contains(".");
  }

  private static List<String> key(Definition definition) {
    return List.of(definition.kind(), definition.id());
  }
}
