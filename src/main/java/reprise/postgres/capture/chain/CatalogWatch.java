package reprise.postgres.capture.chain;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.capture.production.SnapshotAttempts;
import reprise.postgres.capture.production.SnapshotReader;
import reprise.postgres.capture.production.StartNotes;
import reprise.postgres.capture.production.Surroundings;
import reprise.postgres.changes.logical.AlteredRelation;
import reprise.postgres.changes.logical.RowKeys;
import reprise.postgres.changes.logical.RowPrefix;
import reprise.postgres.changes.wal.WalCommits;
import reprise.postgres.changes.wal.WalTransaction;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.state.base.Passwords;
import reprise.postgres.state.describe.CaptureBoundary;
import reprise.postgres.state.describe.CatalogVersions;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest.Definitions;

/** Reads production's catalog for a sealer, whenever the WAL shows that it may have changed. */
final class CatalogWatch {
  /** {@code changed} is as in a manifest. */
  record Reading(RowKeys keys, @Nullable Definitions changed, Duration took) {}

  private record Found(Definitions definitions, RowKeys keys, Set<String> passwords) {}

  private final CaptureStart start;
  private final Sealers gateway;
  private final Optional<StartNotes> notes;
  private final List<String> unloggedAtStart;

  /** The commits that changed the catalog, and that no reading has seen. */
  private final Set<Long> unseen = new HashSet<>();

  /** What the chain has, or null if that is not known. */
  private @Nullable Definitions known;

  private @Nullable RowKeys keys;
  private long loaded;

  /** It is {@code first} if the chain is empty. */
  CatalogWatch(CaptureStart start, Sealers gateway, boolean first) {
    this.start = start;
    this.gateway = gateway;
    notes = StartNotes.read(start.loop, start.vault, start.folder);
    unloggedAtStart =
        notes.map(StartNotes::surroundings).map(Surroundings::unlogged).orElse(List.of());
    loaded = notes.map(StartNotes::surroundings).map(Surroundings::loaded).orElse(0L);
    known = first ? new Definitions(start.moment(), List.of(), unloggedAtStart) : null;
    keys =
        first
            ? RowPrefix.of(start.loop, start.vault, start.folder).orElseThrow().firstKeys()
            : null;
  }

  /**
   * Takes the next parts of the WAL. It fails if production has a password that the raw blocks may
   * show, since a published block could not be taken back.
   *
   * @param loadedAt when the server last read its settings, which may hold one too
   */
  Reading after(WalCommits parts, long loadedAt) {
    Snapshot first = start.moment().snapshot();
    parts.forEach(
        commit -> {
          if (commit.has(WalTransaction.Mark.CATALOG) || commit.has(WalTransaction.Mark.EARLY)) {
            unseen.add(first.widen(commit.xid()));
          }
        });
    if (keys != null && unseen.isEmpty() && loadedAt == loaded) {
      return new Reading(keys, null, Duration.ZERO);
    }
    long began = System.nanoTime();
    Found found =
        SnapshotAttempts.after(notes, start.loop).once(gateway.url, start.folder, this::read);
    Duration took = Duration.ofNanos(System.nanoTime() - began);
    NewSecrets.among(found.passwords, start, gateway::gateways)
        .ifPresent(
            why -> {
              throw Failure.failed(why);
            });
    Definitions now = found.definitions;
    unseen.removeIf(now.moment().snapshot()::sees);
    boolean same = known != null && withoutSnapshot(known).equals(withoutSnapshot(now));
    known = now;
    loaded = loadedAt;
    keys = found.keys;
    return new Reading(found.keys, same ? null : now, took);
  }

  private Found read(SnapshotReader reader) {
    Snapshot snapshot = reader.freeze();
    var moment =
        new CaptureBoundary(
            snapshot, reader.read(Catalog::read), reader.read(CatalogVersions::of), null);
    var found =
        new Found(
            new Definitions(
                moment,
                reader.read(it -> AlteredRelation.since(start.moment().snapshot(), it)),
                Stream.concat(
                        unloggedAtStart.stream(),
                        reader.read(Surroundings::unloggedTables).stream())
                    .distinct()
                    .toList()),
            reader.read(RowKeys::read),
            reader.read(Passwords::keptBy));
    // The server describes some objects as they are by now.
    reader.requireUnchanged(change -> !change.ofFile());
    return found;
  }

  private static List<@Nullable Object> withoutSnapshot(Definitions it) {
    return Arrays.asList(
        it.moment().catalog(), it.moment().versions(), it.altered(), it.unlogged());
  }
}
