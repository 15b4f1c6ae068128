package reprise.postgres.state.advance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.SessionPool;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.stored.StoredCapture;

/**
 * Finds the tables that print otherwise straight after a restore, as when a value does not survive
 * being printed and read, or a generated column was computed anew. No other restore would do
 * better, so they are named and doubted, where a later edit of them is refused.
 */
final class RestoredRows {
  private static final Logger LOG = RelayedLog.logger(RestoredRows.class);

  private RestoredRows() {}

  /** The same state, in which such a table has the digest that it prints here. */
  static BaseState allowedFor(Database database, BaseState state, Catalog production) {
    if (Dump.hiddenRows(database, "the test URL").isPresent()) {
      // A replay is refused for that.
      return state;
    }
    var offsets = new TreeMap<String, Digest>();
    digestsOf(database, production)
        .forEach(
            (table, found) -> {
              Digest wanted = state.first().tables().get(table);
              if (wanted != null && wanted.rows() == found.rows() && !wanted.equals(found)) {
                LOG.warn("some values in {} are not restored as production stored them", table);
                offsets.put(table, new Digest(0, found.sum() - wanted.sum()));
              }
            });
    var added = new TableDigests(offsets);
    return state
        .withDigests(ContentDigests.sum(state.first(), added), state.last())
        .lacking(offsets.keySet().stream().map(it -> "some values in " + it).toList());
  }

  /** Production's last digests, each off by as much as the restore's first one. */
  static TableDigests atEnd(TableDigests restored, StoredCapture capture, TableDigests last) {
    var offsets = new TreeMap<String, Digest>();
    capture
        .start
        .opening
        .digests()
        .tables()
        .forEach(
            (table, wanted) -> {
              Digest found = restored.tables().getOrDefault(table, wanted);
              if (!found.equals(wanted)) {
                offsets.put(table, new Digest(0, found.sum() - wanted.sum()));
              }
            });
    return ContentDigests.sum(last, new TableDigests(offsets));
  }

  private static Map<String, Digest> digestsOf(Database database, Catalog production) {
    var tables = new HashMap<List<String>, Catalog.Relation>();
    production.relations().forEach(it -> tables.put(BaseParts.Load.nameIn(it.qualified()), it));
    List<ContentDigests.Source> sources =
        ContentDigests.tableSources(database).stream()
            .filter(it -> tables.containsKey(BaseParts.Load.nameIn(it.name())))
            .toList();
    var digests = new ConcurrentHashMap<String, Digest>();
    SessionPool.of(database)
        .forEach(
            ScanRange.of(database, sources),
            (session, piece) -> {
              Catalog.Relation table =
                  Objects.requireNonNull(tables.get(BaseParts.Load.nameIn(piece.source().name())));
              List<String> columns = table.columns().stream().map(Catalog.Column::name).toList();
              digests.merge(
                  table.qualified(),
                  ContentDigests.ofColumns(session, piece.from(), columns),
                  ContentDigests::sum);
            });
    return digests;
  }
}
