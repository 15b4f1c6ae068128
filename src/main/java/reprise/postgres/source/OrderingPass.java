package reprise.postgres.source;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.model.Codec;
import reprise.model.Request;
import reprise.postgres.base.Archive;
import reprise.postgres.base.BaseRows;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.Parts;
import reprise.postgres.base.TimeWords;
import reprise.postgres.cuts.CutIndexWriter;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.StoredTimes;
import reprise.postgres.objects.Survivors;
import reprise.postgres.objects.Tracing;
import reprise.postgres.ordering.Intake;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.ordering.UnseenLockers;
import reprise.postgres.proxy.Control;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.rows.Authors;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowLog;
import reprise.postgres.server.OffLoop;
import reprise.postgres.wal.Trail;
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
  private final CaptureSource.Opening opening;
  private final Beginning beginning;
  private final Ending ending;
  private final List<RawBlocks> streams;
  private final Snapshot first;
  private final Ordering.@Nullable Rows rows;

  OrderingPass(
      OffLoop loop,
      Vault vault,
      String folder,
      CaptureSource.Opening opening,
      Beginning beginning,
      Ending ending,
      List<RawBlocks> streams) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.opening = opening;
    this.beginning = beginning;
    this.ending = ending;
    this.streams = streams;
    first = beginning.moment().snapshot();
    rows = RowLog.open(loop, vault, folder).map(this::rows).orElse(null);
  }

  /** {@code batches} is as for an {@link Ordering}. */
  Ordering.Summary run(Consumer<Supplier<List<Request>>> batches, Progress progress) {
    progress.update("reading the statements", 0, 0, "");
    var schema =
        Schema.during(beginning.moment().catalog(), ending.moment().catalog(), statements());
    if (rows != null) {
      Tracing.apply(schema, rows.index().log, first, new BaseRows(loads(), base()));
    }
    var survivors =
        new Survivors(
            schema,
            this::written,
            this::statements,
            this::records,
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
                    ? new TimeWords(loads(), base())::in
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

  Stream<String> texts() {
    return streams.stream().flatMap(RawBlocks::texts);
  }

  private Stream<String> statements() {
    return streams.stream().flatMap(RawBlocks::statements);
  }

  private Stream<Exchange> records() {
    return streams.stream().flatMap(RawBlocks::records);
  }

  /** Those whose row changes the capture has. */
  Set<String> decodedTables() {
    return rows == null ? Set.of() : rows.index().keys.tables().keySet();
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
        new Authors(loop, vault, folder),
        new CutIndexWriter(loop, vault, folder),
        MENDS_CODEC.decode(loop.require(vault, folder, MENDS)));
  }

  private List<Parts.Load> loads() {
    Parts parts = beginning.parts();
    return parts == null ? List.of() : parts.loads();
  }

  private Archive base() {
    return new Archive(
        opening.baseParts() - 1, part -> loop.require(vault, folder, Captures.baseKey(part + 1)));
  }

  private UnseenLockers unseenLockers() {
    return new UnseenLockers(
        first,
        ending.moment().snapshot().xmax() + Objects.requireNonNullElse(ending.unlisted(), 0L),
        this::records,
        () -> {
          LongStream.Builder harmless = LongStream.builder();
          new Trail(loop, vault, Control.rawFolder(folder))
              .forEach(
                  writer -> {
                    if (writer.lockedNoRows()) {
                      harmless.add(first.widen(writer.xid()));
                    }
                  });
          Outset.read(loop, vault, folder)
              .map(Outset::xids)
              .ifPresent(own -> own.forEach(xid -> harmless.add(first.widen(xid))));
          return harmless.build();
        });
  }

  private List<List<String>> written(Survivors.Wanted table) {
    WrittenRows.Saved written =
        ending.written() == null ? null : ending.written().get(table.qualified());
    if (written == null) {
      return List.of();
    }
    var rows = new WrittenRows(loop, vault, Control.rawFolder(folder));
    long last = ending.moment().snapshot().xmax();
    if (last <= 1L << 32) {
      return rows.load(table, written, null);
    }
    WrittenRows.Saved lookAlikes =
        Outset.read(loop, vault, folder)
            .map(outset -> outset.lookAlikes().get(table.qualified()))
            .orElse(null);
    boolean known =
        lookAlikes == null
            ? !opening.digests().tables().containsKey(table.qualified())
            : last - first.xmax() <= WrittenRows.LOOK_AHEAD;
    return known ? rows.load(table, written, lookAlikes) : List.of();
  }
}
