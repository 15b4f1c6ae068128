package reprise.vault;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.sim.Machine;
import reprise.sim.Simulation;

/** Clients write, read, list, delete and race while recorders fail, and check every answer. */
class VaultFaultTest {
  private static final Duration LOAD = Duration.ofSeconds(40);
  private static final Duration FOREVER = Duration.ofDays(1);

  private final List<Protocol.Name> confirmed = new ArrayList<>();
  private final Set<String> doomed = new TreeSet<>();
  private final Set<String> deleted = new TreeSet<>();
  private final Map<Integer, Byte> agreed = new TreeMap<>();
  private SimVault vault;
  private RandomGenerator random;
  private int writes;
  private boolean stopped;

  static LongStream seeds() {
    return SimVault.seeds(60);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void confirmedDataOutlivesEveryFault(long seed) {
    vault = new SimVault(seed);
    Simulation sim = vault.sim;
    random = sim.random();
    for (int number = 0; number < 3; number++) {
      Env env = sim.client("client-" + number);
      Vault client = Vaults.connect(env, vault.cluster);
      for (int worker = 0; worker < 3; worker++) {
        Futures.detach(env, Futures.repeat(() -> step(env, client)));
      }
    }
    var faults = new RecorderFaults(vault, false);
    sim.runFor(LOAD);
    faults.stop();
    stopped = true;
    if (random.nextBoolean()) {
      vault.recorders.forEach(Machine::losePower);
      faults.victim.disk().wipe();
    }
    vault.settle();
    sim.runFor(Duration.ofSeconds(30));

    Vault reader = vault.client("reader");
    assertThat(sim.await(reader.folders(""))).noneMatch(deleted::contains);
    for (int recorder = 0; recorder < 3; recorder++) {
      assertThat(vault.recorder(recorder).disk().files())
          .noneMatch(file -> file.startsWith("blobs/") && deleted.contains(file.split("/", -1)[1]));
    }
    for (Protocol.Name name : confirmed) {
      if (!doomed.contains(name.folder())) {
        assertThat(sim.await(reader.verify(name.folder(), List.of(name.key()))).getFirst().good())
            .as("%s: copies of %s", sim, name)
            .isEqualTo(3);
        assertThat(sim.await(reader.get(name.folder(), name.key()))).hasValue(bytesOf(name));
      }
    }
  }

  private CompletableFuture<Boolean> step(Env env, Vault client) {
    int draw = confirmed.isEmpty() ? 0 : random.nextInt(200);
    CompletableFuture<?> work =
        draw < 90
            ? write(client)
            : draw < 160
                ? read(client)
                : draw < 185 ? list(client) : draw < 199 ? race(env, client) : delete(env, client);
    return work.handle(
            (_, error) -> {
              if (error != null && !Failure.is(Failure.Kind.UNREACHABLE, error)) {
                throw new AssertionError(error);
              }
              return Done.DONE;
            })
        .thenCompose(_ -> Futures.sleep(env, Duration.ofMillis(random.nextInt(300))))
        .thenApply(_ -> !stopped);
  }

  private CompletableFuture<?> write(Vault client) {
    var name = new Protocol.Name("f" + (++writes / 50 + random.nextInt(3)), "k" + writes);
    return client
        .put(name.folder(), name.key(), bytesOf(name))
        .thenApply(_ -> confirmed.add(name))
        .exceptionallyCompose(
            error ->
                doomed.contains(name.folder()) && Failure.is(Failure.Kind.REFUSED, error)
                    ? completedFuture(false)
                    : failedFuture(error));
  }

  private CompletableFuture<?> read(Vault client) {
    Protocol.Name name = recent();
    return client
        .get(name.folder(), name.key())
        .thenAccept(
            found -> {
              if (found.isPresent() || !doomed.contains(name.folder())) {
                assertThat(found).as("%s", name).hasValue(bytesOf(name));
              }
            });
  }

  private CompletableFuture<?> list(Vault client) {
    String folder = recent().folder();
    boolean gone = deleted.contains(folder);
    List<String> expected =
        confirmed.stream()
            .filter(name -> name.folder().equals(folder))
            .map(Protocol.Name::key)
            .toList();
    return client
        .keys(folder, "k")
        .thenAccept(
            keys -> {
              if (gone) {
                assertThat(keys).isEmpty();
              } else if (!doomed.contains(folder)) {
                assertThat(keys).containsAll(expected).isSorted();
              }
            });
  }

  /** All proposals in the same five seconds are for one key. */
  private CompletableFuture<?> race(Env env, Vault client) {
    int question = (int) vault.sim.elapsed().toSeconds() / 5;
    byte[] proposal = {(byte) random.nextInt()};
    return Agreement.decide(env, client, "votes", "q" + question, proposal)
        .thenAccept(
            chosen ->
                assertThat(agreed.computeIfAbsent(question, _ -> chosen[0])).isEqualTo(chosen[0]));
  }

  private CompletableFuture<?> delete(Env env, Vault client) {
    String folder = recent().folder();
    doomed.add(folder);
    return Futures.retry(env, FOREVER, () -> client.delete(folder))
        .thenRun(() -> deleted.add(folder));
  }

  private Protocol.Name recent() {
    int back =
        random.nextInt(random.nextBoolean() ? Math.min(5, confirmed.size()) : confirmed.size());
    return confirmed.get(confirmed.size() - 1 - back);
  }

  private static byte[] bytesOf(Protocol.Name name) {
    var random = new SplittableRandom(Hashes.of(name.key()));
    byte[] bytes = new byte[random.nextInt(3000)];
    random.nextBytes(bytes);
    return bytes;
  }
}
