package reprise.plan;

import java.util.concurrent.CompletableFuture;
import reprise.capture.Manifest;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.vault.Vault;

/** Coordinates the building of one plan. */
public final class Planning {
  /**
   * @param workers tasks at once over all planners, or 0 for as many as they have cores for
   * @param chunks 0 for about a million requests each
   */
  public record Options(int workers, int chunks, Plan.Granularity objects) {
    public static final Options DEFAULT = new Options(0, 0, Plan.Granularity.ROW);
  }

  private Planning() {}

  /** Builds the plan, and makes it the capture's current one. Refused unless it is complete. */
  public static CompletableFuture<Plan> build(
      Env env, Cluster cluster, Vault vault, Manifest capture, Options options, Progress progress) {
    throw new UnsupportedOperationException("not built yet");
  }
}
