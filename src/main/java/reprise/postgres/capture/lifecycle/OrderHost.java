package reprise.postgres.capture.lifecycle;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryType;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.capture.Lease;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.postgres.capture.chain.Generations;
import reprise.postgres.capture.chain.ManifestChain;
import reprise.postgres.capture.chain.Orderers;
import reprise.postgres.capture.chain.Orderers.State;
import reprise.postgres.capture.chain.StopNotice;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.SegmentManifest;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.RpcServer;
import reprise.vault.ForwardingVault;
import reprise.vault.Room;
import reprise.vault.Vault;

/** A planner's part in ordering a capture while it records. See {@link Orderers}. */
public final class OrderHost {
  private static final Logger LOG = LoggerFactory.getLogger(OrderHost.class);
  private static final Duration POLL = Duration.ofMillis(100);
  private static final int POLLS_PER_LEASE = 20;
  private static final long LEAST_ROOM = 256L << 20;
  private static final long LEAST_HEAP = 1L << 30;

  /** A node ends when its heap is full, so ordering gives up at this share of it. */
  private static final double MOST_HEAP = 0.6;

  private static final String SMALL_HEAP = "the planners need more heap";

  private final OffLoop loop;
  private final Cluster cluster;
  private final Vault vault;
  private final Map<String, Job> jobs = new ConcurrentHashMap<>();

  private OrderHost(Env env, Cluster cluster, Vault vault) {
    this.cluster = cluster;
    loop = new OffLoop(env);
    this.vault = vault;
  }

  public static void answer(Env env, Cluster cluster, Vault vault, RpcServer control) {
    var host = new OrderHost(env, cluster, vault);
    control
        .answer(Orderers.LOOK, host::state)
        .answer(Orderers.BEGIN, host::begin)
        .answer(Orderers.DROP, host::drop);
    env.metrics()
        .gauge(
            "capture_ordering_lag_seconds",
            "How far a recording's published order is behind the present, on the planner that makes"
                + " it",
            host::lagSeconds);
    env.metrics()
        .gauge(
            "capture_ordered_segments",
            "How many of a recording's segments this planner has ordered",
            () ->
                host.jobs.values().stream()
                    .filter(job -> job.running)
                    .mapToLong(job -> job.manifests)
                    .sum());
  }

  private long lagSeconds() {
    return jobs.values().stream()
        .filter(job -> job.running && job.until > 0)
        .mapToLong(job -> Math.max(0, loop.env().wallMicros() - job.until) / 1_000_000)
        .max()
        .orElse(0);
  }

  private State state(String folder) {
    Job job = jobs.get(folder);
    if (job == null) {
      return State.idle(loop.env().heapBytes() < LEAST_HEAP ? SMALL_HEAP : "");
    }
    return job.running
        ? new State(
            true,
            job.trouble,
            job.manifests,
            job.until,
            job.seam,
            (System.nanoTime() - job.pulse) / 1_000_000)
        : State.idle(System.nanoTime() - job.restsUntil < 0 ? job.trouble : "");
  }

  private Done begin(String folder) {
    if (state(folder).equals(State.idle(""))) {
      jobs.values().removeIf(job -> !job.running);
      var job = new Job(folder);
      jobs.put(folder, job);
      Thread.ofPlatform().daemon().name("orderer").start(job::run);
    }
    return Done.DONE;
  }

  private Done drop(String folder) {
    Optional.ofNullable(jobs.get(folder)).ifPresent(job -> job.dropped = true);
    return Done.DONE;
  }

  private final class Job implements ChainOrder.Host {
    private final String folder;
    private final ManifestChain chain;
    private final StopNotice stop;
    private final Lease lease;
    private volatile boolean running = true;
    private volatile boolean dropped;
    private volatile int manifests;
    private volatile long until;
    private volatile long seam;
    private volatile long pulse = System.nanoTime();
    private volatile String trouble = "";
    private volatile long restsUntil = System.nanoTime();

    Job(String folder) {
      this.folder = folder;
      chain = new ManifestChain(loop, vault, folder);
      stop = new StopNotice(loop, vault, folder);
      lease = new Lease(loop.env(), vault, folder);
    }

    /** A planner that takes over may read row changes for minutes, before it gives any request. */
    private final class Watched extends ForwardingVault {
      Watched() {
        super(vault);
      }

      @Override
      public CompletableFuture<Optional<byte[]>> get(
          String folder, String key, int skip, int most) {
        pulse = System.nanoTime();
        return behind.get(folder, key, skip, most);
      }
    }

    void run() {
      long began = System.nanoTime();
      LOG.info("ordering {}", folder);
      try {
        var start =
            new CaptureStart(loop, new Watched(), folder, chain.terms().orElseThrow().opening());
        new ChainOrder(start, this).run(new Generations(chain).standing());
      } catch (RuntimeException error) {
        if (!dropped) {
          trouble = Failure.describe(error);
          LOG.warn("gave up ordering {}: {}", folder, trouble);
          // Tries that fail take at most half of its time, and none is made that must fail.
          Duration rest =
              trouble.equals(SMALL_HEAP)
                  ? Duration.ofDays(1)
                  : Duration.ofNanos(System.nanoTime() - began);
          restsUntil = System.nanoTime() + rest.toNanos();
        }
      } finally {
        running = false;
      }
    }

    @Override
    public SegmentManifest manifest(int number, long stored) {
      SegmentManifest next = await(number);
      if (!next.last()) {
        awaitRoom(stored);
      }
      return next;
    }

    @Override
    public void reached(SegmentManifest manifest, long clock) {
      until = clock;
      seam = manifest.seam().clock();
      manifests = manifest.number() + 1;
    }

    /** Recorders that are away cost it nothing of what it has ordered. */
    private SegmentManifest await(int number) {
      for (int poll = 1; ; poll++) {
        beat();
        try {
          Optional<SegmentManifest> found = chain.find(number);
          if (found.isPresent()) {
            return found.get();
          }
          if (poll % POLLS_PER_LEASE == 0) {
            endWithTheCapture();
          }
        } catch (Failure away) {
          if (away.kind != Failure.Kind.UNREACHABLE) {
            throw away;
          }
        }
        loop.call(() -> Futures.sleep(loop.env(), POLL));
      }
    }

    /** A full disk would give the recording a gap, where it only delays a stop. */
    private void awaitRoom(long taken) {
      while (loop.call(() -> Room.tightest(loop.env(), cluster))
              .filter(it -> it.freeBytes() < taken + LEAST_ROOM)
              .isPresent()
          && !stop.isGiven()
          && !freesRoom()) {
        trouble = "ordering waits, since the recorders' disks are filling up";
        endWithTheCapture();
        beat();
        loop.call(() -> Futures.sleep(loop.env(), POLL.multipliedBy(POLLS_PER_LEASE)));
      }
      trouble = "";
    }

    /** Raw blocks are freed behind a final generation, and are larger than its own. */
    private boolean freesRoom() {
      var generations = new Generations(chain);
      return generations.isFinal(generations.standing().generation());
    }

    private void endWithTheCapture() {
      if (!loop.call(lease::holds)) {
        dropped = true;
      }
    }

    @Override
    public void beat() {
      if (dropped) {
        throw Failure.failed("it is no longer wanted");
      }
      if (isHeapFull()) {
        throw Failure.failed(SMALL_HEAP);
      }
      pulse = System.nanoTime();
    }
  }

  /** The old generation counts garbage too, until it is collected. */
  private boolean isHeapFull() {
    long heap = loop.env().heapBytes();
    if (oldBytes() < (MOST_HEAP + 0.15) * heap) {
      return false;
    }
    ManagementFactory.getMemoryMXBean().gc();
    return oldBytes() > MOST_HEAP * heap;
  }

  /** Only an old generation has a threshold. */
  private static long oldBytes() {
    return ManagementFactory.getMemoryPoolMXBeans().stream()
        .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
        .mapToLong(pool -> pool.getUsage().getUsed())
        .sum();
  }
}
