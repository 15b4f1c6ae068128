package reprise.postgres.capture.production;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import reprise.capture.Captures;
import reprise.model.TableDigests.Digest;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.base.RowCopy;
import reprise.postgres.state.base.ShippedRows;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Supplement;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;
import reprise.vault.Vault;

/**
 * Stores production's contents as a capture's base. Several threads may use it. Each step can give
 * way and be repeated, which leaves some parts unused.
 */
public final class BaseCopy {
  private static final String INDEXES =
      """
      SELECT string_agg(concat_ws(' ', indexrelid, k.oid), ' ')
      FROM pg_index JOIN pg_class c ON c.oid = indrelid
        LEFT JOIN pg_constraint k ON conindid = indexrelid AND contype <> 'f'
      WHERE indexrelid >= 16384 AND relkind IN ('r', 'p', 'm')
      GROUP BY c.oid, relpages ORDER BY relpages DESC, c.oid
      """;

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final String encoding;
  private final Map<ScanRange, BaseParts.Load> loads = new ConcurrentHashMap<>();

  /** The first is kept for the {@code Beginning}. */
  private final AtomicInteger count = new AtomicInteger(1);

  private List<Integer> schema = List.of();
  private List<Integer> others = List.of();
  private List<Integer> site = List.of();
  private Supplement supplement = Supplement.NONE;
  private List<BaseParts.Load> added = List.of();
  private List<BaseParts.Load> shipped = List.of();
  private List<List<String>> sequences = List.of();

  public BaseCopy(OffLoop loop, Vault vault, String folder, String encoding) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.encoding = encoding;
  }

  public void copySchema(SnapshotReader reader) {
    schema =
        reader.read(
            database -> {
              SnapshotReader.awaitStuckLockers(database);
              return run(Dump.schema(database), reader, database);
            });
    supplement = reader.read(Supplement::of);
  }

  public void copySequences(SnapshotReader reader) {
    sequences =
        reader.read(RowCopy::sequenceQueries).entrySet().stream()
            .flatMap(it -> reader.scan(it.getKey(), scan -> scan.rows(it.getValue())).stream())
            .toList();
  }

  /** Comes before their digests, whose scans check that no table was truncated. */
  public void copyOthers(SnapshotReader reader) {
    others =
        reader.read(
            database ->
                Dump.largeObjects(database)
                    .map(dump -> run(dump, reader, database))
                    .orElse(List.of()));
    if (!supplement.siteObjects().isEmpty()) {
      site = reader.read(database -> run(Dump.builtInSchema(), reader, database));
    }
    added = loads(reader, ShippedRows::added);
    shipped = loads(reader, ShippedRows::pieces);
  }

  private List<BaseParts.Load> loads(
      SnapshotReader reader, Function<Database, List<ScanRange>> pieces) {
    return reader.read(pieces).stream()
        .map(
            piece ->
                reader.readTables(
                    piece.relations(),
                    scan -> {
                      scan.open(piece.from());
                      return load(scan, piece);
                    }))
        .toList();
  }

  public Digest copyRows(ScanSession scan, ScanRange piece) {
    Digest digest = ContentDigests.ofRestorable(scan, piece);
    if (!piece.target().isEmpty() && digest.rows() > 0) {
      loads.put(piece, load(scan, piece));
    }
    return digest;
  }

  /** {@code pieces} are all that were read, each table's in their order. */
  public BaseParts finish(SnapshotReader reader, List<ScanRange> pieces) {
    List<List<Long>> indexes =
        reader.read(database -> database.column(INDEXES)).stream()
            .map(oids -> List.of(oids.split(" ", -1)).stream().map(Long::valueOf).toList())
            .toList();
    return new BaseParts(
        schema,
        others,
        pieces.stream().filter(loads::containsKey).map(loads::get).toList(),
        sequences,
        indexes,
        shipped,
        added,
        site,
        supplement);
  }

  public int count() {
    return count.get();
  }

  private BaseParts.Load load(ScanSession scan, ScanRange piece) {
    return new BaseParts.Load(
        piece.target(), store(out -> RowCopy.dump(scan, piece, encoding, out)));
  }

  private List<Integer> run(Dump dump, SnapshotReader reader, Database database) {
    return store(out -> dump.run(database, reader.exported(), out));
  }

  private List<Integer> store(Consumer<Consumer<byte[]>> producer) {
    var numbers = new ArrayList<Integer>();
    producer.accept(
        part -> {
          numbers.add(count.getAndIncrement());
          loop.put(vault, folder, Captures.baseKey(numbers.getLast()), part);
        });
    return numbers;
  }
}
