package reprise.postgres.source;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.base.Archive;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.End;
import reprise.postgres.base.Needs;
import reprise.postgres.base.Parts;
import reprise.postgres.base.Sequences;
import reprise.postgres.base.TimeWords;
import reprise.postgres.cuts.CutIndexWriter;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.StoredTimes;
import reprise.postgres.objects.Survivors;
import reprise.postgres.ordering.Intake;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.ordering.UnseenLockers;
import reprise.postgres.proxy.Control;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.rows.Authors;
import reprise.postgres.rows.RowIndex;
import reprise.postgres.rows.RowUse;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.postgres.wal.Trail;
import reprise.runtime.Progress;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/**
 * Ends a capture: takes its last snapshot, has the gateways seal their raw streams, and puts those
 * in order as the capture's one stream. The recorders agree on each stage's result, so stops may be
 * repeated, and may race.
 */
final class Stop {
  private static final Logger LOG = LoggerFactory.getLogger(Stop.class);
  private static final String ANSWERS = "postgres/answers";
  private static final String MENDS = "postgres/rows/mends";
  private static final String CLOSING = "postgres/closing";
  private static final Codec<CaptureSource.Closing> CLOSING_CODEC =
      Codec.json(CaptureSource.Closing.class);

  private final OffLoop loop;
  private final ServerUrl url;
  private final Vault vault;
  private final Gateways gateways;
  private final Rehearsal rehearsal;
  private final String folder;
  private final CaptureSource.Opening opening;
  private final Progress progress;
  private final List<Gap> gaps = new ArrayList<>();

  Stop(
      OffLoop loop,
      ServerUrl url,
      Vault vault,
      Gateways gateways,
      Rehearsal rehearsal,
      String folder,
      CaptureSource.Opening opening,
      Progress progress) {
    this.loop = loop;
    this.url = url;
    this.vault = vault;
    this.gateways = gateways;
    this.rehearsal = rehearsal;
    this.folder = folder;
    this.opening = opening;
    this.progress = progress;
  }

  CaptureSource.Closing run() {
    CaptureSource.Closing closing = once(CLOSING, CLOSING_CODEC, this::closeUnlessOvertaken);
    loop.call(() -> vault.delete(Control.rawFolder(folder)));
    return closing;
  }

  /** The stop that wins deletes the raw streams under the others. */
  private CaptureSource.Closing closeUnlessOvertaken() {
    try {
      return close();
    } catch (RuntimeException error) {
      if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
        throw error;
      }
      return agreedClosing().orElseThrow(() -> error);
    }
  }

  private Optional<CaptureSource.Closing> agreedClosing() {
    return loop.call(() -> Agreement.chosen(vault, folder, CLOSING)).map(CLOSING_CODEC::decode);
  }

  private CaptureSource.Closing close() {
    gateways.requireAllKnown();
    Beginning beginning = Beginning.read(loop, vault, folder);
    Ending ending = once(End.KEY, Codec.json(Ending.class), () -> end(beginning));
    var roster = new Roster(loop, vault, gateways, folder, beginning.roster());
    Roster.Answers answers =
        once(
            ANSWERS,
            Codec.json(Roster.Answers.class),
            () -> roster.stop(ending.misdated() != null));
    once(Sequences.KEY, Sequences.CODEC, () -> visit(reader -> reader.read(Sequences::of)));
    long end = ending.moment().snapshot().clock();
    Consumer<String> gap =
        cause ->
            gaps.add(
                new Gap(
                    instant(opening.wallMicros()),
                    instant(Math.max(end, opening.wallMicros())),
                    cause));
    if (!ending.server().equals(opening.database())) {
      gap.accept("PostgreSQL was restarted or replaced, so some commits may not be recorded");
    } else if (Boolean.TRUE.equals(ending.crashed())) {
      gap.accept(
          "PostgreSQL recovered from a crash, which empties unlogged tables and may lose commits");
    }
    List<RawBlocks> streams = roster.sealedStreams(answers, gap, gaps::add);
    if (gaps.isEmpty() && ending.misdated() != null) {
      gap.accept(ending.misdated());
    }
    if (gaps.isEmpty()) {
      try {
        return order(beginning, ending, streams, gap);
      } catch (Failure failure) {
        if (failure.kind != Failure.Kind.REFUSED) {
          throw failure;
        }
        gap.accept(Failure.describe(failure));
      }
    }
    return new CaptureSource.Closing(List.of(), end, ending.digests(), gaps, List.of());
  }

  /**
   * The gateways record on until this is saved. So a stop that is killed before then has ended
   * nothing, and the next one takes a later snapshot.
   */
  private Ending end(Beginning beginning) {
    report("digesting production's tables", 0, 0);
    return new LastSnapshot(loop, url, vault, folder)
        .take(
            beginning.moment().snapshot(),
            opening.digests(),
            () -> new ClockWitnesses(loop, vault, gateways, folder, beginning.roster()));
  }

  private CaptureSource.Closing order(
      Beginning beginning, Ending ending, List<RawBlocks> streams, Consumer<String> gap) {
    report("reading the statements", 0, 0);
    var schema =
        Schema.during(
            beginning.moment().catalog(),
            ending.moment().catalog(),
            streams.stream().flatMap(RawBlocks::statements));
    var draft = new Draft(loop, vault, folder);
    Snapshot first = beginning.moment().snapshot();
    report("reading the row changes", 0, 0);
    RowIndex rows =
        gateways.rowChanges(vault, folder).end().map(log -> new RowIndex(log, first)).orElse(null);
    Supplier<Stream<String>> statements = () -> streams.stream().flatMap(RawBlocks::statements);
    var survivors = new Survivors(schema, table -> written(table, first, ending), statements, rows);
    List<String> jumps = loop.call(() -> vault.keys(folder, ClockJumps.KEYS));
    var authors = new Authors(loop, vault, folder);
    var cuts = new CutIndexWriter(loop, vault, folder);
    Ordering.Rows forOrdering =
        rows == null
            ? null
            : new Ordering.Rows(
                rows,
                authors,
                cuts,
                once(MENDS, Codec.json(Boolean.class), rehearsal::allowsMending));
    var ordering =
        new Ordering(
            schema,
            beginning.shell().server(),
            first,
            ending.moment().snapshot(),
            jumps,
            forOrdering,
            unseenLockers(first, ending, streams),
            new StoredTimes(schema, timeWords(beginning)::in),
            draft::append);
    long blocks = streams.stream().mapToLong(stream -> stream.keys().size()).sum();
    RawStream.merge(
        streams.stream()
            .map(
                stream ->
                    new RawStream(stream, new Intake(schema, survivors, first), ending.after()))
            .toList(),
        ordering,
        done -> report("ordering blocks", done, blocks));
    Ordering.Summary summary = ordering.finish();
    draft.seal();
    Set<String> decoded = rows == null ? Set.of() : rows.keys.tables().keySet();
    Bypass.Finding bypass =
        visit(
            reader ->
                new Bypass(reader, summary.ledger(), ending, statements, decoded)
                    .find(
                        new Trail(loop, vault, Control.rawFolder(folder)),
                        beginning.moment().catalog()));
    Optional.ofNullable(bypass.gap()).ifPresent(gap);
    Optional<CaptureSource.Closing> agreed = agreedClosing();
    if (agreed.isPresent()) {
      // What it has read of the raw folder may not have been whole, so it saves nothing.
      return agreed.get();
    }
    RowUse use = summary.rows();
    if (use != null && gaps.isEmpty()) {
      authors.save();
      cuts.save();
      use.save(loop, vault, folder);
      use.note().forEach(LOG::warn);
    }
    loop.put(vault, folder, Needs.KEY, Needs.CODEC.encode(summary.needs()));
    return new CaptureSource.Closing(
        List.of(draft.name),
        ending.moment().snapshot().clock(),
        ending.digests(),
        gaps,
        summary.caveats(),
        null,
        bypass.doubt());
  }

  private TimeWords timeWords(Beginning beginning) {
    Parts parts = beginning.parts();
    return new TimeWords(
        parts == null ? List.of() : parts.loads(),
        new Archive(
            opening.baseParts() - 1,
            part -> loop.require(vault, folder, Captures.baseKey(part + 1))));
  }

  private UnseenLockers unseenLockers(Snapshot first, Ending ending, List<RawBlocks> streams) {
    return new UnseenLockers(
        first,
        ending.moment().snapshot().xmax() + Objects.requireNonNullElse(ending.unlisted(), 0L),
        () -> streams.stream().flatMap(RawBlocks::records),
        () -> {
          LongStream.Builder harmless = LongStream.builder();
          new Trail(loop, vault, Control.rawFolder(folder))
              .forEach(
                  writer -> {
                    if (writer.lockedNoRows()) {
                      harmless.add(first.widen(writer.xid()));
                    }
                  });
          return harmless.build();
        });
  }

  private List<List<String>> written(Survivors.Wanted table, Snapshot first, Ending ending) {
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

  /** Reads production briefly, under a new snapshot. */
  private <T> T visit(Function<SnapshotReader, T> work) {
    return new Tries(loop)
        .repeat(
            url,
            folder,
            reader -> {
              reader.freeze();
              return work.apply(reader);
            });
  }

  private void report(String phase, long done, long total) {
    loop.env().execute(() -> progress.update(phase, done, total, ""));
  }

  private <T> T once(String key, Codec<T> codec, Supplier<T> work) {
    return loop.once(vault, folder, key, codec, work);
  }

  private static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
