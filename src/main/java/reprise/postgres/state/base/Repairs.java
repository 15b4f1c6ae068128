package reprise.postgres.state.base;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.postgres.state.describe.Supplement;

/**
 * Gives a restore what its dump lacks, as far as the server and the user's rights allow. What stays
 * different is found afterwards, so a command that is refused is only passed over.
 */
final class Repairs {
  /** How long a concurrent build may wait, which must outlast autovacuum's giving way at last. */
  private static final List<String> PATIENCE = List.of("100ms", "3s");

  private static final String SAME_BODY =
      """
      SELECT FROM pg_proc WHERE oid = to_regprocedure(?)
        AND (hashtext(prosrc) = ?::int OR oid IN (SELECT to_regprocedure(routine) FROM reprise.cut_off))
      """;

  private static final String ROUTINES =
      """
      SELECT oid::regprocedure, hashtext(prosrc)::text FROM pg_proc WHERE oid >= 16384
      UNION ALL SELECT to_regprocedure(routine), 'cut off' FROM reprise.cut_off
      """;

  private final Database database;
  private final Supplement wanted;
  private final List<Map.Entry<String, String>> edits;
  private boolean metFault;

  Repairs(Database database, Supplement wanted) {
    this.database = database;
    this.wanted = wanted;
    edits = new ArrayList<>(wanted.edits().entrySet());
  }

  /** Whether another try might get further. */
  boolean metFault() {
    return metFault;
  }

  /** Whether anything must be done between the dump's schemas and its other definitions. */
  boolean comeEarly() {
    return !wanted.edits().isEmpty()
        || !wanted.siteObjects().isEmpty()
        || wanted.extensions().stream()
            .anyMatch(it -> !it.heldBack().isEmpty() || !it.owner().isEmpty());
  }

  /**
   * The dump would take the user's own role, and the default version. That version stays if
   * production has its own server's, since a newer package is a change to be tested.
   */
  void makeExtensions() {
    var left = new ArrayList<>(wanted.extensions());
    left.removeIf(it -> it.name().equals(CronTables.EXTENSION));
    attemptAll(left, this::make);
  }

  /** Removes those that succeed. One may need another. */
  private static <T> void attemptAll(List<T> left, Predicate<T> attempt) {
    for (int before = -1; before != left.size(); ) {
      before = left.size();
      left.removeIf(attempt);
    }
  }

  private boolean make(Supplement.Extension extension) {
    boolean hasVersion =
        !database
            .rows(
                "SELECT FROM pg_available_extension_versions WHERE name = ? AND version = ?",
                extension.name(),
                extension.heldBack())
            .isEmpty();
    String create =
        "CREATE EXTENSION %s SCHEMA %s%s"
            .formatted(
                Database.quote(extension.name()),
                Database.quote(extension.schema()),
                hasVersion ? " VERSION " + Database.literal(extension.heldBack()) : "");
    if (!database.mayActAs(extension.owner())) {
      return attempt(create);
    }
    String owner = Database.quote(extension.owner());
    if (attempt("SET LOCAL ROLE %s; %s".formatted(owner, create))) {
      return true;
    }
    // Its owner had more rights once, or was given it by REASSIGN OWNED.
    boolean made = attempt(create);
    attempt(
        "UPDATE pg_extension SET extowner = %s::regrole WHERE extname = %s"
            .formatted(Database.literal(owner), Database.literal(extension.name())));
    return made;
  }

  /** In words, the extensions that have another owner than production's. */
  List<String> wrongOwners() {
    Map<String, String> owners =
        database.pairs("SELECT extname, pg_get_userbyid(extowner) FROM pg_extension");
    return wanted.extensions().stream()
        .filter(it -> !it.owner().equals(owners.getOrDefault(it.name(), it.owner())))
        .filter(it -> database.hasRole(it.owner()))
        .map(it -> "the owner of the extension " + it.name())
        .toList();
  }

  /** One that needs an object of the dump's is left for the next call. */
  void repeatEdits() {
    List<String> extensions = DatabaseProperties.extensionsOf(database);
    edits.removeIf(it -> !it.getValue().isEmpty() && !extensions.contains(it.getValue()));
    attemptAll(edits, it -> attempt("SET LOCAL check_function_bodies = off; " + it.getKey()));
  }

  /** Gives extensions' routines their settings. Returns, in words, those that stay different. */
  List<String> repeatSettings() {
    var differing = new ArrayList<String>();
    for (Supplement.ExtensionRoutine it : routinesOfTheSameVersions()) {
      String settings = "nullif(%s, '')::text[]".formatted(Database.literal(it.settings()));
      String row =
          "oid = to_regprocedure(%s) AND proconfig IS DISTINCT FROM %s"
              .formatted(Database.literal(it.routine()), settings);
      if (!database.rows("SELECT FROM pg_proc WHERE " + row).isEmpty()
          && !attempt("UPDATE pg_proc SET proconfig = %s WHERE %s".formatted(settings, row))) {
        differing.add("the settings of the routine " + it.routine());
      }
    }
    return differing;
  }

  /** In words, the extensions' routines that are missing or have another source. */
  List<String> otherBodies() {
    return routinesOfTheSameVersions().stream()
        .filter(it -> database.rows(SAME_BODY, it.routine(), it.body()).isEmpty())
        .map(Repairs::inWords)
        .toList();
  }

  /**
   * In words, the routines that a site has added to an extension or replaced there, and that the
   * restore's version of it lacks or has otherwise.
   */
  List<String> lostFromOtherVersions() {
    if (wanted.sitesRoutines().isEmpty()) {
      return List.of();
    }
    List<String> extensions = DatabaseProperties.extensionsOf(database);
    Set<String> sites = Set.copyOf(wanted.sitesRoutines());
    // A signature may have a type that this version lacks, so none is parsed.
    database.execute("SET quote_all_identifiers = on");
    Set<List<String>> present = Set.copyOf(database.rows(ROUTINES));
    database.execute("SET quote_all_identifiers = off");
    return wanted.extensionRoutines().stream()
        .filter(it -> sites.contains(it.routine()) && !extensions.contains(it.extension()))
        .filter(it -> !it.extension().startsWith(CronTables.EXTENSION + " "))
        .filter(it -> !present.contains(List.of(it.routine(), it.body())))
        .filter(it -> !present.contains(List.of(it.routine(), "cut off")))
        .map(Repairs::inWords)
        .toList();
  }

  private static String inWords(Supplement.ExtensionRoutine it) {
    return "the routine " + it.routine().replaceAll("\"(\\w+)\"", "$1");
  }

  /** Another version of an extension is a change under test. */
  private List<Supplement.ExtensionRoutine> routinesOfTheSameVersions() {
    List<String> extensions = DatabaseProperties.extensionsOf(database);
    return wanted.extensionRoutines().stream()
        .filter(it -> extensions.contains(it.extension()))
        .toList();
  }

  /** From version 18 on, no command lifts an inherited NOT NULL. */
  void allowNulls() {
    for (List<String> column : wanted.nullable()) {
      String table = column.getFirst();
      if (!attempt(
          "ALTER TABLE ONLY %s ALTER %s DROP NOT NULL"
              .formatted(table, Database.quote(column.getLast())))) {
        attempt(
            "UPDATE pg_attribute SET attnotnull = false WHERE attrelid = %s::regclass AND attname = %s"
                .formatted(Database.literal(table), Database.literal(column.getLast())));
      }
    }
  }

  /** Two may have each other's names, so all are moved aside first. */
  void nameKeys() {
    if (wanted.keyNames().isEmpty()) {
      return;
    }
    var aside = new ArrayList<String>();
    var back = new ArrayList<String>();
    for (List<String> key : Supplement.keyNamesOf(database)) {
      String name = Objects.requireNonNullElse(wanted.keyNames().get(key.get(0)), key.get(1));
      if (!name.equals(key.get(1))) {
        String rename = "ALTER TABLE " + key.get(2) + " RENAME CONSTRAINT ";
        String passing = "reprise_key_" + aside.size();
        aside.add(rename + Database.quote(key.get(1)) + " TO " + passing);
        back.add(rename + passing + " TO " + Database.quote(name));
      }
    }
    aside.forEach(this::attempt);
    back.forEach(this::attempt);
  }

  void leaveInvalidIndexes() {
    for (Supplement.InvalidIndex index : wanted.invalidIndexes()) {
      for (String patience : PATIENCE) {
        if (database.text("SELECT to_regclass(?)", index.name()).isEmpty()) {
          failToBuild(index, patience);
        }
      }
    }
  }

  /**
   * A concurrent build waits for writers before it reads a row, and for old snapshots once writes
   * maintain the index. Another session makes it give up at one or the other.
   */
  private void failToBuild(Supplement.InvalidIndex index, String patience) {
    try (var obstacle = new Database(database.url());
        var builder = new Database(database.url())) {
      obstacle.execute(
          "BEGIN ISOLATION LEVEL REPEATABLE READ READ WRITE; "
              + (index.isReady()
                  ? "SELECT"
                  : "LOCK ONLY %s IN ROW EXCLUSIVE MODE".formatted(index.table())));
      builder.execute(
          "SET default_transaction_read_only = off; SET %s = on; SET lock_timeout = '%s'"
              .formatted(Remotes.BUILDING, patience));
      builder.execute(index.definition().replaceFirst(" INDEX ", " INDEX CONCURRENTLY "));
    } catch (Failure failure) {
      if (failure.code != Failure.Code.LOCK_TIMEOUT) {
        note(failure);
      }
    }
  }

  private boolean attempt(String command) {
    try {
      database.execute("BEGIN; " + command + "; COMMIT");
      return true;
    } catch (Failure failure) {
      note(failure);
      database.execute("ROLLBACK");
      return false;
    }
  }

  private void note(Failure failure) {
    if (failure.kind != Failure.Kind.FAILED) {
      throw failure;
    }
    metFault |= failure.code != Failure.Code.NONE;
  }
}
