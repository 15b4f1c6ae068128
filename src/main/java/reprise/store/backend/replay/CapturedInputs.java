package reprise.store.backend.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.runtime.Futures;
import reprise.store.backend.request.Context;
import reprise.store.sql.Inputs;

/**
 * Gives a replayed statement the inputs that it had in production. Only a regression makes it ask
 * for others, and those are constants, so that a repeated request does the same again.
 */
final class CapturedInputs implements Inputs {
  private Context context = Context.decode(Context.NO_BYTES);
  private int valuesUsed;

  void use(Context next) {
    context = next;
    valuesUsed = 0;
  }

  @Override
  public long nowMicros() {
    return Objects.requireNonNullElse(context.nowMicros(), 0L);
  }

  @Override
  public ZoneId zone() {
    return Objects.requireNonNullElse(context.zone(), ZoneOffset.UTC);
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count) {
    long[] values = context.sequenceValues();
    return completedFuture(valuesUsed < values.length ? values[valuesUsed++] : -(long) count);
  }

  @Override
  public CompletableFuture<Done> skipValues(String sequence, int count) {
    return Futures.done();
  }
}
