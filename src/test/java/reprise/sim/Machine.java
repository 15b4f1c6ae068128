package reprise.sim;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** A host that runs one process and keeps its disk across restarts. Any fault is valid any time. */
public final class Machine {
  private final Simulation sim;
  private final String host;
  private final Function<Env, CompletableFuture<?>> boot;
  private final SimDisk disk;
  SimProcess process;
  boolean powered = true;
  long clockOffsetMicros;
  long heapBytes = 8L << 30;
  long mostCacheBytes = Long.MAX_VALUE;
  int cores = 6;
  private Duration stolen = Duration.ZERO;
  int preemptedOneIn;
  private boolean ready;

  Machine(Simulation sim, String host, Function<Env, CompletableFuture<?>> boot) {
    this.sim = sim;
    this.host = host;
    this.boot = boot;
    disk = new SimDisk(sim);
  }

  public String host() {
    return host;
  }

  public SimDisk disk() {
    return disk;
  }

  /** The first loop of the latest process. Once that has died, nothing given to it runs. */
  public Env env() {
    return process.loops.getFirst();
  }

  /** False after a kill, a power loss or a {@link reprise.runtime.Halt}. */
  public boolean isUp() {
    return process != null && process.alive;
  }

  /** True once this start's boot has completed. */
  public boolean isReady() {
    return isUp() && ready;
  }

  public boolean isPaused() {
    return isUp() && process.paused;
  }

  /** The value of a counter or gauge of the latest process. */
  public long metric(String name) {
    return process.metric(name);
  }

  /** Starts a process, unless one is up. It boots once the simulation runs. */
  public void start() {
    if (isUp()) {
      return;
    }
    powered = true;
    ready = false;
    process = new SimProcess(sim, this);
    Env started = env();
    started.execute(() -> Futures.detach(started, boot.apply(started).thenRun(() -> ready = true)));
    sim.network().retryStalled();
  }

  /** Like kill -9: connections close, and unsynced writes stay in the page cache. */
  public void kill() {
    if (isUp()) {
      process.end(false);
      disk.processEnded();
    }
  }

  /** Connections vanish silently, and unsynced writes are kept, dropped or torn. */
  public void losePower() {
    powered = false;
    if (isUp()) {
      process.end(true);
      disk.processEnded();
    }
    disk.losePower();
  }

  public void restart() {
    kill();
    start();
  }

  public void pause() {
    process.paused = true;
  }

  /** Holds one of its loops until it is resumed, while the others go on. */
  public void stallOneLoop() {
    process.loops.get(sim.random.nextInt(process.loops.size())).stalled = true;
  }

  public void resume() {
    process.resume();
  }

  /** Resumes it as a machine that slept for that long, whose monotonic clock stood still. */
  public void wakeAfter(Duration sleep) {
    process.nanoOrigin -= sleep.toNanos();
    resume();
  }

  public void killFor(Duration time) {
    kill();
    sim.after(time, this::start);
  }

  public void losePowerFor(Duration time) {
    losePower();
    sim.after(time, this::start);
  }

  public void pauseFor(Duration time) {
    pause();
    sim.after(time, this::resume);
  }

  /** Ends every fault of this machine, but gives no lost data back. */
  public void mend() {
    sim.network().heal(this);
    disk.setFull(false);
    disk.setDelay(Duration.ZERO);
    resume();
    start();
  }

  /** Sets the heap that its processes size themselves by, from the next boot on. */
  public void setHeap(long bytes) {
    heapBytes = bytes;
  }

  /**
   * Each of its loops loses its core for some milliseconds after one task in so many, or with 0
   * never.
   */
  public void setCores(int count, int preemptedOneIn) {
    cores = count;
    this.preemptedOneIn = preemptedOneIn;
  }

  /** For that many seconds it says that half of its processor time goes to other work. */
  public void crowdFor(int seconds) {
    for (int tenth = 1; tenth <= 10 * seconds; tenth++) {
      sim.after(Duration.ofMillis(100L * tenth), () -> stolen = stolen.plusMillis(50));
    }
  }

  Duration stolenTime() {
    return stolen;
  }

  /** Makes its caches of rows smaller than its heap would. */
  public void limitCache(long bytes) {
    mostCacheBytes = bytes;
  }

  /** Moves the wall clock, forward or back. */
  public void jumpClock(Duration by) {
    clockOffsetMicros += by.toNanos() / 1000;
  }

  @Override
  public String toString() {
    return host;
  }
}
