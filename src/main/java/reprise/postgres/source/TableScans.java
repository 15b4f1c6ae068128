package reprise.postgres.source;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.base.Digests;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.Survivors;
import reprise.postgres.server.Database;

/** Reads production's tables one at a time, for their digests and their {@link WrittenRows}. */
final class TableScans {
  /** What there is to scan under a snapshot. */
  record Inventory(Catalog catalog, List<Digests.Source> sources, Map<String, Digest> sequences) {
    static Inventory of(Database database) {
      return new Inventory(
          Catalog.read(database), Digests.sources(database), Digests.ofSequences(database));
    }
  }

  /**
   * Which rows to save: those that these transactions seem to have written.
   *
   * @param before a table that still has its digest from here is passed over
   */
  record Writers(long fromXid, long xids, TableDigests before) {}

  private record Scan(Digest digest, WrittenRows.@Nullable Saved rows) {}

  private final SnapshotReader reader;
  private final WrittenRows rows;
  private final Writers writers;
  private final BiFunction<Database, Digests.Source, Digest> digester;
  private final Map<Digests.Source, Scan> scans = new HashMap<>();
  private final Map<String, WrittenRows.Saved> saved = new TreeMap<>();

  TableScans(
      SnapshotReader reader,
      WrittenRows rows,
      Writers writers,
      BiFunction<Database, Digests.Source, Digest> digester) {
    this.digester = digester;
    this.reader = reader;
    this.rows = rows;
    this.writers = writers;
  }

  /** The relations that share a partition tree or a line of heirs with any of these. */
  static Set<Long> families(Database database, Set<Long> relations) {
    String query =
        """
        WITH RECURSIVE family (oid) AS (
          SELECT coalesce(indrelid, oid) FROM unnest(?::bigint[]::oid[]) AS oid
            LEFT JOIN pg_index ON indexrelid = oid
          UNION
          SELECT unnest(ARRAY[inhrelid, inhparent]) FROM family
            JOIN pg_inherits ON oid IN (inhrelid, inhparent))
        SELECT oid FROM family JOIN pg_class USING (oid) WHERE relkind IN ('r', 'p', 'm')
        """;
    long[] oids = relations.stream().mapToLong(Long::longValue).toArray();
    return Set.copyOf(database.column(query, oids).stream().map(Long::valueOf).toList());
  }

  /** Scans some tables at once, before clients can change them. {@code wanted} may be older. */
  void first(
      Map<String, Survivors.Wanted> wanted,
      Set<Long> tables,
      Predicate<Digests.Source> dispensable) {
    for (Digests.Source source : reader.read(Digests::sources)) {
      try {
        if (tables.contains(source.oid())) {
          scan(source, wanted, dispensable.test(source));
        }
      } catch (Failure mayWantAColumnThatIsGone) {
        // It is scanned again with all the others.
      }
    }
  }

  /** A {@code dispensable} table that can no longer be read gets {@link Digests#UNKNOWN}. */
  TableDigests all(Inventory inventory, Predicate<Digests.Source> dispensable) {
    Map<String, Survivors.Wanted> wanted = Survivors.wanted(new Schema(inventory.catalog));
    var digests = new TreeMap<>(inventory.sequences);
    for (Digests.Source source : inventory.sources) {
      Scan scan = scan(source, wanted, dispensable.test(source));
      digests.put(source.name(), scan.digest);
      if (scan.rows != null) {
        saved.put(source.name(), scan.rows);
      }
    }
    return new TableDigests(digests);
  }

  /** By table, once {@link #all} are scanned. */
  Map<String, WrittenRows.Saved> saved() {
    return saved;
  }

  private Scan scan(
      Digests.Source source, Map<String, Survivors.Wanted> wanted, boolean dispensable) {
    return scans.computeIfAbsent(
        source,
        _ -> {
          try {
            return reader.readTable(source, it -> scan(it, source, wanted.get(source.name())));
          } catch (Overtaken overtaken) {
            if (!dispensable) {
              throw overtaken;
            }
            reader.requireSnapshot();
            return new Scan(Digests.UNKNOWN, null);
          }
        });
  }

  private Scan scan(Database database, Digests.Source source, Survivors.@Nullable Wanted wanted) {
    Digest digest = digester.apply(database, source);
    if (wanted == null
        || writers.xids <= 0
        || (!wanted.hasHeirs() && digest.equals(writers.before.tables().get(source.name())))) {
      return new Scan(digest, null);
    }
    return new Scan(digest, rows.save(database, wanted, writers.fromXid, writers.xids));
  }
}
