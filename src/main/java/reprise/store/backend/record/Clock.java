package reprise.store.backend.record;

import java.time.Instant;
import java.util.function.LongSupplier;
import reprise.runtime.Env;

/**
 * Time as sessions see it, so that {@code generate} can run them in virtual time.
 *
 * @param steady microseconds that never go back, from any origin
 * @param wall microseconds since 1970
 */
public record Clock(LongSupplier steady, LongSupplier wall) {
  public static Clock of(Env env) {
    return new Clock(() -> env.nanoTime() / 1000, env::wallMicros);
  }

  public long micros() {
    return steady.getAsLong();
  }

  public long wallMicros() {
    return wall.getAsLong();
  }

  Instant instant() {
    return Instant.ofEpochMilli(wallMicros() / 1000);
  }
}
