package reprise.replay.gate;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import reprise.capture.ChangeWriter;
import reprise.model.Failure;
import reprise.plan.format.Step;
import reprise.replay.ReplayBackend;

/** Passes every call on, so that a wrapper cannot forget one. */
abstract class ForwardingSessions implements ReplayBackend.Sessions {
  private final ReplayBackend.Sessions database;

  ForwardingSessions(ReplayBackend.Sessions database) {
    this.database = database;
  }

  @Override
  public ReplayBackend.Session open(long session) {
    return database.open(session);
  }

  @Override
  public void follow(LongSupplier frontier) {
    database.follow(frontier);
  }

  @Override
  public boolean startsAtCut() {
    return database.startsAtCut();
  }

  @Override
  public Optional<Failure> loss() {
    return database.loss();
  }

  @Override
  public boolean isLogin(Step.Work work) {
    return database.isLogin(work);
  }

  @Override
  public boolean isLogout(Step.Work work) {
    return database.isLogout(work);
  }

  @Override
  public void warmUp() {
    database.warmUp();
  }

  @Override
  public void prefetch(Step.Work work) {
    database.prefetch(work);
  }

  @Override
  public void hurryCommits() {
    database.hurryCommits();
  }

  @Override
  public void keepChanges(ChangeWriter writer) {
    database.keepChanges(writer);
  }

  @Override
  public List<String> outOfReach() {
    return database.outOfReach();
  }

  @Override
  public void close() {
    database.close();
  }
}
