package reprise.capture;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.capture.block.Block;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.vault.RecorderFaults;
import reprise.vault.SimVault;
import reprise.vault.Vault;

/** Captures under load while recorders, gateways and the commands themselves fail. */
class CaptureFaultTest {
  private final List<Manifest> verdicts = new ArrayList<>();
  private SimVault vault;
  private Simulation sim;
  private FakeProduction production;

  static LongStream seeds() {
    return SimVault.seeds(40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void faultsOfOneRecorderNeverMakeAGap(long seed) {
    boot(seed);
    var faults = new RecorderFaults(vault, true);
    sim.await(command().start("peak"));
    sim.runFor(Duration.ofSeconds(20));
    Manifest capture = sim.await(command().stop("peak"));
    assertThat(capture.gaps()).isEmpty();
    faults.stop();
    faults.victim.disk().wipe();
    assertHoldsAllThatWasServed(capture);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thereIsOneVerdictAndCompleteMeansEverything(long seed) {
    boot(seed);
    RandomGenerator random = sim.random();
    production.bufferBytes = random.nextBoolean() ? 100_000 : 10_000_000;
    Command killed = command();
    killed.start("peak");
    sim.runFor(Duration.ofMillis(random.nextInt(200)));
    killed.machine().kill();
    if (sim.await(command().captures().find("peak")).isEmpty()) {
      sim.await(command().start("peak").exceptionally(_ -> null));
    }
    assertThat(production.window).isNotNull();

    var faults = new RecorderFaults(vault, false);
    if (random.nextInt(3) == 0) {
      sim.after(Duration.ofMillis(random.nextInt(25_000)), this::hitAGateway);
    }
    sim.runFor(Duration.ofSeconds(20));
    for (int racer = 0; racer < 4; racer++) {
      Command stop = command();
      stop.stop("peak").thenAccept(verdicts::add);
      if (random.nextBoolean()) {
        sim.after(
            Duration.ofMillis(random.nextInt(1000)),
            random.nextBoolean() ? stop.machine()::kill : stop.machine()::pause);
      }
      sim.runFor(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 3 : 6000)));
    }
    faults.stop();
    vault.settle();
    sim.runFor(Duration.ofSeconds(30));
    Manifest capture = sim.await(command().stop("peak"));
    assertThat(verdicts).allMatch(capture::equals);
    assertThat(sim.await(command().captures().list())).containsExactly(capture);
    if (capture.state() == Manifest.State.COMPLETE) {
      assertHoldsAllThatWasServed(capture);
    } else {
      assertGapsCoverWhatIsMissing(capture);
    }
  }

  private void hitAGateway() {
    Machine gateway = production.gateways.get(sim.random().nextInt(2));
    switch (sim.random().nextInt(4)) {
      case 0 -> gateway.restart();
      case 1 -> gateway.losePower();
      case 2 -> gateway.pause();
      default -> sim.network().isolate(gateway);
    }
  }

  private void assertHoldsAllThatWasServed(Manifest capture) {
    List<Request> served =
        production.served.get(capture.folder()).stream()
            .map(FakeProduction.Served::request)
            .toList();
    assertThat(capture.requests()).isEqualTo(served.size());
    assertThat(capture.sessions())
        .isEqualTo(served.stream().map(Request::session).distinct().count());
    assertThat(sim.await(command().keys(capture)))
        .isEqualTo(served.stream().map(Request::key).toList());
    assertThat(sim.await(command().captures().readBase(capture, 0))).isEqualTo(FakeProduction.BASE);
  }

  private void assertGapsCoverWhatIsMissing(Manifest capture) {
    assertThat(capture.gaps()).isNotEmpty().allMatch(gap -> gap.cause().startsWith("gateway-"));
    Vault reader = command().vault();
    var recorded = new HashSet<OrderKey>();
    for (String key : sim.await(reader.keys(capture.folder(), CaptureLayout.BLOCKS))) {
      sim.await(reader.get(capture.folder(), key).exceptionally(_ -> Optional.empty()))
          .ifPresent(block -> Block.decode(block).forEach(request -> recorded.add(request.key())));
    }
    assertThat(capture.requests()).isLessThanOrEqualTo(recorded.size());
    assertThat(production.served.get(capture.folder()))
        .filteredOn(served -> !recorded.contains(served.request().key()))
        .allMatch(
            served ->
                capture.gaps().stream()
                    .anyMatch(
                        gap ->
                            !served.time().isBefore(gap.from())
                                && !served.time().isAfter(gap.to())));
  }

  private void boot(long seed) {
    vault = new SimVault(seed);
    sim = vault.sim;
    production = new FakeProduction(vault);
  }

  private Command command() {
    return Command.on(vault, production);
  }
}
