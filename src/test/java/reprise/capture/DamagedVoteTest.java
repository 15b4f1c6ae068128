package reprise.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Failure;
import reprise.runtime.Env;
import reprise.runtime.Progress;
import reprise.sim.Simulation;
import reprise.vault.SimVault;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/** A stop dies in the middle of a write, and the copies of that write are then damaged. */
class DamagedVoteTest {
  private final SimVault vault = new SimVault(5);
  private final Simulation sim = vault.sim;
  private final FakeProduction production = new FakeProduction(vault);
  private String folder;
  private String lastKey;
  private byte[] lastBytes;

  @ParameterizedTest
  @ValueSource(strings = {"closing.vote/value/.*", "closing", "manifest.vote/value/.*", "manifest"})
  void aLaterStopFinishesIfOneRecorderHadIt(String keys) {
    stopUntilItWrites(keys);
    vault.putOnOne(0, folder, lastKey, lastBytes);
    vault.damage(0, lastBytes);
    vault.settle();
    vault.assertFails(Failure.Kind.REFUSED, "no good copy", command().vault().get(folder, lastKey));

    assertThat(sim.await(command().captures().list())).hasSize(1);
    Manifest capture = sim.await(command().stop("a"));
    assertThat(capture.state()).isEqualTo(Manifest.State.COMPLETE);
    assertThat(capture.requests()).isEqualTo(production.served.get(folder).size());
    assertThat(sim.await(command().stop("a"))).isEqualTo(capture);
    sim.await(command().start("b"));
    sim.await(command().delete("a"));
  }

  @Test
  void aCaptureThatHasLostEveryCopyOfAChosenVoteBlocksNothing() {
    stopUntilItWrites("closing");
    vault.settle();
    IntStream.range(0, 3).forEach(recorder -> vault.damage(recorder, lastBytes));
    vault.assertFails(Failure.Kind.REFUSED, "no good copy", command().stop("a"));
    sim.await(command().start("b"));
    sim.await(command().delete("a"));
    List<Manifest> left = sim.await(command().captures().list());
    assertThat(left).extracting(Manifest::name).containsExactly("b");
  }

  private void stopUntilItWrites(String keys) {
    folder = sim.await(command().start("a")).folder();
    sim.runFor(Duration.ofSeconds(1));
    Env env = sim.client("dying");
    Vault real = Vaults.connect(env, vault.cluster);
    Object dying =
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Vault.class},
            (_, method, arguments) -> {
              if (method.getName().equals("put") && arguments[1].toString().matches(keys)) {
                lastKey = (String) arguments[1];
                lastBytes = (byte[]) arguments[2];
                return new CompletableFuture<>();
              }
              return method.invoke(real, arguments);
            });
    new Captures(env, (Vault) dying).stop("a", production.source(env, real), Progress.NONE);
    sim.runUntil(() -> lastKey != null, Duration.ofMinutes(1));
  }

  private Command command() {
    return Command.on(vault, production);
  }
}
