package reprise.postgres.capture.production;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import reprise.capture.Captures;
import reprise.model.Done;
import reprise.model.TableDigests.Digest;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.base.Dump;
import reprise.postgres.state.base.RowCopy;
import reprise.postgres.state.base.ShippedRows;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Supplement;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.ScanBatch;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;
import reprise.vault.Vault;

/**
 * Stores production's contents as a capture's base. Several threads may use it. Each step can give
 * way and be repeated, which leaves some parts unused.
 */
public final class BaseCopy {
  private static final long BYTES_UNDER_WAY = 2 << 20;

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
                      return load(scan, new ScanBatch(List.of(piece))).getFirst();
                    }))
        .toList();
  }

  public List<Digest> copyRows(ScanSession scan, ScanBatch batch) {
    List<Digest> digests = ContentDigests.ofRestorable(scan, batch);
    List<ScanRange> filled =
        IntStream.range(0, digests.size())
            .filter(i -> digests.get(i).rows() > 0)
            .mapToObj(batch.pieces()::get)
            .filter(piece -> !piece.target().isEmpty())
            .toList();
    if (!filled.isEmpty()) {
      Iterator<BaseParts.Load> copies = load(scan, new ScanBatch(filled)).iterator();
      filled.forEach(piece -> loads.put(piece, copies.next()));
    }
    return digests;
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

  private List<BaseParts.Load> load(ScanSession scan, ScanBatch batch) {
    List<BaseParts.Load> all =
        batch.pieces().stream()
            .map(it -> new BaseParts.Load(it.target(), new ArrayList<>()))
            .toList();
    var upload = new Upload();
    RowCopy.dump(
        scan, batch, encoding, (piece, part) -> all.get(piece).parts().add(upload.add(part)));
    upload.await(0);
    return all;
  }

  private List<Integer> run(Dump dump, SnapshotReader reader, Database database) {
    var numbers = new ArrayList<Integer>();
    var upload = new Upload();
    dump.run(database, reader.exported(), part -> numbers.add(upload.add(part)));
    upload.await(0);
    return numbers;
  }

  /** Keeps a few parts under way. */
  private final class Upload {
    private record Put(CompletableFuture<Done> stored, int bytes) {}

    private final ArrayDeque<Put> underWay = new ArrayDeque<>();
    private long bytes;

    /** Returns its number. */
    int add(byte[] part) {
      int number = count.getAndIncrement();
      underWay.add(
          new Put(loop.startPut(vault, folder, Captures.baseKey(number), part), part.length + 1));
      bytes += part.length + 1;
      await(BYTES_UNDER_WAY);
      return number;
    }

    void await(long mostLeft) {
      while (bytes > mostLeft) {
        OffLoop.await(underWay.element().stored);
        bytes -= underWay.remove().bytes;
      }
    }
  }
}
