package reprise.vault;

import reprise.runtime.Cluster;
import reprise.runtime.Env;

/** Connects to the recorders. */
public final class Vaults {
  private Vaults() {}

  public static Vault connect(Env env, Cluster cluster) {
    throw new UnsupportedOperationException("not built yet");
  }
}
