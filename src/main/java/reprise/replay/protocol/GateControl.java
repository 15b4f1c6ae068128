package reprise.replay.protocol;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Hashes;
import reprise.run.Mark;
import reprise.run.Slice;
import reprise.runtime.Method;

/** What a coordinator, or a user's command, says to a test gateway. */
public final class GateControl {
  /** A run whose coordinator has been silent for this long is no longer running. */
  public static final Duration ABANDONED = Duration.ofSeconds(3);

  /** Shuts out earlier coordinators of the run. */
  public static final Method<Claim, Holding> FENCE =
      Method.of("gate.fence", Codec.json(Claim.class), Codec.json(Holding.class));

  public static final Method<Join, Done> JOIN = Method.of("gate.join", Codec.json(Join.class));

  /** Refused if the gateway does not hold the attempt. */
  public static final Method<Beat, Report> BEAT =
      Method.of("gate.beat", Codec.json(Beat.class), Codec.json(Report.class));

  /** Drops the sessions of the run, if the gateway has any. */
  public static final Method<Claim, Done> LEAVE = Method.of("gate.leave", Codec.json(Claim.class));

  public static final Method<Done, Holding> INQUIRE =
      Method.of("gate.inquire", Codec.DONE, Codec.json(Holding.class));

  /** Leaves word for the coordinator. */
  public static final Method<Wish, Done> WISH = Method.of("gate.wish", Codec.json(Wish.class));

  private GateControl() {}

  /**
   * What stands for an attempt in all messages but its {@link Join}. A back end may put all that
   * its sessions need into the name, which then grows with the schema.
   */
  public static long idOf(String attempt) {
    return Hashes.of(attempt);
  }

  /** A coordinator's right to a run. A higher term wins. {@code seat} is as in {@code Cluster}. */
  public record Claim(String run, long term, int seat) {}

  /**
   * What a gateway holds.
   *
   * @param attempt empty if none, or if it has failed
   * @param status null unless a coordinator is driving the run now
   * @param canJoin whether the attempt that the test database began last can run here
   * @param claims those of all its seats
   */
  public record Holding(
      Claim claim,
      String attempt,
      @Nullable RunStatus status,
      boolean canJoin,
      List<Claim> claims) {}

  /**
   * Starts an attempt.
   *
   * @param number counts the run's attempts, so that a late message cannot bring one back
   * @param lanes those that this gateway runs
   * @param parallelism how many of their steps the graph lets run at once, on average
   * @param marks where each of the plan's lanes starts
   * @param capture the capture's name
   * @param slice null if the whole capture is replayed
   * @param changesFolder where to keep the commits' rows, if the capture has none
   */
  public record Join(
      Claim claim,
      String attempt,
      int number,
      List<String> peers,
      List<Integer> lanes,
      int parallelism,
      List<Mark> marks,
      boolean unordered,
      boolean asyncCommit,
      String capture,
      @Nullable Slice slice,
      @Nullable String changesFolder) {}

  /**
   * The coordinator's heartbeat.
   *
   * @param horizon no step above this position may start
   * @param writeHorizon and above this one only the reads of transactions that have begun
   * @param savedMarks those of a checkpoint that the gateway has not heard of, or none
   * @param status null in the last beat of a coordinator that is stopping
   */
  public record Beat(
      Claim claim,
      long attempt,
      Pace pace,
      long horizon,
      long writeHorizon,
      List<Mark> savedMarks,
      @Nullable RunStatus status) {}

  /**
   * When requests are due.
   *
   * @param version changes whenever the schedule jumps
   * @param held true while no request may start
   * @param speed times production's pace, or 0 for flat out
   * @param captureMicros the moment of the capture that is due now
   */
  public record Pace(long version, boolean held, double speed, long captureMicros) {
    public static final Pace HELD = new Pace(0, true, 0, 0);
  }

  /**
   * The answer to a beat.
   *
   * @param oldest this gateway's unfinished step with the lowest position
   * @param nextDueMicros the earliest capture time among steps that wait for nothing else
   * @param starved true if a lane is waiting for its agent, or a paced start for logins
   * @param silentPeers gateways that have not answered this one for some time
   * @param outOfReach what else its sessions cannot reach, in words
   * @param times a {@link GateTimes} of the requests since the last beat
   */
  public record Report(
      Oldest oldest,
      long nextDueMicros,
      int running,
      boolean starved,
      List<String> silentPeers,
      List<String> outOfReach,
      @Nullable Broken broken,
      @Nullable Wish wish,
      byte[] times) {}

  /** {@code waitsFor} is in words for the user. */
  public record Oldest(long position, long startMicros, String waitsFor) {
    public static final Oldest NONE = new Oldest(Long.MAX_VALUE, 0, "nothing");
  }

  /**
   * Why the attempt cannot go on.
   *
   * @param cutOff whether this gateway could not reach the database
   * @param sessionLost whether a connection to it has ended
   * @param underWay the steps that were running on such connections
   */
  public record Broken(
      String why, Failure.Code cause, boolean cutOff, boolean sessionLost, List<Long> underWay) {
    public static Broken by(Throwable error, long position) {
      Failure.Code code = Failure.codeOf(error);
      boolean ran = code == Failure.Code.REQUEST_LOST;
      return new Broken(
          Failure.describe(error),
          code,
          Failure.is(Failure.Kind.UNREACHABLE, error),
          ran || code == Failure.Code.SESSION_LOST,
          ran ? List.of(position) : List.of());
    }

    public Broken and(Broken later) {
      return new Broken(
          why,
          cause,
          cutOff,
          sessionLost || later.sessionLost,
          Stream.concat(underWay.stream(), later.underWay.stream()).toList());
    }
  }

  /** What a user wants of a running replay. */
  public enum Wish {
    PAUSE,
    RESUME,
    CANCEL
  }
}
