package reprise.postgres.gateway.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Objects;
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

/** Whether a session is in the {@link CapturedDatabase}. */
final class Whereabouts {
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

  /** Takes an idle session one step towards a known place. */
  CompletableFuture<Done> ask(Env env, IdleQueries idleQueries, boolean hasUnnamedStatement) {
    Identity identity = database.identity();
    if (identity == null) {
      return Futures.done();
    }
    if (!identity.text().isDone()) {
      return Futures.back(env, identity.text()).thenApply(_ -> Done.DONE);
    }
    tries = identity.equals(askedFor) ? tries + 1 : 1;
    askedFor = identity;
    found = Place.UNASKED;
    answer = null;
    return idleQueries
        .askAnyServer(CapturedDatabase.IDENTITY, hasUnnamedStatement, this::hear)
        .whenComplete((_, _) -> found = judge(identity.text().resultNow()));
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
