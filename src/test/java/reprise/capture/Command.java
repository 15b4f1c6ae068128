package reprise.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.OrderKey;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.vault.SimVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** One run of the command line, on a machine of its own. */
record Command(Machine machine, Vault vault, Captures captures, CaptureSource source) {
  static Command on(SimVault recorders, FakeProduction production) {
    String host = "command-" + recorders.sim.machines().size();
    Env env = recorders.sim.client(host);
    Vault vault = Vaults.connect(env, recorders.cluster);
    return new Command(
        recorders.sim.machine(host),
        vault,
        new Captures(env, vault),
        production.source(env, vault));
  }

  CompletableFuture<Manifest> start(String name) {
    return captures.start(name, source);
  }

  CompletableFuture<Manifest> stop(String name) {
    return captures.stop(name, source, Progress.NONE);
  }

  CompletableFuture<Boolean> abort(String name) {
    return captures.abort(name, source);
  }

  CompletableFuture<Done> delete(String name) {
    return captures.delete(name, source);
  }

  /** Checks the IDs on the way. */
  CompletableFuture<List<OrderKey>> keys(Manifest capture) {
    var keys = new ArrayList<OrderKey>();
    return captures
        .read(
            capture,
            (firstId, batch) -> {
              assertThat(firstId).isEqualTo(keys.size() + 1);
              batch.forEach(request -> keys.add(request.key()));
              return Futures.done();
            })
        .thenApply(_ -> keys);
  }
}
