package reprise.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.concurrent.CompletableFuture;
import reprise.run.RunResult.Verdict;

/**
 * What whole, ordered runs on a capture's unchanged base have shown. A flaw of the capture or the
 * restore that made no difference in such a run cannot be why a later run differs.
 */
public record Baselines(Runs runs, String captureFolder) {
  /** The note of a run in which only undecidable requests, and the tables they taint, differed. */
  public static final String CLEAN = "clean";

  /** How a verdict's reason asks for such a run. */
  public static final String ADVICE =
      "A mismatch-free replay without --no-restore would settle that";

  public CompletableFuture<Boolean> anyClean() {
    return runs.any(
        captureFolder,
        info ->
            runs.result(info.run())
                .thenCombine(
                    shows(info, CLEAN),
                    // A run of an earlier release has no such note.
                    (result, clean) ->
                        clean
                            || result
                                .filter(it -> it.verdict() == Verdict.CONSISTENT)
                                .isPresent()));
  }

  public CompletableFuture<Boolean> anyWith(String note) {
    return runs.any(captureFolder, info -> shows(info, note));
  }

  private CompletableFuture<Boolean> shows(RunInfo info, String note) {
    return runs.result(info.run())
        .thenCompose(
            result ->
                !info.unordered() && result.filter(Baselines::isWhole).isPresent()
                    ? runs.hasNote(info.run(), note)
                    : completedFuture(false));
  }

  private static boolean isWhole(RunResult result) {
    return result.finished() && result.counts().requests() == result.captured();
  }
}
