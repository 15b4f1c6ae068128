package reprise.postgres.replay.verdict;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Sensitive;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.RowUse;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.compare.Divergence;
import reprise.postgres.replay.compare.MendFindings;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.stored.StoredCapture;

/** What production's row changes add to a run's verdict. Without them, that is nothing. */
final class RowFindings {
  private static final int NAMED_TABLES = 3;

  final List<String> notes = new ArrayList<>();
  final List<String> untested = new ArrayList<>();

  /** The tables and partitions whose rows differed before production's were written over them. */
  final List<String> overwritten = new ArrayList<>();

  /** Whether any table may differ for a {@link Divergence}. */
  boolean diverged;

  private final StoredCapture capture;
  private final Database database;
  private final ReplayAttempt.Ticket ticket;
  private final Predicate<String> inDoubt;
  private final Optional<RowUse> use;
  private @Nullable Uncertainty doubt;

  /** {@code inDoubt} tells of a table whether it may differ without a regression. */
  RowFindings(
      StoredCapture capture,
      Database database,
      ReplayAttempt.Ticket ticket,
      Predicate<String> inDoubt) {
    this.capture = capture;

    this.database = database;
    this.ticket = ticket;
    this.inDoubt = inDoubt;
    use = capture.whole.rowUse();
    use.ifPresent(
        it -> {
          judgeBypasses(it);
          judgeMends();
          judgeFailures();
        });
  }

  Optional<Uncertainty> doubt() {
    return Optional.ofNullable(doubt);
  }

  /** For a run that has reached its end. {@code differing} are names in digests. */
  void compareRows(Overwrites overwrites, List<String> differing, LongPredicate commits) {
    if (use.isEmpty()) {
      return;
    }
    RowLog log = capture.whole.rowLog().orElseThrow();
    CaptureBoundary first = capture.start.moment();
    CaptureBoundary last = capture.end.moment();
    ticket.untested().anyUpgrade().ifPresent(_ -> noteUpgrade());
    var window = new RowLog.Window(log, first.snapshot(), last.snapshot(), commits);
    overwrites.differences(database, window).forEach(this::judgeOverwrite);
    List<List<String>> tables =
        differing.stream()
            .sorted(Comparator.comparing(inDoubt::test))
            .map(name -> partitions(last.catalog(), name))
            .filter(partitions -> !partitions.isEmpty())
            .limit(NAMED_TABLES)
            .toList();
    if (!tables.isEmpty()) {
      Set<String> leaves = tables.stream().flatMap(List::stream).collect(Collectors.toSet());
      var rows =
          new FinalRows(
              database,
              window.keys(),
              visitor -> window.forEach(leaves, visitor),
              leaves,
              use.get().schemaChanged());
      tables.forEach(it -> notes.addAll(rows.describe(it, capture.whole.authors())));
    }
  }

  private void noteUpgrade() {
    String notRun = "The test server, on a new version, did not run %s.";
    if (use.orElseThrow().strays() > 0) {
      notes.add(notRun.formatted("the statements that bypassed the gateways"));
    }
    new MendFindings(database).untested().ifPresent(it -> notes.add(notRun.formatted(it)));
  }

  /** The qualified names of those that hold a table's rows. */
  private static List<String> partitions(Catalog catalog, String table) {
    Set<String> partitioned =
        catalog.relations().stream()
            .filter(it -> it.qualified().equals(table) && it.kind().equals("p"))
            .map(Catalog.Relation::name)
            .collect(Collectors.toSet());
    return catalog.relations().stream()
        .filter(it -> it.kind().equals("r"))
        .filter(
            it ->
                it.qualified().equals(table) || !Collections.disjoint(it.ancestors(), partitioned))
        .map(Catalog.Relation::qualified)
        .toList();
  }

  private void judgeBypasses(RowUse rows) {
    notes.addAll(rows.note());
    if (rows.strays() > 0 || rows.calls() > 0) {
      // No capture has their statements, which may have used anything.
      ticket
          .untested()
          .reach()
          .fromAnywhere()
          .ifPresent(it -> notRun("the writes that bypassed the gateways, which may use " + it));
    }
  }

  private void judgeMends() {
    var mends = new MendFindings(database);
    mends.count().ifPresent(notes::add);
    mends.reachingChanges().ifPresent(this::notRun);
    mends.uncompared().ifPresent(untested::add);
  }

  private void notRun(String writes) {
    untested.add("production's rows stand in for what the change would make of " + writes);
    if (!ticket.added().isEmpty()) {
      doubt =
          Uncertainty.whole(
              Cause.UNFILLED_ADDITIONS,
              untested.getLast() + ", so the added tables and columns may lack their part");
    }
  }

  private void judgeFailures() {
    for (List<String> failure :
        database.rows(
            "SELECT relation, state, min(problem) FROM reprise.applied WHERE state IS NOT NULL"
                + " GROUP BY 1, 2 ORDER BY 1, 2")) {
      String table = failure.get(0);
      untested.add(
          "production's rows could not be applied%s: %s"
              .formatted(
                  table.isEmpty() ? "" : " to " + table,
                  "error " + failure.get(1) + ", " + Sensitive.of(failure.getLast())));
      diverged = true;
    }
  }

  private void judgeOverwrite(String table, String difference) {
    if (inDoubt.test(table)) {
      return;
    }
    notes.add(difference);
    if (use.orElseThrow().schemaChanged()) {
      untested.add("a row of " + table + " differed, unless a client's schema change rewrote it");
    } else if (diverged) {
      untested.add("a row of " + table + " differed, which may be the replay's own doing");
    } else {
      overwritten.add(table);
    }
  }
}
