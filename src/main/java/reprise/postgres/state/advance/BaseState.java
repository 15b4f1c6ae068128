package reprise.postgres.state.advance;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.TableDigests;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.CatalogVersions;
import reprise.postgres.state.describe.SchemaOutline;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;

/**
 * What a database holds as a capture's base. It is kept in the database itself, so each copy has
 * it.
 *
 * @param capture as {@link Templates#idOf} gives it
 * @param position the request before which it stands. That is 1, unless it is a clone from inside
 *     the window.
 * @param commits how many topped a clone up
 * @param first the digests of its rows
 * @param last those of production's rows at the capture's end. A restore stores none, since it may
 *     come before the end. {@link #of} adds them.
 * @param leftOut what it lacks of production's, in words
 * @param unverified tells a clone that may have been edited from all others. Otherwise it is null.
 */
public record BaseState(
    String capture,
    long position,
    long commits,
    TableDigests first,
    TableDigests last,
    List<String> leftOut,
    @Nullable String unverified) {
  private static final String STORAGE =
      """
      SELECT oid, (relfilenode, relpartbound, reloftype)::text FROM pg_class
      WHERE relkind NOT IN ('i', 'I') AND relnamespace::regnamespace::text !~ '^(pg_|(reprise|information_schema)$)'
      """;

  /** That of a base which the capture has itself. */
  static BaseState copied(CaptureStart capture, List<String> leftOut) {
    return new BaseState(
        Templates.idOf(capture.folder),
        1,
        0,
        capture.opening.digests(),
        TableDigests.NONE,
        leftOut,
        null);
  }

  /** That of a test database, with its digests at both ends. */
  public static BaseState of(Database database, StoredCapture capture) {
    return of(database, capture, capture.end.digests());
  }

  /** {@code last} are production's own digests at the end, as far as they are known. */
  public static BaseState of(Database database, StoredCapture capture, TableDigests last) {
    BaseState state = require(database, capture.start);
    return capture.start.beginning().hasRows()
        ? state.withDigests(state.first, RestoredRows.atEnd(state.first, capture, last))
        : state;
  }

  /** Its last digests may be missing. */
  public static BaseState require(Database database, CaptureStart capture) {
    return read(database, capture)
        .or(
            () ->
                Optional.of(capture)
                    .filter(_ -> capture.beginning().hasRows())
                    .map(it -> copied(it, List.of())))
        .orElseThrow(
            () -> Failure.refused(database.url() + " is not the capture's base: restore it first"));
  }

  BaseState withDigests(TableDigests atBase, TableDigests atEnd) {
    return new BaseState(capture, position, commits, atBase, atEnd, leftOut, unverified);
  }

  BaseState asUnverified() {
    return new BaseState(
        capture, position, commits, first, last, leftOut, UUID.randomUUID().toString());
  }

  BaseState lacking(List<String> more) {
    List<String> all = Stream.concat(leftOut.stream(), more.stream()).distinct().toList();
    return new BaseState(capture, position, commits, first, last, all, unverified);
  }

  /** Empty if the database is no base of this capture. */
  public static Optional<BaseState> read(Database database, CaptureStart capture) {
    return database.text("SELECT to_regclass('reprise.base')").isEmpty()
        ? Optional.empty()
        : Optional.of(
                Json.MAPPER.readValue(
                    database.text("SELECT state FROM reprise.base"), BaseState.class))
            .filter(it -> it.capture.equals(Templates.idOf(capture.folder)));
  }

  /** It also notes what will show a later crash or schema change. */
  void saveIn(Database clone) {
    save(clone, UpgradedClone.keeping(clone));
  }

  /** No template of it serves after an upgrade. */
  void saveInRestore(Database database) {
    save(database, "");
  }

  private void save(Database database, String more) {
    database.muteEventTriggers();
    database.execute(
        """
        BEGIN READ WRITE;
        CREATE TABLE IF NOT EXISTS reprise.base (state text, definitions text, system_identifier bigint, has_unlogged bool);
        CREATE UNLOGGED TABLE IF NOT EXISTS reprise.base_unlogged ();
        TRUNCATE reprise.base, reprise.base_unlogged;
        INSERT INTO reprise.base SELECT %s, %s, system_identifier,
          EXISTS (SELECT FROM pg_class WHERE relpersistence = 'u' AND relnamespace <> 'reprise'::regnamespace)
        FROM pg_control_system();
        INSERT INTO reprise.base_unlogged DEFAULT VALUES;
        %s
        COMMIT
        """
            .formatted(
                Database.literal(Json.MAPPER.writeValueAsString(this)),
                Database.literal(definitionsOf(database)),
                more));
  }

  /** Whether a crash has emptied any unlogged relation since it was saved. */
  static boolean lostUnloggedRows(Database database) {
    return !database
        .rows(
            "SELECT FROM reprise.base WHERE has_unlogged AND NOT EXISTS (TABLE"
                + " reprise.base_unlogged)")
        .isEmpty();
  }

  /** pg_upgrade writes every definition anew, under another system identifier. */
  static boolean hasOtherDefinitions(Database database) {
    List<String> ofThisSystem =
        database.column(
            "SELECT definitions FROM reprise.base JOIN pg_control_system() USING"
                + " (system_identifier)");
    if (ofThisSystem.isEmpty()) {
      return UpgradedClone.hasChanged(database);
    }
    return ofThisSystem.stream()
        .anyMatch(
            saved ->
                !saved.equals(definitionsOf(database))
                    // As earlier releases saved them.
                    && !saved.equals(Templates.hash(CatalogVersions.of(database).toString())));
  }

  /** ANALYZE may write a table's own catalog row anew, so that counts by what it holds. */
  public static String definitionsOf(Database database) {
    var versions = new TreeMap<>(CatalogVersions.of(database).objects());
    versions.replaceAll(
        (name, aspects) -> name.startsWith("the table ") ? aspects.split(" ", 2)[1] : aspects);
    return Templates.hash(
        List.of(versions, database.pairs(STORAGE), SchemaOutline.othersOf(database)).toString());
  }
}
