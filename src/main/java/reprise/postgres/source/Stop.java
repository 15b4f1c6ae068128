package reprise.postgres.source;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.capture.CaptureSource;
import reprise.capture.Gap;
import reprise.capture.SealedStream;
import reprise.capture.StreamWriter;
import reprise.gateway.Incarnation;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.Digests;
import reprise.postgres.base.End;
import reprise.postgres.base.Moment;
import reprise.postgres.base.Needs;
import reprise.postgres.base.Sequences;
import reprise.postgres.objects.Catalog;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.Survivors;
import reprise.postgres.ordering.Intake;
import reprise.postgres.ordering.Ordering;
import reprise.postgres.proxy.Control;
import reprise.postgres.raw.ClockJumps;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.postgres.wal.Trail;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/**
 * Ends a capture: takes its last snapshot, has the gateways seal their raw streams, and puts those
 * in order as the capture's one stream. Each stage saves its result, so a stop may be repeated.
 */
final class Stop {
  private static final String ANSWERS = "postgres/answers";
  private static final String CLOSING = "postgres/closing";

  /**
   * The database as the capture left it.
   *
   * @param after the server's clock just after the last snapshot
   * @param unread why the server's log could not be followed that far, or empty
   * @param misdated why that clock may not be trusted to end the window, or null
   */
  record Ending(
      Moment moment,
      long after,
      String server,
      TableDigests digests,
      String unread,
      @Nullable String misdated) {}

  /** The incarnation that answered for each gateway when it was told to stop. */
  record Answers(Map<String, String> gateways) {}

  private final OffLoop loop;
  private final ServerUrl url;
  private final Vault vault;
  private final Gateways gateways;
  private final Trail trail;
  private final String folder;
  private final CaptureSource.Opening opening;
  private final Progress progress;
  private final List<Gap> gaps = new ArrayList<>();

  /** Still sees the last snapshot, unless that was taken by an earlier stop. */
  private @Nullable Database frozen;

  Stop(
      OffLoop loop,
      ServerUrl url,
      Vault vault,
      Gateways gateways,
      String folder,
      CaptureSource.Opening opening,
      Progress progress) {
    this.loop = loop;
    this.url = url;
    this.vault = vault;
    this.gateways = gateways;
    this.folder = folder;
    this.opening = opening;
    this.progress = progress;
    trail = new Trail(loop, vault, Control.rawFolder(folder));
  }

  CaptureSource.Closing run() {
    CaptureSource.Closing closing =
        once(
            CLOSING,
            Codec.json(CaptureSource.Closing.class),
            () -> {
              try (var database = new Database(url)) {
                return close(database);
              }
            });
    loop.call(() -> vault.delete(Control.rawFolder(folder)));
    return closing;
  }

  private CaptureSource.Closing close(Database database) {
    Beginning beginning = Beginning.read(loop, vault, folder);
    Ending ending =
        once(End.KEY, Codec.json(Ending.class), () -> end(database, beginning.roster()));
    Answers answers =
        once(ANSWERS, Codec.json(Answers.class), () -> stopGateways(beginning.roster(), ending));
    once(Sequences.KEY, Sequences.CODEC, () -> Sequences.of(database));
    long end = ending.moment.snapshot().clock();
    Consumer<String> gap =
        cause ->
            gaps.add(
                new Gap(
                    instant(opening.wallMicros()),
                    instant(Math.max(end, opening.wallMicros())),
                    cause));
    if (!ending.server.equals(opening.database())) {
      gap.accept("PostgreSQL was restarted or replaced, so some commits may not be recorded");
    }
    List<RawBlocks> streams = sealedStreams(beginning.roster(), answers, gap);
    if (gaps.isEmpty() && ending.misdated != null) {
      gap.accept(ending.misdated);
    }
    if (gaps.isEmpty()) {
      try {
        return order(database, beginning, ending, streams, gap);
      } catch (Failure failure) {
        if (failure.kind != Failure.Kind.REFUSED) {
          throw failure;
        }
        gap.accept(Failure.describe(failure));
      }
    }
    return new CaptureSource.Closing(List.of(), end, ending.digests, gaps, List.of());
  }

  /**
   * The gateways record on until this is saved. So a stop that is killed before then has ended
   * nothing, and the next one takes a later snapshot.
   */
  private Ending end(Database database, List<String> roster) {
    var witnesses = new ClockWitnesses(loop, vault, gateways, folder, roster);
    long asked = loop.env().nanoTime();
    Snapshot snapshot = Moment.freeze(database);
    long after = Moment.clock(database);
    frozen = database;
    String misdated = witnesses.doubt(Math.min(snapshot.clock(), after), asked);
    var moment = new Moment(snapshot, Catalog.read(database));
    report("digesting production's tables", 0, 0);
    return new Ending(
        moment, after, database.serverIdentity(), Digests.of(database), catchUp(), misdated);
  }

  private String catchUp() {
    try (var database = new Database(url)) {
      try {
        trail.catchUp(database);
        return "";
      } catch (Failure failure) {
        if (failure.kind == Failure.Kind.UNREACHABLE) {
          throw failure;
        }
        return Failure.describe(failure);
      }
    }
  }

  private Answers stopGateways(List<String> roster, Ending ending) {
    var unsealed = new TreeSet<String>();
    for (String incarnation : roster) {
      if (!loop.call(() -> StreamWriter.isSealed(vault, Control.rawFolder(folder), incarnation))) {
        unsealed.add(Incarnation.gatewayOf(incarnation));
      }
    }
    // A capture that is lost anyway is not worth a second wait.
    return new Answers(gateways.stop(folder, ending.misdated == null ? unsealed : Set.of()));
  }

  private List<RawBlocks> sealedStreams(
      List<String> roster, Answers answers, Consumer<String> gap) {
    var streams = new ArrayList<RawBlocks>();
    String raw = Control.rawFolder(folder);
    var joined = new TreeSet<>(gateways.names());
    for (String incarnation : roster) {
      String name = Incarnation.gatewayOf(incarnation);
      joined.remove(name);
      Optional<SealedStream> sealed = loop.call(() -> SealedStream.read(vault, raw, incarnation));
      if (sealed.isEmpty()) {
        gap.accept(name + " never sealed its stream: it was stopped, restarted or cut off");
      } else if (!answers.gateways.getOrDefault(name, incarnation).equals(incarnation)) {
        gap.accept(name + " was started again after it was drained, and did not record");
      } else {
        gaps.addAll(sealed.get().gaps());
        streams.add(new RawBlocks(loop, vault, raw, sealed.get().blocks()));
      }
    }
    joined.forEach(name -> gap.accept(name + " joined during the capture, and did not record"));
    return streams;
  }

  private CaptureSource.Closing order(
      Database database,
      Beginning beginning,
      Ending ending,
      List<RawBlocks> streams,
      Consumer<String> gap) {
    var schema = new Schema(beginning.moment().catalog().union(ending.moment.catalog()));
    var draft = new Draft(loop, vault, folder);
    Snapshot first = beginning.moment().snapshot();
    var survivors =
        survivors(
            database,
            schema,
            first,
            ending,
            () -> streams.stream().flatMap(RawBlocks::statements).collect(Collectors.toSet()));
    List<String> jumps = loop.call(() -> vault.keys(folder, ClockJumps.KEYS));
    var ordering = new Ordering(schema, first, ending.moment.snapshot(), jumps, draft::append);
    long blocks = streams.stream().mapToLong(stream -> stream.keys().size()).sum();
    RawStream.merge(
        streams.stream()
            .map(stream -> new RawStream(stream, new Intake(schema, survivors), ending.after))
            .toList(),
        ordering,
        done -> report("ordering blocks", done, blocks));
    Ordering.Summary summary = ordering.finish();
    draft.seal();
    Bypass.Finding bypass =
        new Bypass(database, frozen != null, summary.ledger())
            .find(trail, ending.unread, beginning.moment().catalog(), ending.moment.catalog());
    Optional.ofNullable(bypass.gap()).ifPresent(gap);
    loop.put(vault, folder, Needs.KEY, Needs.CODEC.encode(summary.needs()));
    return new CaptureSource.Closing(
        List.of(draft.name),
        ending.moment.snapshot().clock(),
        ending.digests,
        gaps,
        summary.caveats(),
        null,
        bypass.doubt());
  }

  /** A repeated stop has lost the last snapshot, and makes do with the rows that are unchanged. */
  private Survivors survivors(
      Database database,
      Schema schema,
      Snapshot first,
      Ending ending,
      Supplier<Set<String>> statements) {
    if (frozen != null) {
      return new Survivors(schema, frozen, first.xmax(), statements);
    }
    boolean same =
        database.serverIdentity().equals(ending.server)
            && Set.copyOf(Catalog.read(database).relations())
                .containsAll(ending.moment.catalog().relations());
    Snapshot last = ending.moment.snapshot();
    return new Survivors(schema, same ? database : null, first.xmax(), statements)
        .onlyWrittenBefore(last.running().length == 0 ? last.xmax() : last.running()[0]);
  }

  private void report(String phase, long done, long total) {
    loop.env().execute(() -> progress.update(phase, done, total, ""));
  }

  private <T> T once(String key, Codec<T> codec, Supplier<T> work) {
    Optional<byte[]> saved = loop.call(() -> vault.get(folder, key));
    if (saved.isPresent()) {
      return codec.decode(saved.get());
    }
    T result = work.get();
    loop.put(vault, folder, key, codec.encode(result));
    return result;
  }

  private static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
