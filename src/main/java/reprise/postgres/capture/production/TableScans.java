package reprise.postgres.capture.production;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.model.TableDigests.Digest;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ContentDigests;
import reprise.postgres.state.scan.PlannedCode;
import reprise.postgres.state.scan.Rivals;
import reprise.postgres.state.scan.ScanBatch;
import reprise.postgres.state.scan.ScanRange;
import reprise.postgres.state.scan.ScanSession;

/** Reads production's tables piece by piece, for their digests and their {@link WrittenRows}. */
public final class TableScans {
  /**
   * What there is to scan under a snapshot.
   *
   * @param unscanned the digests of sequences, and {@link ContentDigests#UNKNOWN} for what is not
   *     to be read whole
   */
  public record Inventory(
      Catalog catalog, List<ContentDigests.Source> sources, Map<String, Digest> unscanned) {
    /** Unless {@code logged}, it leaves out all that a clone has. */
    public static Inventory of(Database database, boolean logged) {
      Catalog catalog = Catalog.read(database);
      List<ContentDigests.Source> all = ContentDigests.sources(database);
      Map<String, Digest> unscanned = ContentDigests.ofSequences(database);
      if (logged) {
        return new Inventory(catalog, all, unscanned);
      }
      List<ContentDigests.Source> unlogged = ContentDigests.unloggedSources(database);
      all.stream()
          .filter(it -> !unlogged.contains(it))
          .forEach(it -> unscanned.put(it.name(), ContentDigests.UNKNOWN));
      if (database.rows("SELECT FROM pg_largeobject_metadata LIMIT 1").isEmpty()) {
        unscanned.put(ContentDigests.LARGE, ContentDigests.EMPTY);
      }
      return new Inventory(catalog, unlogged, unscanned);
    }
  }

  /**
   * Which rows to save: those that these transactions seem to have written.
   *
   * @param before a table that still has its digest from here is passed over
   */
  public record Writers(long fromXid, long xids, TableDigests before) {
    boolean atStart() {
      return before.tables().isEmpty();
    }
  }

  private final WrittenRows rows;
  private final Writers writers;
  private final BiFunction<ScanSession, ScanBatch, List<Digest>> digester;
  private final Map<ContentDigests.Source, Digest> digests = new ConcurrentHashMap<>();
  private final Map<String, WrittenRows.Saved> saved = new ConcurrentSkipListMap<>();
  private final List<ScanRange> pieces = new ArrayList<>();

  public TableScans(
      WrittenRows rows,
      Writers writers,
      BiFunction<ScanSession, ScanBatch, List<Digest>> digester) {
    this.rows = rows;
    this.writers = writers;
    this.digester = digester;
  }

  /**
   * The relations that share a partition tree or a line of heirs with any of these. Unless {@code
   * logged}, only those that are unlogged and no partitions.
   */
  public static Set<Long> families(Database database, Set<Long> relations, boolean logged) {
    String query =
        """
        WITH RECURSIVE family (oid) AS (
          SELECT coalesce(indrelid, oid) FROM unnest(?::bigint[]::oid[]) AS oid
            LEFT JOIN pg_index ON indexrelid = oid
          UNION
          SELECT unnest(ARRAY[inhrelid, inhparent]) FROM family
            JOIN pg_inherits ON oid IN (inhrelid, inhparent))
        SELECT oid FROM family JOIN pg_class USING (oid) WHERE relkind IN ('r', 'p', 'm')
          AND (? OR relkind = 'r' AND relpersistence = 'u' AND NOT relispartition AND NOT relhassubclass)
        """;
    long[] oids = relations.stream().mapToLong(Long::longValue).toArray();
    return Set.copyOf(database.column(query, oids, logged).stream().map(Long::valueOf).toList());
  }

  /** Scans some tables at once, before clients can change them. {@code wanted} may be older. */
  public void first(
      SnapshotReader reader,
      Map<String, SurvivingRows.Wanted> wanted,
      Set<Long> tables,
      Predicate<ContentDigests.Source> dispensable) {
    if (tables.isEmpty()) {
      return;
    }
    List<ContentDigests.Source> sources =
        reader.read(ContentDigests::sources).stream()
            .filter(it -> tables.contains(it.oid()))
            .toList();
    digest(reader, sources, dispensable, Runnable::run);
    for (ContentDigests.Source source : sources) {
      try {
        saveRows(reader, source, wanted, dispensable);
      } catch (Failure mayWantAColumnThatIsGone) {
        // They are saved with all the others.
      }
    }
  }

  /** A {@code dispensable} table that can no longer be read gets {@link ContentDigests#UNKNOWN}. */
  public TableDigests all(
      SnapshotReader reader, Inventory inventory, Predicate<ContentDigests.Source> dispensable) {
    return all(reader, inventory, dispensable, _ -> Set.of());
  }

  /**
   * {@code decoded} is asked after the digests, for the tables whose written rows nobody needs. It
   * is told how many tables' rows are at stake.
   */
  public TableDigests all(
      SnapshotReader reader,
      Inventory inventory,
      Predicate<ContentDigests.Source> dispensable,
      IntFunction<Set<String>> decoded) {
    digest(
        reader,
        inventory.sources.stream().filter(it -> !digests.containsKey(it)).toList(),
        dispensable,
        Throttle.of(reader.present())::run);
    var schema = new Schema(inventory.catalog);
    Map<String, SurvivingRows.Wanted> most = SurvivingRows.wanted(schema);
    int atStake = (int) inventory.sources.stream().filter(it -> lacksRows(it, most)).count();
    Map<String, SurvivingRows.Wanted> wanted =
        atStake == 0 ? most : SurvivingRows.wanted(schema, decoded.apply(atStake));
    if (inventory.unscanned.containsValue(ContentDigests.UNKNOWN)) {
      // Their rows may be in logged tables.
      wanted
          .values()
          .removeIf(it -> it.hasHeirs() || inventory.unscanned.containsKey(it.qualified()));
    }
    reader
        .crew()
        .forEach(
            inventory.sources.stream().filter(it -> lacksRows(it, wanted)).toList(),
            (hand, source) -> saveRows(hand, source, wanted, dispensable));
    var all = new TreeMap<>(inventory.unscanned);
    digests.forEach((source, digest) -> all.putIfAbsent(source.name(), digest));
    return new TableDigests(all);
  }

  /** By table, once {@link #all} are scanned. */
  public Map<String, WrittenRows.Saved> saved() {
    return saved;
  }

  /** Those that have been read. */
  public List<ScanRange> pieces() {
    return pieces;
  }

  private void digest(
      SnapshotReader reader,
      List<ContentDigests.Source> sources,
      Predicate<ContentDigests.Source> dispensable,
      Executor pace) {
    List<ContentDigests.Source> readable = readable(reader, sources);
    List<ScanRange> due = reader.read(database -> ScanRange.of(database, readable));
    sources.forEach(source -> digests.put(source, ContentDigests.UNKNOWN));
    readable.forEach(source -> digests.put(source, ContentDigests.EMPTY));
    // All readers share this session, where planning each piece's checks takes most of its time.
    reader.present().execute("SET plan_cache_mode = force_generic_plan");
    var alone = new ConcurrentLinkedQueue<ScanBatch>();
    BiConsumer<SnapshotReader, ScanBatch> work =
        (hand, batch) ->
            pace.execute(
                () -> {
                  if (batch.isSingle()) {
                    unlessOvertaken(
                        hand,
                        batch.pieces().getFirst().source(),
                        dispensable,
                        () -> read(hand, batch));
                  } else if (!readAtOnce(hand, batch)) {
                    batch.pieces().forEach(it -> alone.add(new ScanBatch(List.of(it))));
                  }
                });
    reader.crew().forEach(reader.read(database -> ScanBatch.of(database, due)), work);
    if (!alone.isEmpty()) {
      reader.crew().forEach(List.copyOf(alone), work);
    }
    reader.present().execute("RESET plan_cache_mode");
    pieces.addAll(due);
  }

  /** False if anything stood in its way. */
  private boolean readAtOnce(SnapshotReader reader, ScanBatch batch) {
    try {
      read(reader, batch);
      return true;
    } catch (Overtaken overtaken) {
      return false;
    }
  }

  private void read(SnapshotReader reader, ScanBatch batch) {
    Iterator<Digest> found =
        reader
            .readTables(
                batch.relations(),
                scan -> {
                  try {
                    scan.open(batch.from());
                    return digester.apply(scan, batch);
                  } catch (Failure failure) {
                    // Several tables neither wait for a lock nor ask for a grace.
                    throw batch.isSingle() ? failure : new Overtaken(Failure.describe(failure));
                  }
                })
            .iterator();
    batch.pieces().forEach(it -> digests.merge(it.source(), found.next(), ContentDigests::sum));
  }

  /** Leaves out those whose reading would run a user's code. A base cannot do without them. */
  private List<ContentDigests.Source> readable(
      SnapshotReader reader, List<ContentDigests.Source> sources) {
    Map<Long, String> unsafe = reader.read(PlannedCode::tablesOf);
    for (ContentDigests.Source source : sources) {
      if (writers.atStart() && unsafe.containsKey(source.oid())) {
        throw unsafe(source.name(), Objects.requireNonNull(unsafe.get(source.oid())));
      }
    }
    var rivals =
        new Rivals(
            reader.present(),
            reader.stakes,
            sources.stream().mapToLong(ContentDigests.Source::oid).toArray());
    if (writers.atStart()) {
      rivals.requireNoneForbidden();
    }
    Set<Long> forbidden = rivals.forbidden().keySet();
    return sources.stream()
        .filter(it -> !unsafe.containsKey(it.oid()) && !forbidden.contains(it.oid()))
        .toList();
  }

  static Failure unsafe(String table, String code) {
    return Failure.refused(
        ("the capture was not started, since reading %s would run another user's code with the"
                + " rights of production's URL: %s. Write the constant's value there instead,"
                + " or make that URL's user the function's owner")
            .formatted(table, code));
  }

  private boolean lacksRows(
      ContentDigests.Source source, Map<String, SurvivingRows.Wanted> wanted) {
    SurvivingRows.Wanted table = wanted.get(source.name());
    Digest digest = digests.getOrDefault(source, ContentDigests.UNKNOWN);
    return table != null
        && writers.xids > 0
        && !saved.containsKey(source.name())
        && !digest.equals(ContentDigests.UNKNOWN)
        && (table.hasHeirs() || !digest.equals(writers.before.tables().get(source.name())));
  }

  private void saveRows(
      SnapshotReader reader,
      ContentDigests.Source source,
      Map<String, SurvivingRows.Wanted> wanted,
      Predicate<ContentDigests.Source> dispensable) {
    if (lacksRows(source, wanted)) {
      SurvivingRows.Wanted table = Objects.requireNonNull(wanted.get(source.name()));
      unlessOvertaken(
          reader,
          source,
          dispensable,
          () ->
              saved.put(
                  source.name(),
                  reader.readTables(
                      List.of(source.oid()),
                      it -> rows.save(it, table, source.oid(), writers.fromXid, writers.xids))));
    }
  }

  private void unlessOvertaken(
      SnapshotReader reader,
      ContentDigests.Source source,
      Predicate<ContentDigests.Source> dispensable,
      Runnable work) {
    try {
      work.run();
    } catch (Overtaken overtaken) {
      if (!dispensable.test(source)) {
        throw overtaken;
      }
      reader.requireSnapshot();
      digests.put(source, ContentDigests.UNKNOWN);
    }
  }
}
