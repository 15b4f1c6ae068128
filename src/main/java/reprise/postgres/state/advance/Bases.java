package reprise.postgres.state.advance;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.RelayedLog;
import reprise.postgres.state.base.Archive;
import reprise.postgres.state.base.NewDatabase;
import reprise.postgres.state.base.Remotes;
import reprise.postgres.state.base.Restore;
import reprise.postgres.state.base.Unlogged;
import reprise.postgres.state.describe.Beginning;
import reprise.postgres.state.describe.RecoveryPoint;
import reprise.postgres.state.stored.CaptureStart;
import reprise.runtime.Address;
import reprise.runtime.Build;

/**
 * Makes new databases at a capture's base. The first is restored, and later ones are copies of it.
 */
public final class Bases {
  private static final Logger LOG = RelayedLog.logger(Bases.class);

  /** What a restore's result depends on, besides the capture. */
  private static final String TERMS =
      """
      SELECT md5(concat_ws(' ', version(), session_user, (SELECT system_identifier FROM pg_control_system()),
        ARRAY(SELECT (oid, rolname, rolsuper, rolinherit, rolbypassrls) FROM pg_roles ORDER BY oid),
        ARRAY(SELECT m::text FROM pg_auth_members m ORDER BY 1),
        ARRAY(SELECT d::text FROM pg_shdepend d WHERE classid = to_regclass('pg_parameter_acl') ORDER BY 1),
        ARRAY(SELECT (name, default_version) FROM pg_available_extensions ORDER BY name),
        ARRAY(SELECT pg_collation_actual_version(min(oid)) FROM pg_collation WHERE collversion IS NOT NULL
          GROUP BY collprovider ORDER BY collprovider),
        ARRAY(SELECT reset_val FROM pg_settings WHERE name ~ '^(default_|lc_|TimeZone$)' ORDER BY name)))
      """;

  /** One for each server, so that a command's slices wait for one restore. */
  private static final Map<Address, Lock> RESTORING = new ConcurrentHashMap<>();

  private final Database server;
  private final Templates templates;
  private final CaptureStart capture;
  private final Beginning beginning;
  private final Archive archive;
  private @Nullable String repeatableUnder;

  public Bases(Database server, Templates templates, CaptureStart capture, Archive archive) {
    this.server = server;
    this.templates = templates;
    this.capture = capture;
    beginning = capture.beginning();
    this.archive = archive;
  }

  /**
   * Returns, in words, what the database lacks. If it fails, the database is dropped again.
   *
   * @param trusted the functions, languages and extensions that are not to be cut off
   * @param drop takes the templates that a new one replaces
   */
  public List<String> make(String name, Set<String> trusted, Consumer<List<String>> drop) {
    var target = new NewDatabase(server, name, beginning.shell());
    var leftOut =
        new ArrayList<>(
            (beginning.hasRows()
                    ? copyOrRestore(target, trusted, drop)
                    : copyClone(target, trusted))
                .leftOut());
    leftOut.addAll(orDrop(target, target::finish));
    return leftOut;
  }

  /** What a restore's result depends on by now. */
  public String terms(Set<String> trusted) {
    return templates.restoredMark(capture, server.text(TERMS) + Build.ID + new TreeSet<>(trusted));
  }

  /** The {@link #terms} of the restore that was made. Empty if another might get further. */
  public Optional<String> repeatableUnder() {
    return Optional.ofNullable(repeatableUnder);
  }

  /** As {@link #make}, but it renames the adopted clone, which is then no template any more. */
  public List<String> useUp(String name, BaseState state) {
    var target = new NewDatabase(server, name, beginning.shell());
    target.rename(freeClone());
    return Stream.concat(state.leftOut().stream(), target.finish().stream()).toList();
  }

  private String freeClone() {
    RecoveryPoint point = Objects.requireNonNull(beginning.recovery());
    String clone =
        templates
            .adopted(server, capture)
            .orElseThrow(
                () ->
                    Failure.refused(
                        "%s has no copy of the rows, and %s has no adopted clone to copy. Recover one to %s, and run `reprise adopt %1$s`. After --in-place, replay with --no-restore"
                            .formatted(capture.name(), server.url(), point.printedTime())));
    Templates.endWorkers(server, clone);
    return clone;
  }

  private BaseState copyClone(NewDatabase target, Set<String> trusted) {
    RecoveryPoint point = Objects.requireNonNull(beginning.recovery());
    String clone = freeClone();
    target.copy(clone);
    return within(
        target,
        database -> {
          if (BaseState.hasOtherDefinitions(database)) {
            throw point.refuse(
                "someone has changed the schema of the adopted clone "
                    + clone
                    + ", and not that of a restore");
          }
          if (BaseState.lostUnloggedRows(database)) {
            database.execute("SET session_replication_role = replica");
            Unlogged.restore(database, beginning, archive);
          }
          return BaseState.require(database, capture)
              .lacking(Remotes.cutInClone(database, point.database(), trusted));
        });
  }

  private BaseState copyOrRestore(
      NewDatabase target, Set<String> trusted, Consumer<List<String>> drop) {
    String mark = terms(trusted);
    repeatableUnder = mark;
    Lock lock = RESTORING.computeIfAbsent(server.url().address(), _ -> new ReentrantLock());
    var unfit = new HashSet<String>();
    while (true) {
      String template;
      lock.lock();
      try {
        template = templates.find(server, mark).orElse(null);
        if (template == null || unfit.contains(template)) {
          drop.accept(templates.restored(server));
          return restore(target, trusted, mark);
        }
      } finally {
        lock.unlock();
      }
      Optional<BaseState> copied = copyIfFit(target, template);
      if (copied.isPresent()) {
        return copied.get();
      }
      unfit.add(template);
    }
  }

  private Optional<BaseState> copyIfFit(NewDatabase target, String template) {
    try {
      target.copy(template);
    } catch (Failure inUseOrGone) {
      LOG.warn("the base is restored anew: {}", Failure.describe(inUseOrGone));
      return Optional.empty();
    }
    Optional<BaseState> state =
        within(
            target,
            database ->
                BaseState.read(database, capture)
                    .filter(_ -> !BaseState.lostUnloggedRows(database))
                    .filter(_ -> !BaseState.hasOtherDefinitions(database)));
    if (state.isEmpty()) {
      target.drop();
    }
    return state;
  }

  private BaseState restore(NewDatabase target, Set<String> trusted, String mark) {
    var restore = new Restore(target, beginning, archive);
    BaseState copied = BaseState.copied(capture, restore.run(trusted));
    BaseState state =
        within(
            target,
            database -> {
              BaseState found =
                  RestoredRows.allowedFor(database, copied, beginning.moment().catalog());
              found.saveInRestore(database);
              return found;
            });
    if (!restore.isRepeatable()) {
      repeatableUnder = null;
      LOG.warn("no template is kept for the next restore, which may get further");
      return state;
    }
    String name = Templates.newName();
    try {
      var template = new NewDatabase(server, name, beginning.shell());
      template.copy(target.url.database());
      template.admitOnlyOwnUser();
      Templates.seal(server, name, mark);
    } catch (Failure noRoomOrInUse) {
      LOG.warn("no template is kept for the next restore: {}", Failure.describe(noRoomOrInUse));
    }
    return state;
  }

  private static <T> T within(NewDatabase target, Function<Database, T> work) {
    return orDrop(
        target,
        () -> {
          try (Database database = target.open()) {
            return work.apply(database);
          }
        });
  }

  private static <T> T orDrop(NewDatabase target, Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException failure) {
      target.drop();
      throw failure;
    }
  }
}
