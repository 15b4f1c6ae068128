package reprise.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.run.Reservation.Wants;
import reprise.runtime.Env;
import reprise.vault.SimVault;
import reprise.vault.Vaults;

class ReservationTest {
  private static final Duration LONG = Duration.ofSeconds(30);

  private SimVault vault = new SimVault(1);

  /** A command that works until it is told to end. */
  private final class Command {
    final CompletableFuture<Reservation> granted = new CompletableFuture<>();
    final CompletableFuture<Done> end = new CompletableFuture<>();
    final CompletableFuture<Done> result;

    Command(String host, Wants wants) {
      Env env = vault.sim.client(host);
      result =
          Reservation.during(
              env,
              Vaults.connect(env, vault.cluster),
              wants,
              held -> {
                granted.complete(held);
                return end;
              });
    }

    Command(String run) {
      this(run, Wants.ofReplay(run, "c"));
    }
  }

  static LongStream seeds() {
    return SimVault.seeds(20);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void ofReplaysThatStartTogetherExactlyOneGoesOn(long seed) {
    vault = new SimVault(seed);
    List<Command> commands = Stream.of("a", "b", "c").map(Command::new).toList();
    vault.sim.runFor(LONG);
    assertThat(commands).filteredOn(it -> it.granted.isDone()).hasSize(1);
    commands.stream()
        .filter(it -> !it.granted.isDone())
        .forEach(
            it -> vault.assertFails(Failure.Kind.REFUSED, "is using the test database", it.result));
  }

  @Test
  void onlyWhatIsHeldIsRefused() {
    var replay = new Command("a");
    Reservation held = vault.sim.await(replay.granted);
    vault.sim.await(delete("other", "d").granted);
    vault.sim.await(held.free(Reservation.TEST_DATABASE));
    var next = new Command("b");
    vault.sim.await(next.granted);
    next.end.complete(Done.DONE);
    vault.sim.await(next.result);
    vault.assertFails(
        Failure.Kind.REFUSED, "run a is using capture c", delete("early", "c").result);
    replay.end.complete(Done.DONE);
    vault.sim.await(replay.result);
    vault.sim.await(delete("late", "c").granted, Duration.ofSeconds(1));
  }

  @Test
  void aResumeDoesNotWaitForItsOwnRun() {
    vault.sim.await(new Command("a").granted);
    vault.sim.await(new Command("resume", Wants.ofReplay("a", "c")).granted, Duration.ofSeconds(1));
  }

  @Test
  void aCommandThatStoodStillLearnsThatItWasReplaced() {
    Reservation held = vault.sim.await(new Command("a").granted);
    vault.sim.machine("a").pause();
    vault.sim.await(new Command("b").granted, LONG);
    vault.sim.machine("a").resume();
    vault.assertFails(Failure.Kind.REFUSED, "stood still", held.requireHeld());
  }

  @Test
  void onFullDisksADeleteGoesOnAndAReplayDoesNot() {
    vault.settle();
    vault.recorders.forEach(recorder -> recorder.disk().setFull(true));
    vault.assertFails(Failure.Kind.UNREACHABLE, "No space left", new Command("a").result);
    vault.sim.await(delete("delete", "c").granted, LONG);
  }

  private Command delete(String host, String capture) {
    return new Command(host, new Wants("delete", null, List.of(Reservation.capture(capture))));
  }
}
