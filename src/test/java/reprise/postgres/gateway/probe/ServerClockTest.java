package reprise.postgres.gateway.probe;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import reprise.postgres.raw.ClockJumps;

class ServerClockTest {
  private static final long SECOND = 1_000_000;
  private static final long HOUR = 3600 * SECOND;

  @Test
  void aJumpThatTwoGatewaysSeeIsTakenOutOnceAndIdleTimeStays() {
    var busy = new ServerClock(60 * SECOND, 60 * SECOND * 1000);
    var idle = new ServerClock(0, 0);
    assertThat(idle.jumpTo(2 * HOUR, 2 * HOUR * 1000)).isEmpty();

    var times =
        new ClockJumps(
            0,
            List.of(
                idle.jumpTo(HOUR + 90 * SECOND, 90 * SECOND * 1000).orElseThrow().key(),
                busy.jumpTo(HOUR + 61 * SECOND, 61 * SECOND * 1000).orElseThrow().key()));
    assertThat(times.elapsedAt(60 * SECOND)).isEqualTo(60 * SECOND);
    assertThat(times.elapsedAt(HOUR + 70 * SECOND)).isBetween(69 * SECOND, 70 * SECOND);
  }

  @Test
  void aReadingFromJustBeforeAForwardJumpIsNoSetBack() {
    var clock = new ServerClock(0, 0);
    long floor = clock.earliest(9_000_000);
    assertThat(clock.observe(2 * SECOND + 9_900, floor, 10_000_000)).isTrue();
    assertThat(clock.observe(9_500, floor, 10_100_000)).isTrue();
    assertThat(clock.observe(11_000, clock.earliest(10_500_000), 12_000_000)).isFalse();
  }

  @Test
  void aJumpCountsOnlyForMomentsAfterItWasSeen() {
    long nanos = SECOND * 1000;
    var clock = new ServerClock(0, 0);
    clock.observe(HOUR + 2 * SECOND, clock.earliest(2 * nanos), 2 * nanos);
    clock.observe(HOUR + 3 * SECOND, clock.earliest(3 * nanos), 3 * nanos);
    clock.observe(2 * HOUR + 5 * SECOND, clock.earliest(5 * nanos), 5 * nanos);
    assertThat(clock.earliestAsKnownAt(nanos, 6 * nanos)).isBetween(5 * SECOND, 6 * SECOND);
    assertThat(clock.earliestAsKnownAt(4 * nanos, 6 * nanos) - HOUR)
        .isBetween(5 * SECOND, 6 * SECOND);
    assertThat(clock.earliestAsKnownAt(6 * nanos, 6 * nanos) - 2 * HOUR)
        .isBetween(5 * SECOND, 6 * SECOND);
  }

  @Test
  void twoJumpsThatAnIdleGatewayReportsAsOneAreBothTakenOut() {
    var times =
        new ClockJumps(
            0,
            List.of(
                new ClockJumps.Jump(SECOND, 4205 * SECOND, 4200 * SECOND).key(),
                new ClockJumps.Jump(2 * SECOND, 603 * SECOND, 600 * SECOND).key()));
    assertThat(times.elapsedAt(604 * SECOND)).isEqualTo(4 * SECOND);
    assertThat(times.elapsedAt(4206 * SECOND)).isEqualTo(6 * SECOND);
  }
}
