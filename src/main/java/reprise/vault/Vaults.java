package reprise.vault;

import reprise.runtime.Cluster;
import reprise.runtime.Env;

/** Connects to the recorders. */
public final class Vaults {
  private Vaults() {}

  /** A client for one loop. It opens its connections when it first needs them. */
  public static Vault connect(Env env, Cluster cluster) {
    return new RawStretches(new RecorderVault(env, cluster));
  }
}
