package reprise.postgres.replay.verdict;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Json;
import reprise.postgres.changes.logical.RowHistory;
import reprise.postgres.changes.logical.RowHistory.Replacement;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.logical.Versions;
import reprise.postgres.connection.Database;

/**
 * Replacing or deleting the replay's row for production's sake could erase a regression. So each
 * such edit notes what it found, and that is compared with the row as production had it just
 * before. The notes may come in any order. See journal/checking-overwritten-rows.md.
 *
 * <p>One serves an attempt. It keeps nothing that a new one cannot read again.
 */
final class Overwrites {
  private static final int AT_ONCE = 10_000;

  /** {@code fresh} is true if the run had written the row. */
  private record Note(
      long position,
      String relation,
      Map<String, @Nullable String> key,
      Map<String, @Nullable String> found,
      boolean fresh) {
    Versions.Row row() {
      return new Versions.Row(relation, key);
    }
  }

  private record Difference(long order, String words) {}

  private @Nullable RowHistory history;

  /** The first difference in each table or partition. The window has all that the run has run. */
  SortedMap<String, String> differences(Database database, RowLog.Window window) {
    var words = new TreeMap<String, String>();
    check(database, window, false).forEach((table, first) -> words.put(table, first.words));
    return words;
  }

  /**
   * Deletes the notes that can add nothing to the {@link #differences}, while the run goes on. A
   * table's first difference stays, and so does a note whose change the window lacks as yet.
   */
  void settle(Database database, RowLog.Window window) {
    check(database, window, true);
  }

  private synchronized Map<String, Difference> check(
      Database database, RowLog.Window window, boolean deleting) {
    RowHistory known =
        readOn(
            window,
            Set.copyOf(database.column("SELECT DISTINCT relation FROM reprise.overwritten")));
    var firsts = new HashMap<String, Difference>();
    // The cursor's snapshot keeps each place from going to another note.
    database.execute(
        "BEGIN READ WRITE; DECLARE notes CURSOR FOR SELECT ctid, to_json(o) FROM"
            + " reprise.overwritten o");
    for (List<List<String>> page = fetch(database); !page.isEmpty(); page = fetch(database)) {
      var settled = new StringJoiner("\",\"", "{\"", "\"}").setEmptyValue("");
      for (List<String> row : page) {
        Note note = Json.MAPPER.readValue(row.getLast(), Note.class);
        Optional<Replacement> production = known.at(note.position, note.row());
        if (production.isPresent() && !keepIfFirst(note, production.get(), firsts)) {
          settled.add(row.getFirst());
        }
      }
      if (deleting && settled.length() > 0) {
        database.execute(
            "DELETE FROM reprise.overwritten WHERE ctid = ANY ('%s')".formatted(settled));
      }
    }
    database.execute("COMMIT");
    return firsts;
  }

  private static List<List<String>> fetch(Database database) {
    return database.rows("FETCH " + AT_ONCE + " notes");
  }

  private RowHistory readOn(RowLog.Window window, Set<String> tables) {
    RowHistory known =
        history != null && history.canReadOn(window.log(), tables)
            ? history
            : new RowHistory(window.keys());
    // A failure leaves none that is half read.
    history = null;
    known.readOn(window, tables);
    history = known;
    return known;
  }

  /** Returns whether the note shows its table's first difference so far. */
  private static boolean keepIfFirst(
      Note note, Replacement production, Map<String, Difference> firsts) {
    Difference first = firsts.get(note.relation);
    String difference =
        first != null && first.order <= production.order() ? "" : difference(note, production);
    if (!difference.isEmpty()) {
      String words =
          "Before transaction %d %s it, %s %s."
              .formatted(
                  production.xid(),
                  production.deletes() ? "deleted" : "overwrote",
                  note.row(),
                  difference);
      firsts.put(note.relation, new Difference(production.order(), words));
    }
    return !difference.isEmpty();
  }

  private static String difference(Note note, Replacement production) {
    Map<String, @Nullable String> values = production.values();
    if (values == null) {
      return note.fresh ? "had been written only in the replay" : "";
    }
    String contrast = Versions.contrast(values, RowHistory.abridged(note.found));
    return contrast.isEmpty() ? "" : "had " + contrast;
  }
}
