package reprise.postgres.state.scan;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import reprise.postgres.connection.Database;

/**
 * Small tables that one query reads, since a query's checks take a dozen round trips. They have the
 * same owners and no code to plan, so they have the same {@link Rivals}.
 */
public record ScanBatch(List<ScanRange> pieces) {
  /** A few sessions read fewer one by one about as soon, and hold fewer locks. */
  private static final int FEWEST = 16;

  private static final int MOST_TABLES = 50;
  private static final long MOST_PAGES = 4096;

  private static final String PLAIN =
      """
      SELECT c.oid, (relowner, nspowner),
        relpages::bigint + coalesce((SELECT t.relpages FROM pg_class t WHERE t.oid = c.reltoastrelid), 0)
      FROM unnest(?::bigint[]::oid[]) AS given (oid) JOIN pg_class c USING (oid) JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind = 'r' AND NOT relhassubclass AND NOT relispartition
        AND c.oid NOT IN (SELECT stxrelid FROM pg_statistic_ext)
        AND c.oid NOT IN (SELECT indrelid FROM pg_index JOIN pg_depend ON classid = 'pg_class'::regclass AND objid = indexrelid
          WHERE coalesce(indexprs, indpred) IS NOT NULL AND refclassid NOT IN ('pg_class'::regclass, 'pg_constraint'::regclass))
      """;

  /** Has each piece once. Those that are alone keep their order. */
  public static List<ScanBatch> of(Database database, List<ScanRange> pieces) {
    long[] oids = pieces.stream().mapToLong(it -> it.source().oid()).distinct().toArray();
    var small = new HashMap<Long, List<String>>();
    for (List<String> row :
        oids.length < FEWEST ? List.<List<String>>of() : database.rows(PLAIN, oids)) {
      if (Long.parseLong(row.getLast()) <= MOST_PAGES / 2) {
        small.put(Long.valueOf(row.getFirst()), row);
      }
    }
    var batches = new ArrayList<ScanBatch>();
    var open = new HashMap<String, ScanBatch>();
    var pages = new HashMap<String, Long>();
    for (ScanRange piece : pieces) {
      List<String> row = small.get(piece.source().oid());
      if (row == null || small.size() < FEWEST || piece.columns().isEmpty()) {
        batches.add(new ScanBatch(List.of(piece)));
        continue;
      }
      String owners = row.get(1);
      ScanBatch batch = open.computeIfAbsent(owners, _ -> new ScanBatch(new ArrayList<>()));
      if (batch.pieces.isEmpty()) {
        batches.add(batch);
      }
      batch.pieces.add(piece);
      if (pages.merge(owners, Long.valueOf(row.getLast()), Long::sum) >= MOST_PAGES
          || batch.pieces.size() == MOST_TABLES) {
        open.remove(owners);
        pages.remove(owners);
      }
    }
    return batches;
  }

  public boolean isSingle() {
    return pieces.size() == 1;
  }

  public List<Long> relations() {
    return pieces.stream().flatMap(it -> it.relations().stream()).toList();
  }

  /** For {@link ScanSession#open}. */
  public String from() {
    return isSingle() ? pieces.getFirst().from() : union(it -> "0 AS c FROM " + it.from() + " r");
  }

  /**
   * What a query reads from: each piece's place in the batch, and then its columns.
   *
   * @param select gives what follows SELECT for a piece
   */
  public String union(Function<ScanRange, String> select) {
    return IntStream.range(0, pieces.size())
        .mapToObj(i -> "SELECT %d AS piece, %s".formatted(i, select.apply(pieces.get(i))))
        .collect(joining(" UNION ALL ", "(", ")"));
  }
}
