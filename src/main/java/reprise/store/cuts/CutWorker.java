package reprise.store.cuts;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.capture.Manifest;
import reprise.model.Done;
import reprise.replay.Cut;
import reprise.runtime.Progress;
import reprise.store.kv.RestoreTry;

/** Does the work on a test store that has to read all of a capture's rows. */
public interface CutWorker {
  /** See {@link reprise.replay.Slicer#cuts}. */
  CompletableFuture<List<Cut>> scan(Scan task, Progress progress);

  /** Ends any other load. It does not verify the result. */
  CompletableFuture<Done> load(Load task, Progress progress);

  record Scan(Manifest capture, List<Long> positions) {}

  /**
   * @param held the last commit of the cut that the store holds, or null to start from nothing
   * @param cut null for the base
   */
  record Load(Manifest capture, @Nullable Long held, @Nullable Cut cut, RestoreTry by) {
    /** It starts from nothing, since only a reset fences the tries before. */
    Load again() {
      return new Load(capture, null, cut, by.next());
    }
  }
}
