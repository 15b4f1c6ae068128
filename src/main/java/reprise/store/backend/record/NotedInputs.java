package reprise.store.backend.record;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.store.backend.request.Context;
import reprise.store.backend.request.Outcomes;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.sql.Inputs;
import reprise.store.sql.SessionSettings;

/**
 * A live statement's inputs. It notes those that were asked for, so that only they are captured.
 */
public final class NotedInputs implements Inputs {
  private final Storage storage;
  private final Supplier<@Nullable StoreSnapshot> snapshot;
  private final long nowMicros;
  private final SessionSettings settings;
  private final LongArrayList values = new LongArrayList();
  private boolean nowAsked;
  private boolean zoneAsked;

  public NotedInputs(
      Storage storage,
      Supplier<@Nullable StoreSnapshot> snapshot,
      long nowMicros,
      SessionSettings settings) {
    this.snapshot = snapshot;
    this.storage = storage;
    this.nowMicros = nowMicros;
    this.settings = settings;
  }

  @Override
  public long nowMicros() {
    nowAsked = true;
    return nowMicros;
  }

  @Override
  public ZoneId zone() {
    zoneAsked = true;
    return settings.zone();
  }

  @Override
  public CompletableFuture<Long> nextValues(String sequence, int count) {
    return draw(sequence, count)
        .thenApply(
            first -> {
              values.add((long) first);
              return first;
            });
  }

  @Override
  public CompletableFuture<Done> skipValues(String sequence, int count) {
    return draw(sequence, count).thenApply(_ -> Done.DONE);
  }

  private CompletableFuture<Long> draw(String sequence, int count) {
    if (count == 0) {
      return CompletableFuture.completedFuture(0L);
    }
    return settings.readOnly()
        ? CompletableFuture.failedFuture(Outcomes.readOnly("nextval()"))
        : storage.nextValues(sequence, count, Objects.requireNonNull(snapshot.get()).timestamp());
  }

  /** The context of the request that has just ended. A COPY has one for each piece. */
  public byte[] takeContext(int witness, Context.Payload payload, byte[] data) {
    ZoneId zone = settings.zone();
    var context =
        new Context(
            nowAsked ? nowMicros : null,
            zoneAsked && !zone.normalized().equals(ZoneOffset.UTC) ? zone : null,
            values.isEmpty() ? Context.NO_VALUES : values.toLongArray(),
            witness,
            payload,
            data);
    values.clear();
    return context.encode();
  }
}
