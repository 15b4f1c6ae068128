package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.capture.production.Overtaken;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.SubclassFlags;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.changes.wal.WalTransaction.Mark;
import reprise.postgres.connection.Database;
import reprise.postgres.order.bypass.BypassReach;
import reprise.postgres.order.bypass.RecordedXids.Unseen;
import reprise.postgres.order.bypass.XidSummary;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.PlannedCode;

/**
 * Looks for writes that passed no gateway. It finds one, or proves that there is none, or says why
 * it can do neither. The server's log decides. Where that is silent, only rows can show a write.
 */
final class BypassCheck {
  private static final int BATCH = 50_000;
  private static final String PAST = " without passing a gateway";
  private static final String PAST_OR_LOST =
      PAST + ", or through one whose link to the server broke just then";
  private static final Pattern MAKES_HEIRS =
      Pattern.compile("(?i)\\b(inherits?|attach|partition\\s+of)\\b");

  /**
   * @param gap set if there was such a write
   * @param xid that of its transaction, or 0 if that is not known
   * @param since if it is a call's, when that began, or else {@code Long.MAX_VALUE}
   * @param doubts why there may have been one
   */
  record Finding(@Nullable String gap, long xid, long since, List<Uncertainty> doubts) {}

  private record Suspicion(Cause cause, String why) {}

  private final Consumer<Consumer<SnapshotReader>> visit;
  private final Database database;
  private final EndState ending;
  private final Supplier<Stream<String>> statements;
  private final boolean minimalLog;
  private final XidSummary recordedXids;
  private boolean windowChangedCatalog;
  private final BypassReach reach;
  private final Set<String> decoded;
  private final BitSet mayBeAnalyses = new BitSet();
  private final BitSet definers = new BitSet();
  private final BitSet early = new BitSet();
  private final BitSet traceless = new BitSet();
  private final BitSet committed = new BitSet();
  private final BitSet analyses = new BitSet();
  private final BitSet changedRoles = new BitSet();
  private final BitSet alteredRoles = new BitSet();
  private final Surroundings.Change surroundings;
  private @Nullable String gap;
  private long gapXid;

  /** For each reason to doubt, the lowest ID of a transaction that it is about. */
  private final Map<Suspicion, Long> suspicions = new LinkedHashMap<>();

  /**
   * @param visit lends a reader of production's tables, which most stops need not open
   * @param statements gives the text of every statement in the capture
   * @param decoded the tables whose row changes were recorded
   */
  BypassCheck(
      Database database,
      Consumer<Consumer<SnapshotReader>> visit,
      XidSummary recordedXids,
      BypassReach reach,
      EndState ending,
      Supplier<Stream<String>> statements,
      Set<String> decoded) {
    this.decoded = decoded;
    this.visit = visit;
    this.recordedXids = recordedXids;
    this.reach = reach;
    this.ending = ending;
    this.statements = statements;
    surroundings = Objects.requireNonNullElse(ending.surroundings(), Surroundings.Change.NONE);
    this.database = database;
    minimalLog = database.text("SHOW wal_level").equals("minimal");
  }

  Finding find(WalCommits trail, Beginning beginning) {
    List<ContentDigests.Source> tables = beginning.hasRows() ? tables() : List.of();
    Map<Object, String> gone = fileless(beginning.moment().catalog());
    gone.keySet().removeAll(fileless(ending.moment().catalog()).keySet());
    boolean dropped = !recordedXids.fileless().accountsFor(List.copyOf(gone.values()));
    long call = decoded.isEmpty() ? recordedXids.firstCall() : recordedXids.firstSharing();
    if (call != Long.MAX_VALUE) {
      gap = "a procedure committed inside its call, or hid whether it did";
    }
    recordedXids.unapplied().forEach(this::judgeUnapplied);
    WalCommits.Summary log = trail.forEach(writer -> judge(writer, dropped));
    judgeDefinitions(beginning.moment());
    judgeAnalyses();
    judgeRoles();
    String unread = ending.unread().isEmpty() && !log.whole() ? "a part is lost" : ending.unread();
    if (!unread.isEmpty()) {
      var bypassCommits = new BitSet();
      recordedXids.bypassCommits().forEach(xid -> bypassCommits.set(bit(xid)));
      search(
          bypassCommits,
          tables,
          Cause.POSSIBLE_BYPASS,
          "the server's log could not be read (" + unread + ")");
    }
    search(
        early,
        tables,
        Cause.POSSIBLE_BYPASS,
        "a transaction of another client was open at the start");
    // The trail may reach past the window, and does not tell which commit made the table.
    judgeUnlogged(log.madeUnlogged() && windowChangedCatalog);
    return new Finding(gap, gapXid, call, gap == null ? doubts() : List.of());
  }

  private List<Uncertainty> doubts() {
    var doubts = new ArrayList<Uncertainty>();
    suspicions.forEach(
        (it, xid) -> {
          String detail = "a write past the gateways cannot be ruled out, as " + it.why;
          doubts.add(
              it.cause == Cause.UNLOGGED_WRITE
                  ? reach.ofUnloggedWrite(xid, detail)
                  : reach.ofAnyChange(xid, detail));
        });
    if (!surroundings.settings().isEmpty()) {
      doubts.add(
          Uncertainty.whole(
              Cause.SETTINGS_RELOADED,
              "a replay has the settings of the capture's start, though "
                  + surroundings.settings()));
    }
    return doubts;
  }

  private void judgeUnlogged(boolean madeAny) {
    // Another access method has records of its own, which the trail passes over.
    List<List<String>> now =
        database.rows(
            """
            SELECT format('%I.%I', nspname, relname), c.oid, relpersistence
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE relkind = 'r' AND relpersistence <> 't' AND (relpersistence = 'u'
              OR relam <> (SELECT oid FROM pg_am WHERE amname = 'heap'))
            """);
    List<ContentDigests.Source> unlogged =
        now.stream()
            .map(
                row ->
                    new ContentDigests.Source(row.get(0), row.get(0), Long.parseLong(row.get(1))))
            .toList();
    // A table that is unlogged only now is from after the window.
    List<String> others =
        now.stream().filter(it -> !it.getLast().equals("u")).map(List::getFirst).toList();
    Stream<String> names = Stream.concat(others.stream(), surroundings.unlogged().stream());
    String name = names.findFirst().orElse(madeAny ? "an unlogged table that is gone" : null);
    if (name != null) {
      // The log does not tell an autovacuum's analysis from a transaction that did more.
      if (analyses.cardinality() > surroundings.autoanalyses()) {
        traceless.or(analyses);
      }
      // The order has followed only the tables that were unlogged at the capture's ends.
      boolean followed = !madeAny && others.isEmpty();
      search(
          traceless,
          unlogged,
          followed ? Cause.UNLOGGED_WRITE : Cause.POSSIBLE_BYPASS,
          "writes to " + name + " are not logged");
      findWrite(committed, unlogged);
    }
  }

  /** The log does not tell a new password from an attribute that was changed and changed back. */
  private void judgeRoles() {
    if (changedRoles.isEmpty()) {
      return;
    }
    if (!surroundings.alteredRoles().isEmpty()) {
      doubt(
          changedRoles,
          "the attributes of the role " + surroundings.alteredRoles().getFirst() + " changed");
    } else if (surroundings.rights()) {
      doubt(changedRoles, "the database's owner or the rights on it changed");
    } else if (alteredRoles.cardinality() > 1) {
      doubt(changedRoles, "a role's attributes may have changed and changed back");
    } else if (!surroundings.otherRoles().isEmpty()) {
      var unnamed = new HashMap<String, Predicate<String>>();
      surroundings.otherRoles().forEach(role -> unnamed.put(role, mentions(role)));
      statements.get().forEach(text -> unnamed.values().removeIf(role -> role.test(text)));
      surroundings.otherRoles().stream()
          .filter(role -> !unnamed.containsKey(role))
          .forEach(
              role -> doubt(changedRoles, "the role " + role + " was made, renamed or dropped"));
    }
  }

  private static Predicate<String> mentions(String role) {
    return Pattern.compile("(?i)(?<!\\w)" + Pattern.quote(role) + "(?!\\w)").asPredicate();
  }

  /** Blames the gap on a bypass commit, and tells how that came to be one. */
  private String unrecorded(long xid) {
    gapXid = xid;
    if (recordedXids.passedAGateway(xid)) {
      return " and committed, but its gateway never got the server's answer";
    }
    return recordedXids.mayBe(Unseen.UNANSWERED, xid) ? PAST_OR_LOST : PAST;
  }

  private void judgeUnapplied(long xid, String what) {
    if (gap == null && !recordedXids.mayBe(Unseen.WRITES_ROWS, xid)) {
      gap = what + unrecorded(xid);
    }
  }

  private void judge(WalTransaction writer, boolean dropped) {
    long xid = recordedXids.widen(writer.xid());
    windowChangedCatalog |=
        recordedXids.endsInWindow(xid) && !writer.mayBeAnalysis() && writer.has(Mark.CATALOG);
    if (gap != null || !recordedXids.isBypassCommit(xid)) {
      return;
    }
    committed.set(bit(xid));
    if (!recordedXids.mayBe(Unseen.CHANGES_CATALOG, xid)) {
      changedRoles.set(bit(xid), writer.has(Mark.ROLES));
      alteredRoles.set(bit(xid), writer.has(Mark.ALTERS_ROLE));
      analyses.set(
          bit(xid),
          writer.lockedNoRows()
              && !writer.has(Mark.ELSEWHERE)
              && !recordedXids.mayBe(Unseen.ANALYZES, xid));
    }
    boolean catalog = writer.changesCatalog();
    // An upsert that loses a race logs a row and takes it back, which is no row change.
    boolean applied =
        recordedXids.isApplied(xid)
            || (writer.has(Mark.ROWS)
                && !decoded.isEmpty()
                && !recordedXids.unapplied().containsKey(xid));
    traceless.set(bit(xid), applied || traceless.get(bit(xid)));
    if (writer.has(Mark.EARLY)) {
      early.set(bit(xid));
    } else if (writer.isTraceless()) {
      traceless.set(bit(xid));
    } else if (catalog || (writer.has(Mark.ROWS) && !applied)) {
      if (recordedXids.mayBe(Unseen.WRITES_ROWS, xid)
          || (catalog && recordedXids.mayBe(Unseen.CHANGES_CATALOG, xid))) {
        doubt(
            xid,
            "it would look like a client's VACUUM FULL, REINDEX or statement that is not replayed");
      } else if (catalog && !decoded.isEmpty() && !writer.mayBeAnalysis()) {
        judgeUpkeep(writer, xid);
      } else if (writer.mayBeAnalysis()) {
        mayBeAnalyses.set(bit(xid));
      } else {
        gap = "transaction " + xid + " " + deed(writer) + unrecorded(xid);
      }
    } else if (writer.has(Mark.CATALOG) && dropped) {
      if (recordedXids.drops() || !decoded.isEmpty()) {
        doubt(
            xid,
            "dropping a view or a routine would look like the end of a session with temporary"
                + " tables");
      } else {
        gap = "a transaction dropped a view, a routine or a type" + unrecorded(xid);
      }
    } else if (writer.has(Mark.CATALOG) && minimalLog) {
      doubt(
          xid,
          "with wal_level = minimal, a schema change can hide beside the drop of a temporary"
              + " table");
    } else if (writer.has(Mark.ACCESS)) {
      doubt(xid, "roles' memberships or default settings changed on the server");
    }
  }

  /**
   * With row changes, only what it left in the catalog or may have shown clients meanwhile is
   * missing.
   */
  private void judgeUpkeep(WalTransaction writer, long xid) {
    definers.set(bit(xid));
    traceless.set(bit(xid));
    if (writer.has(Mark.CODE) || writer.has(Mark.ACCESS)) {
      doubt(xid, "a transaction changed the catalog beyond its tables" + PAST);
    } else if (writer.has(Mark.UNREPEATABLE)) {
      doubt(xid, "a transaction detached a partition concurrently," + PAST);
    } else if (writer.has(Mark.DROPS_FILE)
        && writer.has(Mark.DROPS_OBJECT)
        && !recordedXids.upkeep().containsKey(xid)) {
      // Any earlier one may have made it.
      doubt(definers, "a transaction may have dropped a table" + PAST);
    }
  }

  private void judgeDefinitions(CaptureBoundary start) {
    if (!definers.isEmpty()) {
      new UnrepeatedChanges(
              start, ending.moment(), Objects.requireNonNullElse(ending.altered(), List.of()))
          .first(
              recordedXids.upkeep().values().stream()
                  .flatMap(Set::stream)
                  .collect(Collectors.toSet()))
          .ifPresent(it -> doubt(definers, "a transaction may have changed " + it + PAST));
    }
  }

  private void judgeAnalyses() {
    SubclassFlags flags = Objects.requireNonNullElse(ending.heirFlags(), SubclassFlags.NONE);
    if (gap != null
        || xids(mayBeAnalyses).allMatch(xid -> flags.clearedBy().contains(xid & 0xFFFFFFFFL))) {
      return;
    }
    if (!decoded.isEmpty()
        || flags.unexplained()
        || statements.get().anyMatch(MAKES_HEIRS.asPredicate())) {
      doubt(mayBeAnalyses, "a GRANT would look like an ANALYZE of a table that has lost its heirs");
    } else {
      gap =
          "a transaction changed the catalog"
              + unrecorded(xids(mayBeAnalyses).findFirst().orElseThrow());
    }
  }

  private String deed(WalTransaction writer) {
    long file = Integer.toUnsignedLong(writer.file());
    List<String> view =
        database.column(
            "SELECT oid::regclass FROM pg_class WHERE relkind = 'm' AND relfilenode ="
                + " ?::bigint::oid",
            file);
    if (!view.isEmpty()) {
      return "refreshed the materialized view " + view.getFirst();
    }
    if (writer.changesCatalog()) {
      return "changed the catalog";
    }
    return "wrote to "
        + database.text(
            """
            SELECT coalesce(min(coalesce(owner.oid, c.oid)::regclass::text), 'a table')
            FROM pg_class c LEFT JOIN pg_class owner ON owner.reltoastrelid = c.oid
            WHERE c.relfilenode = ?::bigint::oid
            """,
            file);
  }

  /** The log does not tell whether these transactions wrote to these tables. */
  private void search(
      BitSet suspects, List<ContentDigests.Source> tables, Cause cause, String why) {
    if (gap == null) {
      firstCommitted(suspects)
          .ifPresent(
              xid -> {
                suspicions.merge(new Suspicion(cause, why), xid, Math::min);
                findWrite(suspects, tables);
              });
    }
  }

  private void findWrite(BitSet suspects, List<ContentDigests.Source> tables) {
    findRow(suspects, tables);
    if (gap == null && !suspects.isEmpty() && ending.gained() != null) {
      Set<String> names =
          tables.stream().map(ContentDigests.Source::name).collect(Collectors.toSet());
      gapXid = xids(suspects).findFirst().orElseThrow();
      boolean lost = xids(suspects).anyMatch(xid -> recordedXids.mayBe(Unseen.UNANSWERED, xid));
      gap =
          recordedXids
              .balance()
              .unexplained(ending.gained(), names::contains)
              .map(table -> "a transaction wrote to " + table + (lost ? PAST_OR_LOST : PAST))
              .orElse(null);
    }
  }

  /** A row that has been overwritten since the stop's snapshot is missed. */
  private void findRow(BitSet suspects, List<ContentDigests.Source> tables) {
    // Once IDs have wrapped around, an old row may show the same 32 bits as a new transaction.
    if (gap != null
        || recordedXids.base() + suspects.length() > 1L << 32
        || !database.serverIdentity().equals(ending.server())) {
      return;
    }
    var foreign = new BitSet();
    xids(suspects)
        .filter(xid -> !recordedXids.mayBe(Unseen.SUBTRANSACTIONS, xid))
        .filter(xid -> !recordedXids.mayBe(Unseen.WRITES_ROWS, xid))
        .forEach(xid -> foreign.set(bit(xid)));
    if (!foreign.isEmpty() && !tables.isEmpty()) {
      visit.accept(reader -> findRow(reader, foreign, tables));
    }
  }

  private void findRow(SnapshotReader reader, BitSet foreign, List<ContentDigests.Source> tables) {
    Set<Long> unreadable = reader.read(PlannedCode::tablesOf).keySet();
    for (ContentDigests.Source table : tables) {
      if (unreadable.contains(table.oid())) {
        doubt(
            foreign,
            "a table whose rows might have shown it cannot be read without running a user's code");
        continue;
      }
      List<String> row = writerOfARow(reader, table, foreign);
      if (!row.isEmpty()) {
        gap = "a transaction wrote to " + table.name() + unrecorded(Long.parseLong(row.getFirst()));
        return;
      }
    }
  }

  private List<String> writerOfARow(
      SnapshotReader reader, ContentDigests.Source table, BitSet writers) {
    String range =
        "BETWEEN %d AND %d"
            .formatted(recordedXids.base(), recordedXids.base() + writers.length() - 1);
    String recent =
        "SELECT xmin::text::bigint AS xid FROM %s r WHERE xmin::text::bigint %s"
            .formatted(table.from(), range);
    String filter =
        " r WHERE CASE WHEN xid %s THEN get_bit(?, xid - %d) = 1 END LIMIT 1"
            .formatted(range, recordedXids.base());
    try {
      return reader.scan(
          List.of(table.oid()),
          it -> {
            it.open(table.from());
            return it.plan(
                table.from(),
                _ -> recent,
                rows ->
                    it.database()
                        .column("SELECT xid FROM (" + rows + ")" + filter, writers.toByteArray()));
          });
    } catch (Overtaken _) {
      reader.requireSnapshot();
      doubt(
          writers,
          "a table whose rows might have shown it could not be read, since clients were changing it"
              + " or production's URL cannot act as its owner");
      return List.of();
    }
  }

  private Optional<Long> firstCommitted(BitSet suspects) {
    return xids(suspects)
        .mapToObj(Long::toString)
        .gather(Gatherers.windowFixed(BATCH))
        .flatMap(
            xids ->
                database
                    .column(
                        "SELECT xid FROM unnest(string_to_array(?, ',')::xid8[]) AS xid WHERE"
                            + " pg_xact_status(xid) IS DISTINCT FROM 'aborted' ORDER BY 1 LIMIT 1",
                        String.join(",", xids))
                    .stream())
        .map(Long::valueOf)
        .findFirst();
  }

  private void doubt(BitSet suspects, String why) {
    doubt(xids(suspects).findFirst().orElseThrow(), why);
  }

  private void doubt(long xid, String why) {
    suspicions.merge(new Suspicion(Cause.POSSIBLE_BYPASS, why), xid, Math::min);
  }

  /** Those in which only a row can show a write. */
  private List<ContentDigests.Source> tables() {
    return ContentDigests.storedTables(database).stream()
        .filter(it -> !decoded.contains(it.name()))
        .toList();
  }

  /** Their names by their IDs. A routine is known by its code, and so are a domain's checks. */
  private static Map<Object, String> fileless(Catalog catalog) {
    var names = new HashMap<Object, String>();
    var copies = new HashMap<Catalog.Routine, Integer>();
    for (Catalog.Routine routine : catalog.routines()) {
      names.put(Map.entry(routine, copies.merge(routine, 1, Integer::sum)), routine.name());
    }
    catalog.relations().stream()
        .filter(relation -> !relation.kind().matches("[rm]"))
        .forEach(relation -> names.put(relation.oid(), relation.name()));
    catalog.types().forEach(type -> names.put(type.oid(), type.qualified()));
    return names;
  }

  private LongStream xids(BitSet bits) {
    return bits.stream().mapToLong(bit -> recordedXids.base() + bit);
  }

  private int bit(long xid) {
    return (int) (xid - recordedXids.base());
  }
}
