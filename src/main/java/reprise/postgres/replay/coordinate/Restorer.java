package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import reprise.capture.Captures;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.change.Users;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.CheckedTables;
import reprise.postgres.replay.database.EarlyRestore;
import reprise.postgres.replay.database.OldRestores;
import reprise.postgres.replay.database.Restored;
import reprise.postgres.state.advance.BaseState;
import reprise.postgres.state.advance.Bases;
import reprise.postgres.state.advance.DerivedDigests;
import reprise.postgres.state.advance.Templates;
import reprise.postgres.state.base.Archive;
import reprise.postgres.state.describe.HeldRoles;
import reprise.postgres.state.describe.Role;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;
import reprise.runtime.Cluster;
import reprise.runtime.Progress;

/** One restore, on a server that has been found fit for it. It gives a new test database. */
final class Restorer {
  private static final Logger LOG = RelayedLog.logger(Restorer.class);

  private final Database server;
  private final Restored restored;
  private final CaptureStart capture;
  private final Set<String> trusted;
  private final Runnable requireWanted;
  private final String name;
  private final Bases bases;

  /** {@code requireWanted} fails once another command has taken the test database. */
  Restorer(
      Database server,
      Cluster cluster,
      CaptureStart capture,
      Set<String> trusted,
      Runnable requireWanted,
      Progress progress) {
    this.server = server;
    this.capture = capture;
    this.trusted = trusted;
    this.requireWanted = requireWanted;
    restored = new Restored(cluster);
    OldRestores.makeRoom(server, restored.spent(server));
    name = restored.newName(server, capture.name());
    Archive base = capture.base();
    String detail = "into " + name;
    var reporting =
        new Archive(
            base.count(),
            part -> {
              capture
                  .loop
                  .env()
                  .execute(() -> progress.update("restoring", part, base.count() + 1, detail));
              return base.parts().apply(part);
            });
    bases = new Bases(server, new Templates(cluster), capture, reporting);
  }

  /** Which users the capture needs is not known yet, so it notes what the server has. */
  void whileRecording() {
    HeldRoles roles = HeldRoles.of(server);
    List<String> missing =
        capture.beginning().shell().accounts().stream()
            .map(Role::name)
            .filter(it -> !roles.has(it) && !it.equals(capture.moment().catalog().user()))
            .toList();
    if (!missing.isEmpty()) {
      LOG.warn(
          "the test server lacks {} of production's roles, such as {}. If the capture uses one, it"
              + " must be restored again: run `reprise roles` first",
          missing.size(),
          missing.getFirst());
    }
    List<String> leftOut;
    try {
      leftOut = make();
    } catch (Failure failure) {
      if (failure.kind != Failure.Kind.UNREACHABLE) {
        requireNotAborted();
      }
      throw failure;
    }
    requireNotAborted();
    complete(
        it -> {
          CheckedTables.check(it, capture);
          EarlyRestore.keep(it, leftOut, bases.repeatableUnder().orElse(""), roles);
        });
  }

  /** An abort frees production, so it deletes the capture without waiting for this command. */
  private void requireNotAborted() {
    var captures = new Captures(capture.loop.env(), capture.vault);
    if (!capture.loop.call(() -> captures.isLive(capture.folder))) {
      throw Failure.refused(capture.name() + " was aborted during its restore");
    }
  }

  void afterStop(Users users, StoredCapture stopped) {
    List<String> leftOut = make();
    complete(
        it -> {
          DerivedDigests.saveIfDue(it, stopped);
          AsRestored.keep(
              it,
              Stream.concat(leftOut.stream(), users.missingRights(HeldRoles.NONE).stream())
                  .toList());
        });
  }

  /** Does so if the test database was restored while the capture recorded, and is untouched. */
  boolean tookEarlyRestore(Users users) {
    ServerUrl url = EarlyRestore.candidateOn(server, restored).orElse(null);
    if (url == null) {
      return false;
    }
    try (var database = new Database(url)) {
      EarlyRestore early = EarlyRestore.in(database).orElse(null);
      if (early == null || BaseState.read(database, capture).isEmpty()) {
        return false;
      }
      Optional<String> unfit = early.whyUnfit(database, bases.terms(trusted));
      if (unfit.isPresent()) {
        LOG.warn("{} was restored while recording, and does not serve: {}", url, unfit.get());
        return false;
      }
      early.renew(database, users.missingRights(HeldRoles.NONE));
    } catch (Failure failure) {
      LOG.info("{} does not serve: {}", url, Failure.describe(failure));
      return false;
    }
    requireWanted.run();
    LOG.warn("using {}, which was restored while {} recorded", url, capture.name());
    return true;
  }

  private List<String> make() {
    return bases.make(name, trusted, old -> OldRestores.makeRoom(server, old));
  }

  /** Only now does the database replace the test database. */
  private void complete(Consumer<Database> keep) {
    ServerUrl url = server.url().withDatabase(name);
    try (var database = new Database(url)) {
      keep.accept(database);
    }
    requireWanted.run();
    restored.markComplete(server, name, capture.name());
    LOG.warn("restored {} into the new database {}", capture.name(), url);
  }
}
