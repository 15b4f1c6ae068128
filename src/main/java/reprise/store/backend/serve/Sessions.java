package reprise.store.backend.serve;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Call;
import reprise.store.backend.record.Clock;
import reprise.store.backend.record.StoreRecording;
import reprise.store.backend.record.StoreRecordings;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.sql.SessionSettings;
import reprise.store.sql.SqlEngine;
import reprise.store.sql.table.Memory;

/** What the live sessions of one gateway share. They all belong to one event loop. */
public final class Sessions {
  final Storage storage;
  final SqlEngine engine;
  final Clock clock;
  final StoreRecordings recordings;
  private boolean probing;

  public Sessions(Storage storage, Memory memory, Clock clock, StoreRecordings recordings) {
    this(storage, new SqlEngine(storage, memory), clock, recordings);
  }

  Sessions(Storage storage, SqlEngine engine, Clock clock, StoreRecordings recordings) {
    this.storage = storage;
    this.engine = engine;
    this.clock = clock;
    this.recordings = recordings;
  }

  /** {@code id} is the session's ID in a capture, once that capture's seat has marked it. */
  public Session open(long id, SessionSettings settings) {
    return new Session(this, id, settings);
  }

  /** Takes a snapshot, and tells {@code placed} which recording it belongs to. */
  CompletableFuture<StoreSnapshot> snapshot(
      BiConsumer<@Nullable StoreRecording, StoreSnapshot> placed) {
    long asked = clock.micros();
    StoreRecordings.Calls unsettled = recordings.callSent();
    return storage
        .snapshot()
        .whenComplete(
            (taken, error) -> {
              if (error == null) {
                placed.accept(recordings.ofSnapshot(taken, asked), taken);
              }
              unsettled.settle();
            });
  }

  /** Keeps a request until a snapshot shows whether a capture has begun, and asks for one. */
  void recordOncePlaced(@Nullable Call call, Consumer<StoreRecording> record) {
    recordings.unplaced.add(clock, call, record);
    probe();
  }

  private void probe() {
    if (probing || recordings.unplaced.isEmpty()) {
      return;
    }
    probing = true;
    snapshot((_, _) -> {})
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
