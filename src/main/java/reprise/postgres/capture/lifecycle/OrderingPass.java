package reprise.postgres.capture.lifecycle;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.postgres.analysis.actual.TableTracer;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.WrittenRows;
import reprise.postgres.capture.stream.RawBlocks;
import reprise.postgres.changes.logical.RowIndex;
import reprise.postgres.changes.logical.RowLog;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.gateway.redact.KnownPasswords;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.merge.Ordering;
import reprise.postgres.order.model.Withdrawal;
import reprise.postgres.order.session.Intake;
import reprise.postgres.order.stream.RawStream;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.GatewayControl;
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
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Feeds a capture's raw streams to an {@link Ordering}. It reads only the vault, so its result is a
 * function of what the start, the gateways and the stop have saved there.
 */
final class OrderingPass {
  /** Whether statements in doubt are to be mended. Saved if the capture has row changes. */
  static final String MENDS = "postgres/rows/mends";

  static final Codec<Boolean> MENDS_CODEC = Codec.json(Boolean.class);

  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final CaptureStart start;
  private final Beginning beginning;
  private final Snapshot first;
  private final Generation order;
  private final KnownPasswords passwords;
  private final Consumer<Supplier<List<Request>>> batches;
  private @Nullable Whole whole;

  /**
   * What has become final with a manifest.
   *
   * @param end all requests with lower keys have been given out, and no batch has keys on both
   *     sides
   * @param requests how many those are, from the capture's start
   * @param until the server's clock up to which the order has come
   * @param holder the session whose open transaction keeps that back, or 0 if none is known to
   */
  record Final(OrderKey end, long requests, long until, long holder, SegmentFacts facts) {}

  /** {@code batches} is as for an {@link Ordering}. */
  OrderingPass(
      CaptureStart start,
      Generation order,
      KnownPasswords passwords,
      Consumer<Supplier<List<Request>>> batches) {
    this.start = start;
    this.order = order;
    this.passwords = passwords;
    this.batches = batches;
    loop = start.loop;
    vault = start.vault;
    folder = start.folder;
    beginning = start.beginning();
    first = beginning.moment().snapshot();
  }

  /** Takes each manifest but the last. It throws a {@link Withdrawal} if it cannot go on. */
  Final take(SegmentManifest manifest) {
    throw new Withdrawal("this build orders only whole captures");
  }

  /** Takes the last manifest. Only one that follows others can cause a {@link Withdrawal}. */
  Ordering.Summary finish(SegmentManifest last, EndState ending, Progress progress) {
    whole = new Whole(last, ending);
    return whole.run(progress);
  }

  /** Those whose row changes the capture has. */
  Set<String> decodedTables() {
    return Objects.requireNonNull(whole).decodedTables();
  }

  /** Saves what the whole pass has learnt of the row changes' authors, and of cuts. */
  void saveIndexes() {
    Objects.requireNonNull(whole).saveIndexes();
  }

  /** Ends its threads. Call it for a pass that will not finish. */
  void close() {}

  private final class Whole {
    private final EndState ending;
    private final List<RawBlocks> streams;
    private final Ordering.@Nullable Rows rows;

    Whole(SegmentManifest last, EndState ending) {
      this.ending = ending;
      String raw = GatewayControl.rawFolder(folder);
      streams =
          last.streams().stream()
              .map(it -> new RawBlocks(loop, vault, raw, it.blocks(), passwords))
              .toList();
      rows = last.rows() == null ? null : rows(new RowLog(loop, vault, folder, last.rows()));
    }

    Ordering.Summary run(Progress progress) {
      progress.update("reading the statements", 0, 0, "");
      var schema =
          Schema.during(beginning.moment().catalog(), ending.moment().catalog(), statements());
      if (rows != null) {
        TableTracer.apply(schema, rows.index().log, first, new BaseRows(loads(), start.base()));
      }
      var survivors =
          new SurvivingRows(
              schema,
              this::written,
              this::statements,
              this::records,
              this::sequenceMovers,
              new TwoPhaseCommits(this::records, this::outcomes),
              rows == null ? null : rows.index());
      var ordering =
          new Ordering(
              schema,
              beginning.shell().server(),
              first,
              ending.moment().snapshot(),
              loop.call(() -> vault.keys(folder, ClockJumps.KEYS)),
              rows,
              unseenLockers(),
              new StoredTimes(
                  schema,
                  beginning.hasRows()
                      ? new TimeWords(loads(), start.base())::in
                      : TimeWords.anywhereIn(beginning.moment().catalog())),
              ending.surroundings() == null ? List.of() : ending.surroundings().unlogged(),
              batches);
      long blocks = streams.stream().mapToLong(stream -> stream.keys().size()).sum();
      RawStream.merge(
          streams.stream()
              .map(
                  stream ->
                      new RawStream(stream, new Intake(schema, survivors, first), ending.after()))
              .toList(),
          ordering,
          done -> progress.update("ordering blocks", done, blocks, ""));
      return ordering.finish();
    }

    private Stream<String> statements() {
      return streams.stream().flatMap(RawBlocks::statements);
    }

    private Stream<Exchange> records() {
      return streams.stream().flatMap(RawBlocks::records);
    }

    /** Those whose row changes the capture has. */
    Set<String> decodedTables() {
      return rows == null
          ? Set.of()
          : rows.index().keys.with(rows.upkeep().attached()).tables().keySet();
    }

    /** Saves what {@link #run} has learnt of the row changes' authors, and of cuts. */
    void saveIndexes() {
      if (rows != null) {
        rows.authors().save();
        rows.cuts().save();
      }
    }

    private Ordering.Rows rows(RowLog log) {
      return new Ordering.Rows(
          new RowIndex(log, first),
          order.authors(start),
          new CutIndexWriter(start, order),
          MENDS_CODEC.decode(loop.require(vault, folder, MENDS)),
          new UpkeepFinder(beginning.moment(), ending.moment())
              .find(
                  Objects.requireNonNullElse(ending.altered(), List.of()),
                  new WalCommits(loop, vault, GatewayControl.rawFolder(folder))),
          beginning.shell().extensionSettings());
    }

    private List<BaseParts.Load> loads() {
      BaseParts parts = beginning.parts();
      return parts == null ? List.of() : parts.loads();
    }

    private UnseenLockers unseenLockers() {
      return new UnseenLockers(
          first,
          ending.moment().snapshot().xmax() + Objects.requireNonNullElse(ending.unlisted(), 0L),
          this::records,
          () ->
              LongStream.concat(
                  commits(WalTransaction::lockedNoRows),
                  StartNotes.read(loop, vault, folder).map(StartNotes::xids).stream()
                      .flatMap(List::stream)
                      .mapToLong(first::widen)));
    }

    /** The transactions that may have set a sequence back, with -1 for one that has no ID. */
    private LongStream sequenceMovers() {
      return LongStream.concat(
          commits(it -> it.has(WalTransaction.Mark.SEQUENCE))
              .filter(xid -> !first.sees(xid) && ending.moment().snapshot().sees(xid)),
          new WalCommits(loop, vault, GatewayControl.rawFolder(folder))
              .setBacks()
              .mapToLong(xid -> xid == 0 ? -1 : first.widen(xid)));
    }

    /** Whether each has committed, as far as the WAL shows. */
    private Map<Long, Boolean> outcomes(Set<Long> xids) {
      var committed = new HashMap<Long, Boolean>();
      WalCommits.Summary log =
          new WalCommits(loop, vault, GatewayControl.rawFolder(folder))
              .forEach(
                  writer -> {
                    if (xids.contains(first.widen(writer.xid()))) {
                      committed.put(first.widen(writer.xid()), true);
                    }
                  });
      if (log.whole() && ending.unread().isEmpty()) {
        xids.stream()
            .filter(xid -> !first.sees(xid) && ending.moment().snapshot().sees(xid))
            .forEach(xid -> committed.putIfAbsent(xid, false));
      }
      return committed;
    }

    /** The IDs of such transactions in the WAL. */
    private LongStream commits(Predicate<WalTransaction> wanted) {
      LongStream.Builder found = LongStream.builder();
      new WalCommits(loop, vault, GatewayControl.rawFolder(folder))
          .forEach(
              writer -> {
                if (wanted.test(writer)) {
                  found.add(first.widen(writer.xid()));
                }
              });
      return found.build();
    }

    private Stream<List<String>> written(SurvivingRows.Wanted table) {
      WrittenRows.Saved written =
          ending.written() == null ? null : ending.written().get(table.qualified());
      if (written == null) {
        return Stream.empty();
      }
      var rows = new WrittenRows(loop, vault, GatewayControl.rawFolder(folder));
      long last = ending.moment().snapshot().xmax();
      if (last <= 1L << 32) {
        return rows.load(table, written, null);
      }
      WrittenRows.Saved lookAlikes =
          StartNotes.read(loop, vault, folder)
              .map(outset -> outset.lookAlikes().get(table.qualified()))
              .orElse(null);
      boolean known =
          lookAlikes == null
              ? !start.opening.digests().tables().containsKey(table.qualified())
              : last - first.xmax() <= WrittenRows.LOOK_AHEAD;
      return known ? rows.load(table, written, lookAlikes) : Stream.empty();
    }
  }
}
