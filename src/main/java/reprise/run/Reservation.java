package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.vault.Refusals;
import reprise.vault.Vault;

/**
 * A command's hold, on the recorders, on the test database, a capture or a run. It writes what it
 * wants before it looks for rivals, so of two that race at least one sees the other. It beats once
 * a second, and a rival deletes the reservation of a command that has stopped beating.
 */
public final class Reservation {
  public static final String TEST_DATABASE = "the test database";

  /** Those of finished restores, which {@code clean} drops. A restore under way does not mind. */
  public static final String RESTORES = "the restored databases";

  private static final String ROOT = "reservation/";
  private static final String WANTS = "wants";
  private static final String GRANTED = "granted";
  private static final String FREED = "freed/";
  private static final String BEATS = "beat/";
  private static final String CANCELLED = "cancelled";
  private static final String HOW_TO_STOP = ", or `reprise cancel` it";
  private static final Duration BEAT = Duration.ofSeconds(1);
  private static final Duration POLL = Duration.ofMillis(250);
  private static final Duration TO_RELEASE = Duration.ofSeconds(3);
  private static final int QUIET_POLLS = 32;

  /** The first beat that a rival is seen to add may be the last of a command that was killed. */
  private static final int BEATS_OF_THE_LIVING = 2;

  private static final int BEATS_TO_WIND_DOWN = 60;

  private static final Codec<Wants> CODEC = Codec.json(Wants.class);

  /**
   * @param holder names the command to a user who is refused
   * @param run that of a replay. Commands of one run are no rivals, since its terms fence them.
   */
  public record Wants(String holder, @Nullable String run, List<String> things) {
    /** Those that use the test database only read their capture, and may share it. */
    boolean shares() {
      return things.contains(TEST_DATABASE);
    }

    public static Wants ofReplay(String run, String capture) {
      return new Wants(
          "run " + run,
          run,
          List.of(TEST_DATABASE, RESTORES, Reservation.capture(capture), Reservation.run(run)));
    }
  }

  private final Env env;
  private final Vault vault;
  private final Wants wants;
  private final String folder;
  private long beats;
  private boolean unwritten;
  private boolean over;

  private Reservation(Env env, Vault vault, Wants wants) {
    this.env = env;
    this.vault = vault;
    this.wants = wants;
    folder = ROOT + HexFormat.of().toHexDigits(env.random().nextLong());
  }

  public static String capture(String name) {
    return "capture " + name;
  }

  public static String run(String name) {
    return "run " + name;
  }

  /** Holds the things while the work runs. Refused if another command holds any of them. */
  public static <T> CompletableFuture<T> during(
      Env env, Vault vault, Wants wants, Function<Reservation, CompletableFuture<T>> work) {
    var own = new Reservation(env, vault, wants);
    return own.write(WANTS, CODEC.encode(wants))
        .thenCompose(
            _ -> {
              CompletableFuture<T> result = own.take().thenCompose(_ -> work.apply(own));
              return result
                  .handle((_, _) -> own.release())
                  .thenCompose(it -> it)
                  .thenCompose(_ -> result);
            });
  }

  /** Fails if a rival took this command for dead. */
  public CompletableFuture<Done> requireHeld() {
    return Refusals.recover(
        write(GRANTED, new byte[0]),
        _ -> {
          throw replaced();
        });
  }

  /** Refused unless a command of the run has a reservation. A rival deletes those that it takes. */
  static CompletableFuture<Done> requireReserved(Vault vault, String run) {
    return vault
        .folders(ROOT)
        .thenCompose(all -> Futures.all(all.stream().map(it -> wantsOf(vault, it)).toList()))
        .thenApply(
            all -> {
              if (all.stream().flatMap(Optional::stream).noneMatch(its -> run.equals(its.run))) {
                throw replaced();
              }
              return Done.DONE;
            });
  }

  private static Failure replaced() {
    return Failure.refused("this command stood still, and another took its place meanwhile");
  }

  private static CompletableFuture<Optional<Wants>> wantsOf(Vault vault, String folder) {
    return Refusals.orElse(vault.get(folder, WANTS), Optional.empty())
        .thenApply(blob -> blob.map(CODEC::decode));
  }

  /** Runs the task once {@link #cancelReplay} has asked this command to end. */
  public void whenCancelled(Runnable task) {
    env.schedule(
        BEAT,
        () ->
            vault
                .keys(folder, CANCELLED)
                .whenComplete(
                    (keys, error) -> {
                      if (!over && error == null && !keys.isEmpty()) {
                        task.run();
                      } else if (!over) {
                        whenCancelled(task);
                      }
                    }));
  }

  /**
   * Asks each replay's command to end, and waits until it has let go of the test database. Gives
   * the run of one that did so, and none for those that were dead already.
   */
  public static CompletableFuture<Optional<String>> cancelReplay(Env env, Vault vault) {
    return vault
        .folders(ROOT)
        .thenCompose(all -> Futures.all(all.stream().map(it -> cancel(env, vault, it)).toList()))
        .thenApply(runs -> runs.stream().flatMap(Optional::stream).findFirst());
  }

  private static CompletableFuture<Optional<String>> cancel(Env env, Vault vault, String folder) {
    return wantsOf(vault, folder)
        .thenCombine(
            vault.keys(folder, ""),
            (its, keys) -> its.map(Wants::run).filter(_ -> holdsTestDatabase(keys)))
        .thenCompose(
            run ->
                run.isEmpty()
                    ? completedFuture(run)
                    : Refusals.orElse(vault.put(folder, CANCELLED, new byte[0]), Done.DONE)
                        .thenCompose(_ -> letsGo(env, vault, folder, new Pulse()))
                        .thenApply(did -> run.filter(_ -> did)));
  }

  private static CompletableFuture<Boolean> letsGo(
      Env env, Vault vault, String folder, Pulse pulse) {
    return vault
        .keys(folder, "")
        .thenCompose(
            keys -> {
              pulse.take(keys);
              if (!holdsTestDatabase(keys) || pulse.hasStopped()) {
                return completedFuture(!holdsTestDatabase(keys));
              } else if (pulse.newBeats() > BEATS_TO_WIND_DOWN) {
                throw Failure.failed("the replay's command was asked to end, and has not yet");
              }
              return Futures.sleep(env, POLL).thenCompose(_ -> letsGo(env, vault, folder, pulse));
            });
  }

  private static boolean holdsTestDatabase(List<String> keys) {
    return !keys.isEmpty() && !keys.contains(FREED + TEST_DATABASE);
  }

  /** Lets go of one thing early. If that fails, the thing is only held for longer. */
  public CompletableFuture<Done> free(String thing) {
    return vault.put(folder, FREED + thing, new byte[0]).exceptionally(_ -> Done.DONE);
  }

  /** A delete must work on full disks, where no replay can begin. It then only looks for rivals. */
  private CompletableFuture<Done> write(String key, byte[] blob) {
    return (unwritten ? Futures.done() : vault.put(folder, key, blob))
        .exceptionallyCompose(
            error -> {
              unwritten = !wants.shares() && Refusals.isDiskFailure(error);
              return unwritten ? Futures.done() : CompletableFuture.failedFuture(error);
            });
  }

  private CompletableFuture<Done> take() {
    keepBeating();
    return vault
        .folders(ROOT)
        .thenCompose(
            all ->
                Futures.all(all.stream().filter(it -> !it.equals(folder)).map(this::meet).toList()))
        .thenCompose(_ -> requireHeld());
  }

  /** One whose wants are not confirmed yet has still to look for rivals. */
  private CompletableFuture<Done> meet(String other) {
    return wantsOf(vault, other)
        .thenCompose(
            its -> {
              if (its.isEmpty()) {
                return Futures.done();
              }
              var rival = new Rival(other, its.get());
              CompletableFuture<Done> gone = Futures.repeat(rival::isInTheWay);
              return wants.run != null && wants.run.equals(rival.its.run) ? Futures.done() : gone;
            });
  }

  private void keepBeating() {
    env.schedule(
        BEAT,
        () -> {
          if (!over) {
            vault.put(folder, BEATS + beats++, new byte[0]).whenComplete((_, _) -> keepBeating());
          }
        });
  }

  /** One that stays behind only costs its next rival a wait. */
  private CompletableFuture<Done> release() {
    over = true;
    return vault
        .delete(folder)
        .exceptionally(_ -> Done.DONE)
        .applyToEither(Futures.sleep(env, TO_RELEASE), done -> done);
  }

  /** Another command's beats, as seen in one listing of its keys after another. */
  private static final class Pulse {
    private long firstCount = -1;
    private long lastCount;
    private int quietPolls;

    void take(List<String> keys) {
      long count = keys.stream().filter(key -> key.startsWith(BEATS)).count();
      firstCount = firstCount < 0 ? count : firstCount;
      quietPolls = count > lastCount ? 0 : quietPolls + 1;
      lastCount = Math.max(lastCount, count);
    }

    long newBeats() {
      return lastCount - firstCount;
    }

    boolean hasStopped() {
      return quietPolls > QUIET_POLLS;
    }
  }

  /** Another command's reservation, while it is watched. */
  private final class Rival {
    final Wants its;
    private final String path;
    private final Pulse pulse = new Pulse();

    Rival(String path, Wants its) {
      this.path = path;
      this.its = its;
    }

    CompletableFuture<Boolean> isInTheWay() {
      return vault.keys(path, "").thenCompose(this::judge);
    }

    private CompletableFuture<Boolean> judge(List<String> keys) {
      Optional<String> contested =
          wants.things.stream()
              .filter(thing -> its.things.contains(thing) && !keys.contains(FREED + thing))
              .filter(thing -> thing.equals(TEST_DATABASE) || !wants.shares() || !its.shares())
              .findFirst();
      if (over || keys.isEmpty() || contested.isEmpty()) {
        return completedFuture(false);
      }
      pulse.take(keys);
      // Of two that wait for each other, the one whose folder sorts first goes on.
      if (pulse.newBeats() >= BEATS_OF_THE_LIVING
          && (keys.contains(GRANTED) || path.compareTo(folder) < 0)) {
        throw Failure.refused(
            "%s is using %s; wait for it%s"
                .formatted(its.holder, contested.get(), its.run == null ? "" : HOW_TO_STOP));
      }
      return pulse.hasStopped()
          ? vault.delete(path).thenApply(_ -> false)
          : Futures.sleep(env, POLL).thenApply(_ -> true);
    }
  }
}
