package reprise.postgres.replay.verdict;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import reprise.capture.CaptureSource;
import reprise.capture.Uncertainty;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;
import reprise.postgres.state.cut.Cuts;
import reprise.run.StatementName;
import reprise.run.UntestedPart;

/**
 * A slice with a schema change is compared with a second database on the test server, which runs
 * that transaction too. A changed server would get it wrong twice. So its rows are held against
 * production's row changes, and what those do not show is untested if the change may reach it.
 */
public final class RerunRows {
  private static final Set<String> RESHAPING = Tokens.words("type rename");

  /** What {@code ALTER TABLE} fills a column by, with no row change. */
  private static final Set<String> FILLING = Tokens.words("type default generated expression");

  private static final Set<String> OF_LATER_ROWS = Tokens.words("set drop");

  public final List<UntestedPart> untested = new ArrayList<>();

  private final Cuts cuts;
  private final CaptureSource.Closing closing;
  private final Untested changes;
  private final boolean viewsAreCompared;
  private Optional<String> difference = Optional.empty();

  /** {@code viewsAreCompared} is true if a later slice has production's materialized views. */
  public RerunRows(
      Cuts cuts, CaptureSource.Closing closing, Untested changes, boolean viewsAreCompared) {
    this.cuts = cuts;
    this.closing = closing;
    this.changes = changes;
    this.viewsAreCompared = viewsAreCompared;
  }

  /** The first row that is not production's, in words. */
  public Optional<String> difference() {
    return difference;
  }

  /** For a database in which the transaction is the run's only one so far. */
  public void check(Database database, long xid, List<String> texts) {
    List<Tokens> statements = texts.stream().map(Tokens::of).toList();
    boolean compared = !isReshapedLater(statements) && compare(database, xid);
    for (String text : texts) {
      Tokens sql = Tokens.of(text);
      Optional<String> change = Optional.empty();
      if (fillsView(sql) ? !viewsAreCompared : fillsColumn(sql)) {
        change = changes.serverBehindResult(text);
      } else if (usesLargeObjects(sql) || (!compared && writesRows(sql))) {
        change = changes.serverBehindWrite(text);
      }
      String part = "what the statement %s stored in a slice".formatted(StatementName.of(text));
      change.ifPresent(it -> untested.add(UntestedPart.of(part, it)));
    }
  }

  /** Returns whether that covers all of the transaction's row changes. */
  private boolean compare(Database database, long xid) {
    List<RowChange> written = xid == 0 ? List.of() : cuts.changesOf(xid);
    RowKeys keys = cuts.rows().keys.asIn(database);
    var tables = new TreeSet<String>();
    written.stream()
        .filter(it -> it.kind() != RowChange.Kind.TRUNCATE)
        .forEach(it -> tables.add(it.table()));
    tables.removeAll(keys.views());
    var rows =
        new FinalRows(
            database,
            keys,
            visitor -> written.forEach(it -> visitor.visit(xid, it)),
            tables,
            false);
    boolean all = true;
    for (String table : tables) {
      if (rows.knowsAllOf(table) && !closing.taints(table, 1, Uncertainty.END)) {
        difference = difference.or(() -> rows.firstUnlikeProductions(table));
      } else {
        all = false;
      }
    }
    return all;
  }

  /** Row changes have the names and types that their columns had just then. */
  private static boolean isReshapedLater(List<Tokens> statements) {
    return statements.stream()
        .dropWhile(it -> !writesRows(it))
        .anyMatch(it -> !it.is(0, "create") && !writesRows(it) && it.hasAny(RESHAPING));
  }

  private static boolean writesRows(Tokens sql) {
    return switch (Verb.of(sql)) {
      case SCHEMA ->
          sql.is(0, "create")
              ? sql.slice(0, 4).has("table") && sql.find(0, Set.of("as")) < sql.size()
              : sql.isAny(0, Set.of("select", "with"));
      case QUERY, DATA, COPY -> true;
      default -> false;
    };
  }

  private static boolean fillsView(Tokens sql) {
    return sql.is(0, "refresh") || sql.is(0, "create", "materialized");
  }

  private static boolean fillsColumn(Tokens sql) {
    return sql.is(0, "alter", "table")
        && IntStream.range(0, sql.size())
            .anyMatch(
                i ->
                    sql.isAny(i, FILLING)
                        && !(sql.is(i, "default") && sql.isAny(i - 1, OF_LATER_ROWS)));
  }

  private static boolean usesLargeObjects(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(i -> sql.name(i).matches("lo_\\w+|lowrite") && sql.is(i + 1, "("));
  }
}
