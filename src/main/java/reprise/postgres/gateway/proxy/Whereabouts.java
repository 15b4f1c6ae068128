package reprise.postgres.gateway.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.probe.IdleQueries;
import reprise.postgres.gateway.proxy.CapturedDatabase.Identity;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Whether a session is in the {@link CapturedDatabase}. A pooler's reload can move it there between
 * two transactions, so it is asked again ahead of later ones, and of its end.
 */
final class Whereabouts {
  private static final Duration ANSWER_HOLDS = Duration.ofMillis(10);

  /** A cancel or a timeout may fail the question. */
  private static final int MAX_TRIES = 3;

  enum Place {
    CAPTURED,
    ELSEWHERE,
    UNASKED,
    /** The server did not say. */
    UNTOLD
  }

  private final CapturedDatabase database;
  private final boolean named;
  private @Nullable Identity askedFor;
  private Place found = Place.UNASKED;
  private @Nullable String answer;
  private int tries;
  private long askedNanos;
  private long answeredNanos;

  /** Whether the request that waits has had its question, however slow the gateway is. */
  private boolean askedAhead;

  /** When the first request went that no later answer vouches for. */
  private OptionalLong passed = OptionalLong.empty();

  /** {@code named} is true if the client asked for the URL's database by that name. */
  Whereabouts(CapturedDatabase database, boolean named) {
    this.database = database;
    this.named = named;
  }

  boolean isNamed() {
    return named;
  }

  Place place() {
    if (named) {
      return Place.CAPTURED;
    }
    Identity identity = database.identity();
    return identity == null ? Place.ELSEWHERE : identity.equals(askedFor) ? found : Place.UNASKED;
  }

  /** A request goes unrecorded in a capture. */
  void passing(long nanos) {
    askedAhead = false;
    if (passed.isEmpty() && mayMove()) {
      passed = OptionalLong.of(nanos);
    }
  }

  /**
   * Whether an idle session is asked again, ahead of a message of that type. Never ask one that has
   * sent none: a busy pooler would queue the question, and might end the session for that wait.
   */
  boolean asksAgain(long nanos, char next) {
    if (next == 'X') {
      return passed.isPresent();
    }
    boolean due = !askedAhead && mayMove() && nanos - answeredNanos >= ANSWER_HOLDS.toNanos();
    askedAhead |= due;
    return due;
  }

  /** After an answer: since when requests may have reached the captured database unrecorded. */
  OptionalLong strayedSince() {
    if (found == Place.UNASKED) {
      return OptionalLong.empty();
    }
    OptionalLong since = found == Place.ELSEWHERE ? OptionalLong.empty() : passed;
    passed = OptionalLong.empty();
    return since;
  }

  OptionalLong unvouchedSince() {
    return passed.isPresent() && Objects.equals(askedFor, database.identity())
        ? passed
        : OptionalLong.empty();
  }

  /** A reload that its latest answer did not show came after this. */
  long askedNanos() {
    return askedNanos;
  }

  private boolean mayMove() {
    return place() == Place.ELSEWHERE
        && database.identity() != null
        && answer != null
        && !answer.isEmpty();
  }

  /** Takes an idle session one step towards a known place. */
  CompletableFuture<Done> ask(Env env, IdleQueries idleQueries, boolean hasUnnamedStatement) {
    Identity identity = database.identity();
    if (identity == null || !identity.equals(askedFor)) {
      passed = OptionalLong.empty();
    }
    if (identity == null) {
      return Futures.done();
    }
    if (!identity.text().isDone()) {
      return Futures.back(env, identity.text()).thenApply(_ -> Done.DONE);
    }
    tries = identity.equals(askedFor) && found == Place.UNASKED ? tries + 1 : 1;
    askedFor = identity;
    found = Place.UNASKED;
    answer = null;
    long sent = env.nanoTime();
    return idleQueries
        .askAnyServer(CapturedDatabase.IDENTITY, hasUnnamedStatement, this::hear)
        .whenComplete(
            (_, _) -> {
              found = judge(identity.text().resultNow());
              askedNanos = found == Place.ELSEWHERE ? sent : askedNanos;
              answeredNanos = env.nanoTime();
            });
  }

  private void hear(Frame reply) {
    if (reply.type() == 'D') {
      answer =
          new String(
              Objects.requireNonNullElse(Fields.values(reply.body()).getFirst(), new byte[0]),
              US_ASCII);
    } else if (reply.type() == 'E'
        && !((Backend.Report) Backend.parse(reply)).fields().containsKey('R')) {
      // PostgreSQL names the routine of every error, so this is the pooler's own console.
      answer = "";
    }
  }

  private Place judge(String identity) {
    if (answer == null) {
      return tries < MAX_TRIES ? Place.UNASKED : Place.UNTOLD;
    }
    if (answer.isEmpty()) {
      return Place.ELSEWHERE;
    }
    return identity.isEmpty()
        ? Place.UNTOLD
        : identity.equals(answer) ? Place.CAPTURED : Place.ELSEWHERE;
  }
}
