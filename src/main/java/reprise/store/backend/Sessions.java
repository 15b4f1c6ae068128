package reprise.store.backend;

import reprise.store.kv.Storage;
import reprise.store.sql.Settings;
import reprise.store.sql.SqlEngine;

/** What the live sessions of one gateway share. They all belong to one event loop. */
public final class Sessions {
  final Storage storage;
  final SqlEngine engine;
  final Clock clock;
  final Recordings recordings;

  public Sessions(Storage storage, Clock clock, Recordings recordings) {
    this.storage = storage;
    this.engine = new SqlEngine(storage);
    this.clock = clock;
    this.recordings = recordings;
  }

  /** {@code id} is the session's ID in any capture. */
  public Session open(long id, Settings settings) {
    return new Session(this, id, settings);
  }
}
