package reprise.postgres.gateway.proxy;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.postgres.gateway.probe.Loss;
import reprise.postgres.gateway.proxy.Whereabouts.Place;
import reprise.postgres.gateway.record.Recording;
import reprise.runtime.Futures;

/**
 * Accounts for a session's requests behind its last answer that it was in another database, since
 * an idle one cannot be asked. To have moved them to the captured database, its pooler must have
 * opened a server process there meanwhile. If it may have, a login under the session's name tells.
 */
final class StrayWatch {
  static final Loss MOVED =
      Loss.unrecordable("a pooler may have moved a session to the captured database");
  private static final Loss UNTOLD =
      Loss.unrecordable(
          "a pooler may have moved a session to the captured database, and the URL's user could not"
              + " log in under that session's name to find out");

  /** It looks that soon, since the name may be pointed away again. */
  private static final Duration QUIET = Duration.ofSeconds(1);

  private final Worker worker;
  private final Whereabouts whereabouts;
  private final String name;
  private final Supplier<String> user;
  private boolean busy;
  private boolean timed;
  private boolean inBlock;

  /** Its latest transaction had its server process by then. */
  private long assignedNanos;

  /** Where its requests up to {@link #lookedAtNanos} went. */
  private @Nullable CompletableFuture<Place> found;

  private long lookedAtNanos;

  /** {@code user} gives the one that the pooler logged in as, or nothing. */
  StrayWatch(Worker worker, Whereabouts whereabouts, String name, Supplier<String> user) {
    this.worker = worker;
    this.whereabouts = whereabouts;
    this.name = name;
    this.user = user;
  }

  /** A request goes unrecorded in a capture. */
  void passing() {
    whereabouts.passing(worker.env.nanoTime());
    busy = true;
  }

  /** Takes a ReadyForQuery. The session is {@code idle} if it has nothing else under way. */
  void ready(char status, boolean idle) {
    if (busy && whereabouts.unvouchedSince().isPresent()) {
      noteAssignment();
      if (idle && !timed) {
        timed = true;
        worker.env.schedule(QUIET, this::lookIfQuiet);
      }
    }
    inBlock = status != 'I';
    busy &= !idle;
  }

  /** Inside a block, a session keeps its server process. */
  private void noteAssignment() {
    if (!inBlock) {
      assignedNanos = worker.env.nanoTime();
    }
  }

  /** Call it once the session, or the recording, has ended. What cannot be told is a gap. */
  CompletableFuture<Done> vouch(Recording recording) {
    OptionalLong since = whereabouts.unvouchedSince();
    if (since.isEmpty()) {
      return Futures.done();
    }
    if (busy) {
      noteAssignment();
    }
    // The pooler may have closed that process again, so the name is asked in any case.
    return look(recording)
        .thenCombine(
            worker.commons.database().placeOf(name, assignedNanos),
            (then, now) ->
                then == Place.CAPTURED || now == Place.CAPTURED
                    ? MOVED
                    : then == Place.UNTOLD ? UNTOLD : null)
        .thenApplyAsync(loss -> gap(loss, recording, since.getAsLong()), worker.env);
  }

  private void lookIfQuiet() {
    Recording recording = worker.recording();
    OptionalLong since = whereabouts.unvouchedSince();
    long left = assignedNanos + QUIET.toNanos() - worker.env.nanoTime();
    timed = false;
    if (recording == null || since.isEmpty() || busy) {
      return;
    }
    if (left > 0) {
      timed = true;
      worker.env.schedule(Duration.ofNanos(left), this::lookIfQuiet);
      return;
    }
    Futures.detach(
        worker.env,
        look(recording)
            .thenApplyAsync(
                place -> gap(place == Place.CAPTURED ? MOVED : null, recording, since.getAsLong()),
                worker.env));
  }

  private CompletableFuture<Place> look(Recording recording) {
    long until = assignedNanos;
    if (found == null || lookedAtNanos != until) {
      CapturedDatabase database = worker.commons.database();
      lookedAtNanos = until;
      found =
          database
              .mayHaveGained(
                  user.get(),
                  it -> recording.pooler.servesOthers(it, name),
                  whereabouts.askedNanos(),
                  until)
              .thenCompose(
                  may ->
                      may
                          ? database.placeOf(name, until)
                          : CompletableFuture.completedFuture(Place.ELSEWHERE));
    }
    return found;
  }

  private static Done gap(@Nullable Loss loss, Recording recording, long sinceNanos) {
    if (loss != null) {
      recording.prolong(loss, recording.clock.at(sinceNanos));
    }
    return Done.DONE;
  }
}
