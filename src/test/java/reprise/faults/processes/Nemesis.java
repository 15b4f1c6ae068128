package reprise.faults.processes;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import reprise.harness.LocalCluster;
import reprise.harness.Running;

/**
 * Random, overlapping faults until it is closed or its time is up, after which work must finish.
 * The seed fixes each thread's draws, and the machine their interleaving. Its one restraint is the
 * product's stated limit: of the recorders, and of a side's voters, only one at a time is without
 * its data.
 */
final class Nemesis implements AutoCloseable {
  /** A victim that stands for the driver's current command. */
  static final String COMMAND = "command";

  private static final int THREADS = 3;

  enum Fault {
    KILL,
    PAUSE,
    EMPTY_DISK,
    OLD_DISK
  }

  private final Rig rig;
  private final Map<String, List<Fault>> faultsOfGroup;
  private final Set<String> taken = ConcurrentHashMap.newKeySet();
  private final AtomicInteger disksLost = new AtomicInteger();
  private final AtomicInteger disksMended = new AtomicInteger();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final List<CompletableFuture<?>> threads = new ArrayList<>();

  /** A group is the start of its nodes' names, or {@link #COMMAND}. */
  Nemesis(Rig rig, SplittableRandom random, Duration time, Map<String, List<Fault>> faultsOfGroup) {
    CompletableFuture.delayedExecutor(time.toMillis(), TimeUnit.MILLISECONDS)
        .execute(closing::countDown);
    this.rig = rig;
    this.faultsOfGroup = new TreeMap<>(faultsOfGroup);
    for (int i = 0; i < THREADS; i++) {
      SplittableRandom own = random.split();
      threads.add(CompletableFuture.runAsync(() -> run(own), Thread::startVirtualThread));
    }
  }

  /** Ends every fault. */
  @Override
  public void close() {
    closing.countDown();
    threads.forEach(CompletableFuture::join);
    rig.heal();
  }

  int disksLost() {
    return disksLost.get();
  }

  int disksMended() {
    return disksMended.get();
  }

  static <T> T pick(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private void run(RandomGenerator random) {
    while (waitFor(Duration.ofMillis(random.nextInt(200, 4000)))) {
      String group = pick(random, List.copyOf(faultsOfGroup.keySet()));
      Fault fault = pick(random, faultsOfGroup.get(group));
      String victim = group.equals(COMMAND) ? COMMAND : pick(random, rig.nodes(group));
      // From 50 ms to 13 s, with as many in each octave, to land on both sides of every timeout.
      Duration length = Duration.ofMillis((long) (50 * Math.pow(2, random.nextDouble(8))));
      boolean losesData = fault == Fault.EMPTY_DISK || fault == Fault.OLD_DISK;
      Runnable strike = () -> holding(victim, () -> strike(victim, fault, length));
      if (losesData) {
        holding(group, strike);
      } else {
        strike.run();
      }
    }
  }

  /** Skips the work if another thread has the name. */
  private void holding(String name, Runnable work) {
    if (taken.add(name)) {
      work.run();
      taken.remove(name);
    }
  }

  private void strike(String victim, Fault fault, Duration length) {
    rig.note("%s: %s for %d ms".formatted(victim, fault, length.toMillis()));
    LocalCluster cluster = rig.cluster;
    if (victim.equals(COMMAND)) {
      Running command = rig.driver.commands.latest();
      if (command == null) {
        return;
      }
      if (fault == Fault.PAUSE) {
        command.pauseFor(length);
      } else {
        command.close();
      }

      return;
    }
    switch (fault) {
      case PAUSE -> cluster.pause(victim);
      case KILL -> cluster.kill(victim);
      case EMPTY_DISK -> {
        disksLost.incrementAndGet();
        cluster.wipe(victim);
      }
      case OLD_DISK -> {
        cluster.backUp(victim);
        waitFor(length);
        disksLost.incrementAndGet();
        cluster.revertDisk(victim);
      }
    }
    switch (fault) {
      case PAUSE -> {
        waitFor(length);
        cluster.resume(victim);
      }
      case KILL -> {
        waitFor(length);
        cluster.launch(victim);
      }
      case EMPTY_DISK, OLD_DISK -> {
        rig.bringBack(victim);
        disksMended.incrementAndGet();
      }
    }
  }

  /** Returns false, early, once it is closing. */
  private boolean waitFor(Duration time) {
    try {
      return !closing.await(time.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException error) {
      throw new IllegalStateException(error);
    }
  }
}
