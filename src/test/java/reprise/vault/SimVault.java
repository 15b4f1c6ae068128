package reprise.vault;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.runtime.Cluster;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.NodeStatus;
import reprise.runtime.Shape;
import reprise.sim.Machine;
import reprise.sim.SimCluster;
import reprise.sim.SimDisk;
import reprise.sim.Simulation;
import reprise.vault.Protocol.Holding;

/** Three real recorders in the simulator. */
public final class SimVault {
  public final Simulation sim;
  public final Cluster cluster;
  public final List<Machine> recorders;
  private final List<Remote> direct;

  /** Runs until the recorders have caught up. */
  public SimVault(long seed) {
    sim = new Simulation(seed);
    var nodes = new SimCluster(sim, Shape.DEFAULT);
    cluster = nodes.cluster();
    recorders = nodes.boot(Node.Role.RECORDER);
    direct = Remote.all(sim.client("inspector"), cluster);
    settle();
  }

  /** A few seeds in CI. {@code -Dseeds=N -DfirstSeed=M} runs others. */
  public static LongStream seeds(int inCi) {
    long first = Long.getLong("firstSeed", 1);
    return LongStream.range(first, first + Long.getLong("seeds", inCi));
  }

  public Vault client(String host) {
    return Vaults.connect(sim.client(host), cluster);
  }

  public Machine recorder(int index) {
    return recorders.get(index);
  }

  public static boolean isCurrent(Machine recorder) {
    return recorder.isReady() && recorder.metric("recorder_current") == 1;
  }

  /** What {@code status} says of a recorder. */
  public String detail(int recorder) {
    return sim.await(direct.get(recorder).call(NodeStatus.DETAIL, Done.DONE));
  }

  /** Ends every fault, and runs until the recorders have had time to copy from each other. */
  public void settle() {
    sim.healAll();
    sim.runUntil(() -> recorders.stream().allMatch(SimVault::isCurrent), Duration.ofMinutes(1));
    sim.runFor(Duration.ofSeconds(2));
  }

  /** Whether this one recorder has a good copy. */
  public boolean holds(int recorder, String folder, String key) {
    var name = new Protocol.Name(folder, key);
    return sim.await(
                Futures.retry(
                    sim.machine("inspector").env(),
                    Duration.ofSeconds(30),
                    () -> direct.get(recorder).call(Protocol.GET, Protocol.Get.whole(name))))
            .holding()
        == Holding.GOOD;
  }

  /** As if a writer had died when one recorder had its blob. */
  public void putOnOne(int recorder, String folder, String key, byte[] bytes) {
    var put = new Protocol.Put(folder, true, List.of(new Protocol.Blob(key, bytes)));
    sim.await(direct.get(recorder).call(Protocol.PUT, put));
  }

  /** Flips a byte in the middle of a recorder's newest copy of these bytes. */
  public void damage(int recorder, byte[] blob) {
    SimDisk disk = recorder(recorder).disk();
    for (String file : disk.files().reversed()) {
      byte[] contents = disk.contents(file);
      for (int at = contents.length - blob.length; at >= 0 && file.endsWith(Segment.DATA); at--) {
        if (Arrays.equals(contents, at, at + blob.length, blob, 0, blob.length)) {
          disk.flipByte(file, at + blob.length / 2);
          return;
        }
      }
    }
    throw new AssertionError("no such copy");
  }

  public void assertFails(Failure.Kind kind, String words, CompletableFuture<?> call) {
    assertThatThrownBy(() -> sim.await(call))
        .hasMessageContaining(words)
        .matches(error -> Failure.is(kind, error), kind.name());
  }

  public long bytesOnDisk(int recorder) {
    SimDisk disk = recorder(recorder).disk();
    return disk.files().stream().mapToLong(file -> disk.contents(file).length).sum();
  }
}
