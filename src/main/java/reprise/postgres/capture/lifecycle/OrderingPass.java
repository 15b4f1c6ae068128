package reprise.postgres.capture.lifecycle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.model.SerializableFunction;
import reprise.postgres.analysis.actual.TableTracer;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.tables.Table;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.analysis.walk.WindowSchema;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.checkpoint.StateCodec;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.bypass.RecordedXids;
import reprise.postgres.order.doubt.Concessions;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.merge.UpkeepSchedule;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.order.output.StepOutput;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stream.RawStream;
import reprise.postgres.order.stream.StreamPart;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.raw.TwoPhaseCommits;
import reprise.postgres.state.base.BaseRows;
import reprise.postgres.state.base.TimeWords;
import reprise.postgres.state.cut.CutIndexWriter;
import reprise.postgres.state.describe.BaseParts;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.Generation;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.postgres.state.stored.SegmentManifest.Definitions;
import reprise.runtime.Progress;

/**
 * Feeds a capture's raw streams to an {@link Ordering}, manifest by manifest. It reads only what
 * the start has saved and what those name, so its output is a function of them.
 */
final class OrderingPass {
  /** Whether statements in doubt are to be mended. Saved if the capture has row changes. */
  static final String MENDS = "postgres/rows/mends";

  static final Codec<Boolean> MENDS_CODEC = Codec.json(Boolean.class);

  /**
   * What has become final with a manifest.
   *
   * @param end all requests with lower keys have been given out, and no batch has keys on both
   *     sides
   * @param requests how many those are, from the capture's start
   * @param until the server's clock up to which the order has come
   */
  record Final(OrderKey end, long requests, long until, SegmentFacts facts) {}

  private final CaptureStart start;
  private final Beginning beginning;
  private final Snapshot first;
  private final Generation order;
  private final Consumer<Supplier<List<Request>>> batches;
  private final RecentManifests recent;
  private final Neighbours neighbours;
  private final WindowSchema window;
  private final Concessions concessions;
  private final Map<String, RawStream> streams = new LinkedHashMap<>();
  private final Set<String> unlogged = new HashSet<>();
  private final Map<String, Integer> firstBlocks = new TreeMap<>();
  private Definitions definitions;
  private Ordering.@Nullable Rows rows;
  private @Nullable TableTracer tracer;
  private @Nullable Ordering ordering;
  private int taken;

  /** All transactions that have been assembled ended before the seam with this clock after it. */
  private long assembledBefore = Long.MIN_VALUE;

  /** {@code batches} is as for an {@link Ordering}. */
  OrderingPass(
      CaptureStart start,
      Generation order,
      KnownPasswords passwords,
      Consumer<Supplier<List<Request>>> batches) {
    this.start = start;
    this.order = order;
    this.batches = batches;
    beginning = start.beginning();
    first = beginning.moment().snapshot();
    recent = new RecentManifests(start, passwords);
    neighbours = new Neighbours(start, recent);
    concessions =
        new Concessions(
            () ->
                new Generations(new ManifestChain(start.loop, start.vault, start.folder))
                    .isFinal(order));
    window = new WindowSchema(beginning.moment().catalog());
    definitions =
        new Definitions(
            beginning.moment(),
            List.of(),
            StartNotes.read(start.loop, start.vault, start.folder)
                .map(StartNotes::surroundings)
                .map(Surroundings::unlogged)
                .orElse(List.of()));
  }

  /** For a pass between two manifests, or what holds one. It leaves out all of its arguments. */
  static StateCodec codec(CaptureStart start, KnownPasswords passwords, Object receiver) {
    return new StateCodec(
        List.of(
            start,
            start.loop,
            start.loop.env(),
            start.vault,
            start.beginning(),
            passwords,
            receiver));
  }

  /** By stream, the first block that it may still read. It is 0 for one that is absent. */
  Map<String, Integer> firstBlocks() {
    return new TreeMap<>(firstBlocks);
  }

  /** Takes each manifest but the last. It throws a {@link Withdrawal} if it cannot go on. */
  Final take(SegmentManifest manifest) {
    return inChain(
        () -> {
          Ordering paused = step(manifest, null, Progress.NONE);
          Ordering.Interim reached = paused.pause();
          neighbours.settle(paused);
          forgetWhatIsOrdered();
          StepOutput.Prefix settled = reached.settled();
          return new Final(
              new OrderKey(settled.end(), 0),
              settled.requests(),
              Math.max(first.clock(), settled.clock()),
              new SegmentFacts(manifest.seam(), reached.needs(), reached.rows(), newRoutines()));
        });
  }

  /** Takes the last manifest. Only one that follows others can cause a {@link Withdrawal}. */
  Ordering.Summary finish(SegmentManifest last, EndState ending, Progress progress) {
    Supplier<Ordering.Summary> work = () -> step(last, ending, progress).finish();
    return taken == 0 ? work.get() : inChain(work);
  }

  /** Between two manifests. */
  RecordedXids recordedXids() {
    return Objects.requireNonNull(ordering).recordedXids();
  }

  /** Those whose row changes the capture has. */
  Set<String> decodedTables() {
    return rows == null
        ? Set.of()
        : rows.index().keys.with(rows.upkeep().attached()).tables().keySet();
  }

  /** Saves what the whole pass has learnt of the row changes' authors, and of cuts. */
  void saveIndexes() {
    Objects.requireNonNull(ordering).saveIndexes();
  }

  /** Ends its threads. Call it for a pass that will not finish. */
  void close() {
    if (ordering != null) {
      ordering.close();
    }
  }

  private void forgetWhatIsOrdered() {
    streams.forEach(
        (name, stream) -> firstBlocks.put(name, recent.forgetBlocks(name, stream.firstNeeded())));
    if (rows != null) {
      rows.index().forgetBelow(recent.since().lowestUnseen());
    }
  }

  /** What would make the capture a gap is left to an order of the whole, which knows more. */
  private <T> T inChain(Supplier<T> work) {
    try {
      T result = work.get();
      Optional<String> unapplied = Objects.requireNonNull(ordering).unapplied();
      if (unapplied.isPresent()) {
        throw new Withdrawal(unapplied.get() + " without passing a gateway");
      }
      return result;
    } catch (RuntimeException error) {
      close();
      if (Failure.is(Failure.Kind.REFUSED, error)) {
        throw new Withdrawal(Failure.describe(error));
      }
      throw Withdrawal.behind(error).map(RuntimeException.class::cast).orElse(error);
    }
  }

  /** {@code ending} comes with the last manifest. */
  private Ordering step(SegmentManifest manifest, @Nullable EndState ending, Progress progress) {
    if (manifest.obstacle() != null) {
      throw new Withdrawal(manifest.obstacle());
    }
    if (manifest.number() != taken++) {
      throw new IllegalArgumentException("manifest " + manifest.number() + " is out of turn");
    }
    recent.add(manifest);
    progress.update("reading the statements", 0, 0, "");
    var twoPhases = new AtomicBoolean();
    Ordering next =
        define(
            manifest,
            recent.newest().stream()
                .flatMap(RawBlocks::statements)
                .map(
                    text -> {
                      twoPhases.compareAndSet(false, TwoPhaseCommits.mayBeIn(text));
                      return text;
                    }));
    neighbours.take(manifest, twoPhases.get(), ending == null || ending.unread().isEmpty());
    if (manifest.last()) {
      next.endAt(manifest.seam());
    } else {
      next.addSeam(manifest.seam(), manifest.after());
    }
    recent
        .limit()
        .ifPresent(limit -> feed(next, manifest, limit, written(manifest, ending), progress));
    return next;
  }

  /** Brings the schema, the row changes and the choice of objects up to a manifest. */
  private Ordering define(SegmentManifest manifest, Stream<String> statements) {
    Definitions earlier = definitions;
    definitions = Objects.requireNonNullElse(manifest.definitions(), earlier);
    boolean redefined = window.take(definitions.moment().catalog(), statements);
    Optional<String> misfit = window.misfit();
    if (misfit.isPresent()) {
      Objects.requireNonNull(ordering)
          .fenceAll(
              assembledBefore, misfit.get() + " got another parent, another key or a namesake");
    }
    RowLog.Seal seal = manifest.rows();
    RowLog log = seal == null ? null : new RowLog(start.loop, start.vault, start.folder, seal);
    Ordering next = ordering;
    if (next == null) {
      next = begin(log, manifest.mends());
      ordering = next;
    } else {
      goOn(next, log, earlier, redefined);
    }
    next.followUnlogged(definitions.unlogged().stream().filter(unlogged::add).toList());
    var changed = new LinkedHashSet<>(window.chooseBusyColumns(assembledBefore));
    if (tracer != null && log != null) {
      changed.addAll(tracer.take(log, assembledBefore));
    }
    for (Table table : assembledBefore == Long.MIN_VALUE ? Set.<Table>of() : changed) {
      next.fence(assembledBefore, table);
    }
    return next;
  }

  private Ordering begin(@Nullable RowLog log, boolean mends) {
    Schema schema = window.schema();
    BaseParts parts = beginning.parts();
    List<BaseParts.Load> loads = parts == null ? List.of() : parts.loads();
    if (log != null) {
      tracer = new TableTracer(schema, log, first, new BaseRows(loads, start.base()));
      rows =
          new Ordering.Rows(
              new RowIndex(log, first),
              order.authors(start),
              new CutIndexWriter(start, order),
              mends,
              upkeep(definitions.altered()),
              beginning.shell().extensionSettings());
    }
    var storedTimes =
        new StoredTimes(
            schema,
            beginning.hasRows()
                ? new TimeWords(loads, start.base())::in
                : TimeWords.anywhereIn(beginning.moment().catalog()));
    return new Ordering(
        schema, beginning.shell().server(), first, rows, storedTimes, concessions, batches);
  }

  private void goOn(Ordering paused, @Nullable RowLog log, Definitions earlier, boolean redefined) {
    if (log == null || rows == null || tracer == null) {
      throw new Withdrawal("the capture has no row changes");
    }
    boolean rekeyed = !log.keys.equals(rows.index().keys);
    rows.index().extend(log);
    List<AlteredRelation> altered = new ArrayList<>(definitions.altered());
    altered.removeAll(new HashSet<>(earlier.altered()));
    if (redefined || rekeyed || !altered.isEmpty()) {
      tracer.redefine(log.keys);
      paused.redefine(upkeep(altered));
    }
  }

  private UpkeepSchedule upkeep(List<AlteredRelation> altered) {
    return new UpkeepFinder(beginning.moment(), definitions.moment()).find(altered, recent.wal());
  }

  /** Orders what has ended before the seam of {@code limit}. */
  private void feed(
      Ordering next,
      SegmentManifest manifest,
      SegmentManifest limit,
      SerializableFunction<SurvivingRows.Wanted, Stream<List<String>>> written,
      Progress progress) {
    Schema schema = window.schema();
    next.expect(limit.seam(), manifest.jumps(), neighbours.lockers(limit));
    if (!limit.last()) {
      next.aimAt(limit.after());
    }
    SurvivingRows survivors =
        neighbours.survivors(schema, limit, written, rows == null ? null : rows.index());
    for (SegmentManifest.Stretch it : manifest.streams()) {
      streams
          .computeIfAbsent(it.stream(), _ -> new RawStream(new Intake(schema, first)))
          .extend(
              new StreamPart(
                  recent.stream(it.stream()),
                  it.horizon(),
                  it.ends(),
                  manifest.number() > 0 || !manifest.last(),
                  record -> neighbours.isDue(record, limit)),
              survivors,
              limit.last() ? limit.after() : Long.MAX_VALUE);
    }
    long blocks = streams.values().stream().mapToLong(RawStream::blocksLeft).sum();
    RawStream.merge(
        List.copyOf(streams.values()),
        next,
        limit.last() ? Long.MAX_VALUE : limit.after() + 1,
        done -> progress.update("ordering blocks", Math.min(done, blocks), blocks, ""));
    assembledBefore = limit.after();
  }

  /** Only the stop reads rows, which a table needs if its changes are not decoded. */
  private SerializableFunction<SurvivingRows.Wanted, Stream<List<String>>> written(
      SegmentManifest manifest, @Nullable EndState ending) {
    if (ending != null && manifest.number() == 0) {
      return new RowsAtTheEnd(start, ending)::of;
    }
    return table -> {
      concessions.make(
          "only the rows at the stop show the values that were generated for " + table.qualified());
      return Stream.empty();
    };
  }

  private List<Catalog.Routine> newRoutines() {
    var routines = new ArrayList<>(definitions.moment().catalog().routines());
    routines.removeAll(new HashSet<>(beginning.moment().catalog().routines()));
    return routines;
  }
}
