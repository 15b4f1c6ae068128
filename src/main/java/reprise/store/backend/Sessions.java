package reprise.store.backend;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.store.kv.Snapshot;
import reprise.store.kv.Storage;
import reprise.store.sql.Settings;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.table.Memory;

/** What the live sessions of one gateway share. They all belong to one event loop. */
public final class Sessions {
  final Storage storage;
  final SqlEngine engine;
  final Clock clock;
  final Recordings recordings;
  private boolean probing;

  public Sessions(Storage storage, Memory memory, Clock clock, Recordings recordings) {
    this(storage, new SqlEngine(storage, memory), clock, recordings);
  }

  Sessions(Storage storage, SqlEngine engine, Clock clock, Recordings recordings) {
    this.storage = storage;
    this.engine = engine;
    this.clock = clock;
    this.recordings = recordings;
  }

  /** {@code id} is the session's ID in a capture, once that capture's seat has marked it. */
  public Session open(long id, Settings settings) {
    return new Session(this, id, settings);
  }

  /** Takes a snapshot, and tells {@code placed} which recording it belongs to. */
  CompletableFuture<Snapshot> snapshot(Consumer<@Nullable Recording> placed) {
    long asked = clock.micros();
    Recordings.Calls unsettled = recordings.callSent();
    return storage
        .snapshot()
        .whenComplete(
            (taken, error) -> {
              if (error == null) {
                placed.accept(recordings.ofSnapshot(taken, asked));
              }
              unsettled.settle();
            });
  }

  /** Keeps a request until a snapshot shows whether a capture has begun, and asks for one. */
  void recordOncePlaced(@Nullable Call call, Consumer<Recording> record) {
    recordings.unplaced.add(clock, call, record);
    probe();
  }

  private void probe() {
    if (probing || recordings.unplaced.isEmpty()) {
      return;
    }
    probing = true;
    snapshot(_ -> {})
        .whenComplete(
            (taken, error) -> {
              probing = false;
              if (error == null) {
                storage.release(taken);
                probe();
              }
            });
  }
}
