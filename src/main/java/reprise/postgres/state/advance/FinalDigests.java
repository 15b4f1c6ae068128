package reprise.postgres.state.advance;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.changes.logical.RowChange;
import reprise.postgres.connection.Database;
import reprise.postgres.state.base.ShippedRows;
import reprise.postgres.state.describe.RecoveryLimit;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.scan.ContentDigests;

/**
 * Works out the digests of production's last rows from a clone at the base and the row changes.
 * Those that do not follow from them are {@link ContentDigests#UNKNOWN}.
 */
final class FinalDigests {
  /** Each table, partition and view, with the OID of the one in whose digest it counts. */
  private static final String ROOTS =
      """
      SELECT format('%I.%I', nspname, relname), coalesce(pg_partition_root(c.oid)::oid, c.oid)
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind IN ('r', 'm') AND c.oid >= 16384
      """;

  private final Database base;
  private final History history;
  private final RecoveryPoint point;
  private final Map<String, String> roots = new HashMap<>();

  /** The OIDs of the tables whose digests still follow. */
  private final Set<String> followed = ConcurrentHashMap.newKeySet();

  /** The base's rows stay as they are, but it gets dead ones. */
  FinalDigests(Database base, History history, RecoveryPoint point, RecoveryLimit limit) {
    this.base = base;
    this.history = history;
    this.point = point;
    base.pairs(ROOTS).forEach((table, root) -> roots.put(history.spelt(table), root));
    var unaltered = new HashMap<>(point.rowForms());
    unaltered.entrySet().retainAll(limit.rowForms().entrySet());
    followed.addAll(unaltered.keySet());
  }

  /** A table that got another file may have been unlogged for a while, with no row changes. */
  void loseRewritten(RecoveryLimit limit) {
    var rewritten = new HashMap<>(limit.files());
    rewritten.entrySet().removeAll(point.files().entrySet());
    rewritten.keySet().forEach(this::lose);
  }

  /**
   * @param commits those from the base to the capture's end
   * @param closing what the stop has, which names all tables
   * @param changesSchema whether clients did, so that rows may not fit the base's definitions
   */
  TableDigests of(
      TableDigests first, LongStream commits, TableDigests closing, boolean changesSchema) {
    RollForward roll = new RollForward(base, history.keys).skippingWhatFails();
    TableDigests added = roll.forecast(commits.boxed(), this::repeatable);
    if (!changesSchema && !roll.givenUp().isEmpty()) {
      throw point.refuse(
          "the capture's row changes do not fit the clone's rows of "
              + TableDigests.some(List.copyOf(roll.givenUp())));
    }
    roll.givenUp().forEach(this::lose);
    // These digests are of only some of the rows.
    ShippedRows.pieces(base).stream()
        .map(it -> it.source().name())
        .filter(name -> added.tables().containsKey(name))
        .forEach(this::lose);
    var known = new HashMap<String, Digest>();
    for (ContentDigests.Source source : ContentDigests.sources(base)) {
      if (followed.contains(Long.toString(source.oid()))) {
        known.put(
            History.unquoted(source.name()),
            ContentDigests.sum(
                first.tables().getOrDefault(source.name(), ContentDigests.UNKNOWN),
                added.tables().getOrDefault(source.name(), ContentDigests.EMPTY)));
      }
    }
    var last = new TreeMap<>(closing.tables());
    last.replaceAll((name, digest) -> known.getOrDefault(History.unquoted(name), digest));
    return new TableDigests(last);
  }

  private List<RowChange> repeatable(long xid) {
    Optional<List<RowChange>> changes = history.find(xid);
    if (changes.isEmpty()) {
      followed.clear();
    }
    return changes.orElse(List.of()).stream()
        .filter(it -> it.kind() == RowChange.Kind.TRUNCATE || follows(it))
        .toList();
  }

  private boolean follows(RowChange change) {
    if (history.keys.obstacle(change.table(), change.kind()).isPresent()) {
      lose(change.table());
    }
    return followed.contains(roots.getOrDefault(change.table(), ""));
  }

  private void lose(String table) {
    followed.remove(roots.getOrDefault(table, ""));
  }
}
