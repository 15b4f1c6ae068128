package reprise.replay.gate;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.ReplayedChanges;
import reprise.model.Failure;
import reprise.replay.ReplayBackend;

/** Sessions whose commits' rows are kept, for a capture that has no row changes yet. */
final class KeepingSessions extends ForwardingSessions {
  private static final Logger LOG = LoggerFactory.getLogger(KeepingSessions.class);

  private final ReplayedChanges.Keeper keeper;

  KeepingSessions(ReplayBackend.Sessions database, ReplayedChanges.Keeper keeper) {
    super(database);
    this.keeper = keeper;
    database.keepChanges(keeper.writer);
  }

  @Override
  public void close() {
    super.close();
    keeper
        .seal()
        .whenComplete(
            (_, error) -> {
              if (error != null) {
                LOG.warn("the replay's row changes were not sealed: {}", Failure.describe(error));
              }
            });
  }
}
