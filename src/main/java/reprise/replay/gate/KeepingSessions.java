package reprise.replay.gate;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.ReplayedChanges;
import reprise.model.Failure;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;

/** Sessions whose commits' rows are kept, for a capture that has no row changes yet. */
final class KeepingSessions implements ReplayBackend.Sessions {
  private static final Logger LOG = LoggerFactory.getLogger(KeepingSessions.class);

  private final ReplayBackend.Sessions database;
  private final ReplayedChanges.Keeper keeper;

  KeepingSessions(ReplayBackend.Sessions database, ReplayedChanges.Keeper keeper) {
    this.database = database;
    this.keeper = keeper;
    database.keepChanges(keeper.writer);
  }

  @Override
  public ReplayBackend.Session open(long session) {
    return database.open(session);
  }

  @Override
  public void prefetch(Step.Work work) {
    database.prefetch(work);
  }

  @Override
  public List<String> outOfReach() {
    return database.outOfReach();
  }

  @Override
  public void close() {
    database.close();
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
