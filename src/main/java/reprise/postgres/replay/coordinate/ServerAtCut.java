package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Manifest;
import reprise.capture.Uncertainty;
import reprise.model.Done;
import reprise.replay.Cut;
import reprise.replay.NextAttempt;
import reprise.replay.TestDatabase;
import reprise.runtime.Progress;

/** The test server, with a cut in the place of the base. The slice is compared at {@code end}. */
record ServerAtCut(TestServer server, ServerSlicer slicer, Cut start, long end)
    implements TestDatabase {

  @Override
  public CompletableFuture<Done> restoreIf(
      Supplier<CompletableFuture<Done>> stillWanted, Manifest capture, Progress progress) {
    return slicer.restore(stillWanted, capture, start, end, progress);
  }

  @Override
  public CompletableFuture<Done> checkReady(Manifest capture) {
    return slicer.checkReady(capture);
  }

  @Override
  public CompletableFuture<String> beginAttempt(Manifest capture, NextAttempt next) {
    return slicer.beginAttempt(capture, next, start);
  }

  @Override
  public CompletableFuture<Boolean> answers() {
    return server.answers();
  }

  @Override
  public boolean canRepeat() {
    return server.canRepeat();
  }

  @Override
  public CompletableFuture<Long> forgetBelow(String attempt, long position) {
    return server.forgetBelow(attempt, position);
  }

  @Override
  public CompletableFuture<List<Uncertainty>> doubtsSoFar(Manifest capture, String attempt) {
    return server.doubtsSoFar(capture, attempt);
  }

  @Override
  public CompletableFuture<FinalState> finish(Manifest capture, String run, String attempt) {
    return server.finish(capture, run, attempt);
  }
}
