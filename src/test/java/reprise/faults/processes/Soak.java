package reprise.faults.processes;

import static org.assertj.core.api.Assertions.assertThat;
import static reprise.faults.processes.Nemesis.COMMAND;
import static reprise.faults.processes.Nemesis.pick;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import reprise.faults.processes.Nemesis.Fault;
import reprise.harness.Ran;
import reprise.harness.Running;
import reprise.model.Failure;
import tools.jackson.databind.JsonNode;

/** The whole job under random, overlapping faults, on a new cluster for each seed. */
@Command(name = "soak", description = "Run the whole job under random faults, on local clusters.")
final class Soak implements Callable<Integer> {
  private static final List<Fault> PAUSES = List.of(Fault.PAUSE);
  private static final List<Fault> OUTAGES = List.of(Fault.KILL, Fault.PAUSE);
  private static final List<Fault> ALL = List.of(Fault.values());

  @Parameters(paramLabel = "SEED", arity = "1..*")
  private List<Long> seeds;

  @Option(names = "--postgres", description = "Use PostgreSQL in place of the stores.")
  private boolean postgres;

  @Option(names = "--seconds", defaultValue = "20", description = "The length of a capture.")
  private int seconds;

  @Override
  public Integer call() {
    int failures = 0;
    for (long seed : seeds) {
      var random = new SplittableRandom(seed);
      String[] shape = {
        "--gateways",
        "" + random.nextInt(1, 4),
        "--agents=" + random.nextInt(2, 6),
        "--planners=" + random.nextInt(1, 4),
        "--shards=" + random.nextInt(3, 6)
      };
      try (Rig rig = postgres ? Rig.onPostgres(Arrays.copyOf(shape, 4)) : Rig.onStore(shape)) {
        rig.note("seed " + seed + ": " + String.join(" ", shape) + " in " + rig.cluster.folder());
        job(rig, random);
        System.out.println("seed " + seed + ": every promise was kept");
      } catch (RuntimeException | AssertionError error) {
        failures++;
        System.out.println("seed " + seed + ": FAILED");
        error.printStackTrace(System.out);
      }
    }
    return failures == 0 ? 0 : 1;
  }

  private void job(Rig rig, SplittableRandom random) {
    String capture = "first";
    if (!capture(rig, random, capture, random.nextInt(4) == 0 ? OUTAGES : PAUSES)) {
      rig.driver.plan(capture, 1, 1);
      rig.driver.new Replay(capture, List.of()).finish();
      capture = "second";
      capture(rig, random, capture, PAUSES);
    }
    plan(rig, random, capture);
    replay(rig, random, capture, "");
    if (!postgres) {
      String bug = pick(random, List.of("stale-read", "lost-write", "phantom"));
      rig.driver.new Replay(capture, List.of("--speed", "max", "--inject", bug)).finish();
      replay(rig, random, capture, bug);
    }
    rig.driver.look(capture);
    rig.driver.commands.takeSetbacks().forEach(ran -> rig.note("gave up once: " + ran.out()));
    rig.assertPromisesKept();
  }

  /** Returns whether it is complete. Faults overlap its start and its stop. */
  private boolean capture(Rig rig, SplittableRandom random, String name, List<Fault> ofGateways) {
    var faults =
        new HashMap<>(Map.of("recorder", ALL, "production-gateway", ofGateways, COMMAND, OUTAGES));
    if (!postgres) {
      faults.put("production-store", ALL);
    }
    JsonNode capture;
    try (var _ = new Nemesis(rig, random, Duration.ofSeconds(4L * seconds), faults)) {
      capture = rig.capture(name, _ -> Running.sleep(Duration.ofSeconds(seconds)));
    }
    rig.note("captured " + capture);
    boolean complete = capture.get("state").asString().equals("complete");
    assertThat(complete || ofGateways.contains(Fault.KILL))
        .as("a gap with no gateway lost")
        .isTrue();
    return complete;
  }

  private void plan(Rig rig, SplittableRandom random, String capture) {
    int chunks = pick(random, List.of(7, 50, 200));
    rig.driver.plan(capture, 4, chunks).expect(0);
    var faults = Map.of("recorder", ALL, "planner", OUTAGES, COMMAND, OUTAGES);
    try (var nemesis = new Nemesis(rig, random, Duration.ofSeconds(4L * seconds), faults)) {
      for (int workers : List.of(1, 3, 8, 32)) {
        plan(rig, nemesis, capture, workers, chunks);
      }
    }
  }

  /** A plan has two copies that are not repaired, so two lost disks can cost it a part. */
  private static void plan(Rig rig, Nemesis nemesis, String capture, int workers, int chunks) {
    while (true) {
      int before = nemesis.disksMended();
      try {
        rig.note("planned " + rig.driver.plan(capture, workers, chunks).expect(0).json());
        return;
      } catch (CompletionException error) {
        if (nemesis.disksLost() - before < 2 || !Failure.describe(error).contains("is lost")) {
          throw error;
        }
        rig.note("two disks took a part of the plan with them");
      }
    }
  }

  private void replay(Rig rig, SplittableRandom random, String capture, String bug) {
    var faults = new HashMap<>(Map.of("recorder", ALL, "agent", OUTAGES, COMMAND, OUTAGES));
    // A run on PostgreSQL cannot outlive a test gateway.
    faults.putAll(postgres ? Map.of("test-gateway", PAUSES) : Map.of("test-store", ALL));
    String speed = pick(random, List.of("1", "1", "2", "max"));
    try (var _ = new Nemesis(rig, random, Duration.ofSeconds(4L * seconds), faults)) {
      Ran ran =
          rig.driver.new Replay(capture, List.of("--speed", speed, "--inject=" + bug)).finish();
      rig.note("replayed at speed " + speed + " " + bug + ": " + ran.out().replaceAll("\\s+", " "));
    }
  }
}
