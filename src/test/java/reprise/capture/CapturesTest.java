package reprise.capture;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.OrderKey;
import reprise.model.Request;
import reprise.model.TableDigests;
import reprise.runtime.Futures;
import reprise.runtime.Progress;
import reprise.sim.Machine;
import reprise.sim.Simulation;
import reprise.vault.SimVault;
import reprise.vault.Vault;

class CapturesTest {
  private final SimVault vault = new SimVault(3);
  private final Simulation sim = vault.sim;
  private final FakeProduction production = new FakeProduction(vault);

  @Test
  void aCaptureIsStartedShownStoppedAndDeletedWithItsPlans() {
    assertThat(sim.await(command().start("a")).state()).isEqualTo(Manifest.State.RECORDING);
    sim.runFor(Duration.ofSeconds(5));
    Manifest soFar = sim.await(command().captures().get("a"));
    assertThat(soFar.requests()).isBetween(400L, 620L);
    assertThat(soFar.sessions()).isEqualTo(6);
    vault.assertFails(Failure.Kind.BAD_INPUT, "already", command().start("a"));
    vault.assertFails(Failure.Kind.BAD_INPUT, "capture a is recording", command().start("b"));
    vault.assertFails(Failure.Kind.BAD_INPUT, "capture a is recording", command().delete("a"));
    vault.assertFails(
        Failure.Kind.REFUSED, "still recording", command().captures().requireComplete("a"));

    Manifest capture = sim.await(command().stop("a"));
    assertThat(sim.await(command().captures().requireComplete("a"))).isEqualTo(capture);
    vault.assertFails(Failure.Kind.BAD_INPUT, "already", command().start("a"));
    sim.await(
        command()
            .vault()
            .putRecomputable(capture.folder() + "/plan-1", Map.of("page", new byte[9])));
    assertThat(sim.await(command().captures().list())).containsExactly(capture);
    sim.await(command().delete("a"));
    assertThat(sim.await(command().vault().folders(""))).isEmpty();
    vault.assertFails(Failure.Kind.BAD_INPUT, "no capture named a", command().stop("a"));
    assertThat(sim.await(command().start("a")).folder()).isNotEqualTo(capture.folder());
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a/b", "..", "-x", "a b", "é"})
  void badNamesAreRefused(String name) {
    vault.assertFails(Failure.Kind.BAD_INPUT, "cannot name a capture", command().start(name));
  }

  @ParameterizedTest
  @ValueSource(strings = {"start same", "start other", "stop", "delete"})
  void theNextCommandEndsAStartThatWasKilled(String next) {
    Command killed = command();
    killed.start("a");
    sim.runUntil(() -> production.window != null, Duration.ofSeconds(1));
    killed.machine().kill();
    String orphan = production.window;
    assertThat(sim.await(command().captures().unfinished())).containsExactly("a");
    switch (next) {
      case "start same" -> sim.await(command().start("a"));
      case "start other" -> sim.await(command().start("b"));
      case "stop" ->
          vault.assertFails(Failure.Kind.BAD_INPUT, "never finished", command().stop("a"));
      default -> sim.await(command().delete("a"));
    }
    assertThat(production.window).isNotEqualTo(orphan);
    assertThat(sim.await(command().vault().folders(""))).doesNotContain(orphan);
  }

  @Test
  void aCommandThatIsStillAtWorkKeepsItsName() {
    var written = new CompletableFuture<Captures.Written>();
    CompletableFuture<Manifest> first =
        command().captures().create("a", _ -> written, Progress.NONE);
    sim.runFor(Duration.ofSeconds(1));
    vault.assertFails(Failure.Kind.BAD_INPUT, "still making", command().start("a"));
    vault.assertFails(Failure.Kind.BAD_INPUT, "still making", command().delete("a"));
    written.complete(written(List.of()));
    assertThat(sim.await(first).state()).isEqualTo(Manifest.State.COMPLETE);
  }

  @Test
  void racingCommandsNeverShareAName() {
    for (int round = 0; round < 30; round++) {
      String name = "c" + round;
      var racers = new ArrayList<CompletableFuture<Boolean>>();
      for (int racer = 0; racer < 3; racer++) {
        racers.add(
            command()
                .captures()
                .create(name, _ -> completedFuture(written(List.of())), Progress.NONE)
                .handle((_, error) -> error == null));
        sim.runFor(Duration.ofNanos(sim.random().nextInt(8_000_000)));
      }
      int winners = Collections.frequency(sim.await(Futures.all(racers)), true);
      assertThat(winners).isLessThan(2);
      assertThat(sim.await(command().vault().folders(CaptureLayout.folders(name))))
          .hasSize(winners);
    }
  }

  @Test
  void twoRecordersGonePastTheBufferMakeAGapWithItsTimes() {
    production.bufferBytes = 20_000;
    sim.await(command().start("a"));
    sim.runFor(Duration.ofSeconds(3));
    Instant lost = now();
    vault.recorder(0).kill();
    vault.recorder(1).pause();
    sim.runFor(Duration.ofSeconds(40));
    vault.settle();
    Instant back = now();
    production.requestsPerTick = 0;
    sim.runFor(Duration.ofSeconds(10));
    assertThat(sim.await(command().captures().get("a")).gaps()).isNotEmpty();
    Manifest capture = sim.await(command().stop("a"));
    assertThat(capture.gaps())
        .anyMatch(gap -> gap.from().isBefore(back) && gap.to().isAfter(lost.plusSeconds(39)));
    vault.assertFails(
        Failure.Kind.REFUSED,
        "before the buffer filled",
        command().captures().requireComplete("a"));
    vault.assertFails(Failure.Kind.REFUSED, "has a gap", command().captures().blocks(capture));
  }

  @Test
  void twoRecordersGoneWithinTheBufferCostOnlyTime() {
    sim.await(command().start("a"));
    vault.recorder(0).kill();
    vault.recorder(1).losePower();
    sim.runFor(Duration.ofSeconds(40));
    vault.assertFails(Failure.Kind.UNREACHABLE, "two of the three recorders", command().stop("a"));
    sim.healAll();
    assertThat(sim.await(command().stop("a")).gaps()).isEmpty();
  }

  @Test
  void aRestartedGatewayIsAGapFromItsLastConfirmedBlock() {
    sim.await(command().start("a"));
    sim.runFor(Duration.ofSeconds(10));
    Instant lost = now();
    production.gateways.get(1).restart();
    sim.runFor(Duration.ofSeconds(10));
    Manifest capture = sim.await(command().stop("a"));
    assertThat(capture.gaps())
        .singleElement()
        .satisfies(
            gap -> {
              assertThat(gap.cause()).startsWith("gateway-2").contains("never sealed");
              assertThat(gap.from()).isBetween(lost.minusSeconds(2), lost);
            });
  }

  @Test
  void aCaptureThatProductionHasForgottenStopsWithAGap() {
    sim.await(command().start("a"));
    production.forget();
    assertThat(sim.await(command().stop("a")).gaps())
        .anyMatch(gap -> gap.cause().contains("no such window"));
    sim.await(command().start("b"));
  }

  @Test
  void aPartWithNoGoodCopyIsNamed() {
    sim.await(command().start("a"));
    sim.runFor(Duration.ofSeconds(3));
    Manifest capture = sim.await(command().stop("a"));
    String key = sim.await(command().captures().blocks(capture)).getLast().key();
    byte[] block = sim.await(command().captures().readBlock(capture.folder(), key));
    IntStream.range(0, 3).forEach(recorder -> vault.damage(recorder, block));
    vault.assertFails(
        Failure.Kind.REFUSED, "no good copy is left of " + key, command().keys(capture));
    assertThat(sim.await(command().captures().verify("a", Progress.NONE)).parts())
        .filteredOn(part -> part.good() < 3)
        .containsExactly(new Vault.Copies(key, 0, 0));
  }

  @Test
  void ofAStopAndAnAbortOnlyOneSucceeds() {
    int kept = 0;
    int rounds = 80;
    for (int round = 0; round < rounds; round++) {
      String name = "c" + round;
      sim.await(command().start(name));
      sim.runFor(Duration.ofMillis(200));
      var complete =
          command()
              .stop(name)
              .handle((it, _) -> it != null && it.state() == Manifest.State.COMPLETE);
      sim.runFor(Duration.ofMillis(10L * round));
      boolean aborted = sim.await(command().abort(name));
      assertThat(sim.await(complete)).as(name).isEqualTo(!aborted);
      assertThat(sim.await(command().captures().find(name)).isEmpty()).as(name).isEqualTo(aborted);
      kept += aborted ? 0 : 1;
    }
    assertThat(kept).isBetween(1, rounds - 1);
  }

  @Test
  void theNextStartClearsWhatAKilledAbortLeft() {
    Manifest capture = sim.await(command().start("a"));
    Command killed = command();
    killed.abort("a");
    sim.runUntil(
        () -> vault.holds(0, capture.folder(), CaptureLayout.MANIFEST), Duration.ofSeconds(5));
    killed.machine().kill();
    sim.runFor(Duration.ofSeconds(1));
    assertThat(sim.await(command().captures().get("a")).state()).isEqualTo(Manifest.State.GAP);
    Manifest next = sim.await(command().start("b"));
    assertThat(sim.await(command().captures().list()))
        .extracting(Manifest::folder)
        .containsExactly(next.folder());
  }

  @Test
  void anAbortFreesFullDisks() {
    sim.await(command().start("a"));
    sim.runFor(Duration.ofSeconds(5));
    long before = vault.bytesOnDisk(0);
    vault.recorders.forEach(recorder -> recorder.disk().setFull(true));
    CompletableFuture<Boolean> aborted = command().abort("a");
    sim.runUntil(() -> vault.bytesOnDisk(0) < before / 2, Duration.ofSeconds(30));
    vault.recorders.forEach(recorder -> recorder.disk().setFull(false));
    assertThat(sim.await(aborted)).isTrue();
  }

  @Test
  void anAbortKeepsACaptureWhoseVerdictItCannotRead() {
    Manifest capture = sim.await(command().start("a").thenCompose(_ -> command().stop("a")));
    String folder = capture.folder();
    Vault later = vault.client("later-release");
    sim.await(later.put(CaptureLayout.folders("c") + "1", "beat/live/000000000", new byte[0]));
    byte[] manifest = sim.await(later.get(folder, CaptureLayout.MANIFEST)).orElseThrow().clone();
    manifest[0] = Byte.MAX_VALUE;
    sim.await(later.put(CaptureLayout.folders("c") + "1", CaptureLayout.MANIFEST, manifest));
    vault.assertFails(Failure.Kind.REFUSED, "is kept", command().abort("c"));
    assertThat(sim.await(later.folders(CaptureLayout.folders("c")))).hasSize(1);
  }

  @Test
  void verifyCoversWhatElseAReplayOnPostgresNeeds() {
    Manifest capture = sim.await(command().start("a").thenCompose(_ -> command().stop("a")));
    String key = CaptureLayout.POSTGRES + "copy/1";
    sim.await(vault.client("writer").put(capture.folder(), key, new byte[100]));
    assertThat(sim.await(command().captures().verify("a", Progress.NONE)).parts())
        .extracting(Vault.Copies::key)
        .contains(key);
  }

  @Test
  void aBaseThatWasLostBeforeTheStopIsAGap() {
    sim.await(command().start("a"));
    vault.settle();
    IntStream.range(0, 3).forEach(recorder -> vault.damage(recorder, FakeProduction.BASE));
    assertThat(sim.await(command().stop("a")).gaps())
        .extracting(Gap::cause)
        .containsExactly("no good copy is left of base/0");
  }

  @Test
  void lateRequestsLeaveOrdinaryBlocksNarrowAndComeBackInOrder() {
    var requests = new ArrayList<Request>();
    var random = new Random(1);
    LongStream.range(0, 100_000)
        .forEach(time -> requests.add(FakeProduction.request(time, time % 50)));
    var arrivals = new HashMap<OrderKey, Long>();
    requests.forEach(
        one ->
            arrivals.put(
                one.key(),
                one.key().major() + random.nextInt(random.nextInt(100) == 0 ? 90_000 : 500)));
    requests.sort(Comparator.comparing(one -> arrivals.get(one.key())));
    Manifest capture = create(stream -> stream.appendAll(requests));
    assertThat(sim.await(command().captures().blocks(capture)))
        .filteredOn(block -> block.highest().major() - block.lowest().major() > 20_000)
        .singleElement()
        .matches(block -> block.requests() < 1000);
    assertThat(sim.await(command().keys(capture))).hasSize(100_000).isSorted();
  }

  @Test
  void aDraftThatFollowsAKilledOneHasTheSameBytesAndStoresNothingTwice() {
    Command command = command();
    List<List<Request>> batches =
        LongStream.range(0, 300)
            .mapToObj(time -> FakeProduction.request(time, time % 7))
            .gather(Gatherers.windowFixed(100))
            .toList();
    BiFunction<String, List<List<Request>>, DraftWriter> write =
        (folder, given) -> {
          var draft = new DraftWriter(command.machine().env(), command.vault(), folder);
          given.forEach(batch -> sim.await(draft.add(batch).thenApply(_ -> Done.DONE)));
          return draft;
        };

    String clean = sim.await(write.apply("clean", batches).seal(0));
    var _ = write.apply("killed", batches.subList(0, 2));
    sim.runFor(Duration.ofMinutes(1));

    assertThat(sim.await(write.apply("killed", batches.reversed()).seal(0))).isEqualTo(clean);
    assertThat(sim.await(command.vault().keys("killed", "")))
        .hasSize(batches.size() + 1)
        .isEqualTo(sim.await(command.vault().keys("clean", "")));
  }

  @Test
  void auxiliaryRequestsHaveIdsAndAreNotCounted() {
    Request one = FakeProduction.request(1, 1);
    var auxiliary =
        new Request(
            new OrderKey(2, 1),
            2,
            Request.Kind.AUXILIARY,
            false,
            false,
            0,
            one.call(),
            List.of(),
            List.of(),
            one.outcome(),
            one.check());
    Manifest capture = create(stream -> stream.appendAll(List.of(one, auxiliary)));
    assertThat(List.of(capture.requests(), capture.sessions())).containsOnly(1L);
    assertThat(sim.await(command().keys(capture))).hasSize(2);
  }

  @Test
  void keysThatShrinkWithinASessionAreAGap() {
    Manifest capture =
        create(
            stream -> {
              stream.append(FakeProduction.request(2, 7));
              stream.append(FakeProduction.request(1, 7));
              return Futures.done();
            });
    assertThat(capture.gaps()).singleElement().asString().contains("out of order");
  }

  @Test
  void aProducerThatCanWaitIsHeldBack() {
    Command command = command();
    var stream = new StreamWriter(command.machine().env(), command.vault(), "f", "s", 10_000);
    vault.recorders.forEach(Machine::pause);
    CompletableFuture<Done> room =
        stream.appendAll(
            LongStream.range(0, 9000).mapToObj(time -> FakeProduction.request(time, 1)).toList());
    sim.runFor(Duration.ofMinutes(1));
    assertThat(room).isNotDone();
    sim.healAll();
    sim.await(room);
  }

  private Manifest create(Function<StreamWriter, CompletableFuture<Done>> fill) {
    Command command = command();
    return sim.await(
        command
            .captures()
            .create(
                "made",
                folder -> {
                  var stream =
                      new StreamWriter(command.machine().env(), command.vault(), folder, "s");
                  return fill.apply(stream)
                      .thenCompose(_ -> stream.seal())
                      .thenApply(_ -> written(List.of("s")));
                },
                Progress.NONE));
  }

  private static Captures.Written written(List<String> streams) {
    return new Captures.Written(
        new CaptureSource.Opening("fake", "", 0, 0, TableDigests.NONE),
        new CaptureSource.Closing(streams, 0, TableDigests.NONE, List.of(), List.of()));
  }

  private Instant now() {
    return CaptureLayout.instant(production.gateways.getFirst().env().wallMicros());
  }

  private Command command() {
    return Command.on(vault, production);
  }
}
