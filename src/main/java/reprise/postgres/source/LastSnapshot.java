package reprise.postgres.source;

import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.postgres.base.CatalogVersions;
import reprise.postgres.base.Digests;
import reprise.postgres.base.Moment;
import reprise.postgres.objects.RowBalance;
import reprise.postgres.objects.Schema;
import reprise.postgres.objects.Survivors;
import reprise.postgres.proxy.Control;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.postgres.source.TableScans.Inventory;
import reprise.postgres.wal.Trail;
import reprise.vault.Vault;

/**
 * Takes a capture's last snapshot, and reads all that a stop needs under it. If a client changes a
 * table before that is read, it takes a later snapshot and reads that table first.
 */
final class LastSnapshot {
  /** After this many tries, such a table is left out of the final state. */
  private static final int STRICT_TRIES = 7;

  /** The same, where the tries take long. */
  private static final int SLOW_STRICT_TRIES = 3;

  private final OffLoop loop;
  private final ServerUrl url;
  private final Vault vault;
  private final String folder;
  private final boolean logged;
  private final Tries tries;
  private final Optional<Outset> outset;

  /** The latest that a try has read. */
  private @Nullable Inventory inventory;

  /** Unless {@code logged}, it reads only unlogged tables. */
  LastSnapshot(OffLoop loop, ServerUrl url, Vault vault, String folder, boolean logged) {
    this.logged = logged;
    this.loop = loop;
    this.url = url;
    this.vault = vault;
    this.folder = folder;
    tries = new Tries(loop);
    outset = Outset.read(loop, vault, folder);
  }

  Ending take(Snapshot first, TableDigests opening, Supplier<ClockWitnesses> witnesses) {
    String database = outset.map(Outset::surroundings).map(Surroundings::database).orElse(null);
    if (database != null && !database.equals(url.database())) {
      throw Failure.badInput(
          "the capture is of the database %s, and production's URL names %s: put that right"
              .formatted(database, url.database()));
    }
    return tries.repeat(url, folder, reader -> take(reader, first, opening, witnesses.get()));
  }

  private Ending take(
      SnapshotReader reader, Snapshot first, TableDigests opening, ClockWitnesses witnesses) {
    Database present = reader.present();
    Set<Long> contended = TableScans.families(present, tries.contended, logged);
    Map<String, Survivors.Wanted> wanted =
        inventory == null ? Map.of() : Survivors.wanted(new Schema(inventory.catalog()));
    reader.lock(contended, tries.failures());
    long asked = loop.env().nanoTime();
    Snapshot snapshot = reader.freeze();
    long unlisted = present.number("SELECT age('%d'::xid8::xid)".formatted(snapshot.xmax()));
    long after = Moment.clock(present);
    CompletableFuture<Optional<String>> misdated =
        CompletableFuture.supplyAsync(
            () -> Optional.ofNullable(witnesses.doubt(Math.min(snapshot.clock(), after), asked)),
            Thread::startVirtualThread);
    var scans =
        new TableScans(
            new WrittenRows(loop, vault, Control.rawFolder(folder)),
            new TableScans.Writers(first.xmax(), snapshot.xmax() - first.xmax(), opening),
            Digests::of);
    boolean lenient = tries.failures() >= (tries.isOverdue() ? SLOW_STRICT_TRIES : STRICT_TRIES);
    if (inventory != null) {
      scans.first(reader, wanted, contended, _ -> lenient);
    }
    reader.unlock();
    Surroundings.Change around =
        outset.map(Outset::surroundings).map(it -> Surroundings.of(present).since(it)).orElse(null);
    Inventory last = reader.read(it -> Inventory.of(it, logged));
    inventory = last;
    if (!lenient) {
      reader.requireUnchanged(change -> !change.ofFile());
    }
    TableDigests digests = scans.all(reader, last, _ -> lenient);
    HeirFlags flags =
        outset.map(it -> reader.read(db -> HeirFlags.since(it.parents(), db))).orElse(null);
    CatalogVersions versions = reader.read(CatalogVersions::of);
    reader.thaw();
    return new Ending(
        new Moment(snapshot, last.catalog(), versions),
        after,
        present.serverIdentity(),
        digests,
        catchUp(),
        OffLoop.await(misdated).orElse(null),
        outset.filter(it -> it.hasCrashedSince(present)).isPresent(),
        flags,
        scans.saved(),
        unlisted,
        gained(opening, digests),
        around);
  }

  private static Map<String, Long> gained(TableDigests opening, TableDigests closing) {
    var gained = new TreeMap<String, Long>();
    closing
        .tables()
        .forEach(
            (name, after) -> {
              TableDigests.Digest before = opening.tables().getOrDefault(name, Digests.UNKNOWN);
              if (!before.equals(after)) {
                boolean known = !before.equals(Digests.UNKNOWN) && !after.equals(Digests.UNKNOWN);
                gained.put(name, known ? after.rows() - before.rows() : RowBalance.UNKNOWN);
              }
            });
    return gained;
  }

  private String catchUp() {
    try (var database = new Database(url)) {
      try {
        new Trail(loop, vault, Control.rawFolder(folder)).catchUp(database);
        return "";
      } catch (Failure failure) {
        if (failure.kind == Failure.Kind.UNREACHABLE || failure.code == Failure.Code.LINK_LOST) {
          throw failure;
        }
        return Failure.describe(failure);
      }
    }
  }
}
