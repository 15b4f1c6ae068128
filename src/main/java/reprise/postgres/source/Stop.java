package reprise.postgres.source;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.CaptureSource;
import reprise.capture.Gap;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.End;
import reprise.postgres.base.Needs;
import reprise.postgres.base.RecoveryLimit;
import reprise.postgres.base.Sequences;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.proxy.Control;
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
    var roster = Roster.of(loop, vault, gateways, folder, beginning);
    Roster.Answers answers =
        once(
            ANSWERS,
            Codec.json(Roster.Answers.class),
            () -> roster.stop(ending.misdated() != null));
    once(Sequences.KEY, Sequences.CODEC, () -> visit(reader -> reader.read(Sequences::of)));
    long end = ending.moment().snapshot().clock();
    BiConsumer<Cause, String> gap =
        (code, cause) ->
            gaps.add(
                new Gap(
                    instant(opening.wallMicros()),
                    instant(Math.max(end, opening.wallMicros())),
                    code,
                    cause));
    if (!ending.server().equals(opening.database())) {
      gap.accept(
          Cause.PRODUCTION_LOST,
          "PostgreSQL was restarted or replaced, so some commits may not be recorded");
    } else if (Boolean.TRUE.equals(ending.crashed())) {
      gap.accept(
          Cause.PRODUCTION_LOST,
          "PostgreSQL recovered from a crash, which empties unlogged tables and may lose commits");
    }
    List<RawBlocks> streams = roster.sealedStreams(answers, opening, end, gaps::add);
    if (gaps.isEmpty() && ending.misdated() != null) {
      gap.accept(Cause.DISORDER, ending.misdated());
    }
    if (gaps.isEmpty()) {
      try {
        return order(beginning, ending, streams, it -> gap.accept(Cause.UNRECORDED_COMMIT, it));
      } catch (Failure failure) {
        if (failure.kind != Failure.Kind.REFUSED) {
          throw failure;
        }
        gap.accept(Cause.DISORDER, Failure.describe(failure));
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
    return new LastSnapshot(loop, url, vault, folder, beginning.hasRows())
        .take(
            beginning.moment().snapshot(),
            opening.digests(),
            () ->
                new ClockWitnesses(
                    loop,
                    vault,
                    gateways,
                    folder,
                    Roster.of(loop, vault, gateways, folder, beginning).streams()));
  }

  private CaptureSource.Closing order(
      Beginning beginning, Ending ending, List<RawBlocks> streams, Consumer<String> gap) {
    report("reading the row changes", 0, 0);
    if (!beginning.hasRows()) {
      once(
          RecoveryLimit.KEY,
          RecoveryLimit.CODEC,
          () -> visit(it -> RecoveryLimit.write(it.present())));
    }
    if (gateways.rowChanges(vault, folder).end().isPresent()) {
      once(OrderingPass.MENDS, OrderingPass.MENDS_CODEC, rehearsal::allowsMending);
    }
    var draft = new Draft(loop, vault, folder);
    var pass = new OrderingPass(loop, vault, folder, opening, beginning, ending, streams);
    Ordering.Summary summary =
        pass.run(draft::append, (phase, done, total, _) -> report(phase, done, total));
    String stream = draft.seal(ending.moment().snapshot().clock());
    Bypass.Finding bypass =
        visit(
            reader ->
                new Bypass(
                        reader,
                        summary.ledger(),
                        summary.reach(),
                        ending,
                        pass::texts,
                        pass.decodedTables())
                    .find(new Trail(loop, vault, Control.rawFolder(folder)), beginning));
    Optional.ofNullable(bypass.gap()).ifPresent(gap);
    Optional<CaptureSource.Closing> agreed = agreedClosing();
    if (agreed.isPresent()) {
      // What it has read of the raw folder may not have been whole, so it saves nothing.
      return agreed.get();
    }
    RowUse use = summary.rows();
    if (use != null && gaps.isEmpty()) {
      pass.saveIndexes();
      use.save(loop, vault, folder);
      use.note().forEach(LOG::warn);
    }
    loop.put(vault, folder, Needs.KEY, Needs.CODEC.encode(summary.needs()));
    return new CaptureSource.Closing(
        List.of(stream),
        ending.moment().snapshot().clock(),
        ending.digests(),
        gaps,
        summary.caveats(),
        null,
        Stream.concat(bypass.doubts().stream(), summary.taints().stream()).toList());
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
