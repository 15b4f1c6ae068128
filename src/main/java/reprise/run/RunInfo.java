package reprise.run;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.plan.format.Plan;

/**
 * What a run set out to do.
 *
 * @param capture the capture's name
 * @param speed times production's pace, or 0 for flat out
 * @param fault what {@code --inject} planted, or empty
 * @param allowUndecidable the percentage of requests that may be undecidable in a consistent run
 * @param slice the part of the capture that it replays, or null for all of it
 * @param asyncCommit whether the test database may confirm commits before they are durable
 * @param cuts in a sliced run, where each slice begins and then where the last ends; else empty
 * @param timing rises whenever a release changes what a request's latency includes
 * @param seats how many slices run at once on each test database's server
 * @param exclusions the clients whose reads it leaves out
 * @param label what the user calls it
 */
public record RunInfo(
    String run,
    String capture,
    Plan plan,
    Instant started,
    boolean restore,
    double speed,
    boolean skipIdle,
    boolean unordered,
    String fault,
    double allowUndecidable,
    @Nullable Slice slice,
    List<Long> cuts,
    Boolean asyncCommit,
    Integer timing,
    Integer seats,
    List<Exclusion> exclusions,
    @Nullable String label) {
  /** From here on, a latency on the store has no gateway's hops. */
  public static final int TIMED_BESIDE_SEQUENCER = 2;

  /** From here on, a latency on PostgreSQL leaves out the time for mending. */
  public static final int TIMED_WITHOUT_MENDING = 3;

  /** A run of an earlier release lacks some of the last five. */
  public RunInfo {
    // Asynchronous commits came with the replay beside the sequencer.
    timing = Objects.requireNonNullElse(timing, asyncCommit == null ? 1 : TIMED_BESIDE_SEQUENCER);
    seats = Objects.requireNonNullElse(seats, 1);
    exclusions = Objects.requireNonNullElse(exclusions, List.of());
    cuts = Objects.requireNonNullElse(cuts, List.of());
    asyncCommit = Objects.requireNonNullElse(asyncCommit, false);
  }

  /** A run of the whole capture on one test database. */
  public RunInfo(
      String run,
      String capture,
      Plan plan,
      Instant started,
      boolean restore,
      double speed,
      boolean skipIdle,
      boolean unordered,
      String fault,
      double allowUndecidable) {
    this(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        null,
        List.of(),
        false,
        TIMED_WITHOUT_MENDING,
        1,
        List.of(),
        null);
  }

  /** How many slices the run is cut into, or 0 if it is not sliced. */
  public int slices() {
    return Math.max(0, cuts.size() - 1);
  }

  /** Empty if it is not sliced. */
  public List<Slice> allSlices() {
    return IntStream.range(0, slices())
        .mapToObj(it -> new Slice(cuts.get(it), cuts.get(it + 1) - 1))
        .toList();
  }

  /** Whether it is a try at one slice of a sliced run. */
  public boolean triesASlice() {
    return RunFolder.isTry(run);
  }

  /** The run that this is a try of, or else its own name. */
  public String wholeRun() {
    return run.split("/", -1)[0];
  }

  public RunInfo withSlice(Slice part) {
    return new RunInfo(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        part,
        cuts,
        asyncCommit,
        timing,
        seats,
        exclusions,
        label);
  }

  public RunInfo withLabel(@Nullable String text) {
    return new RunInfo(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        slice,
        cuts,
        asyncCommit,
        timing,
        seats,
        exclusions,
        text);
  }

  public RunInfo excluding(List<Exclusion> clients) {
    return new RunInfo(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        slice,
        cuts,
        asyncCommit,
        timing,
        seats,
        clients,
        label);
  }

  public RunInfo withAsyncCommit(boolean async) {
    return new RunInfo(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        slice,
        cuts,
        async,
        timing,
        seats,
        exclusions,
        label);
  }

  public RunInfo withCuts(List<Long> positions) {
    return withCuts(positions, 1);
  }

  public RunInfo withCuts(List<Long> positions, int atOnce) {
    return new RunInfo(
        run,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        slice,
        positions,
        asyncCommit,
        timing,
        atOnce,
        exclusions,
        label);
  }

  /** A try at one of this run's slices. The undecidable share is judged over the whole run. */
  public RunInfo tryAt(int index, String name) {
    var part = new Slice(cuts.get(index), cuts.get(index + 1) - 1);
    return new RunInfo(
        name,
        capture,
        plan,
        started,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        100,
        part,
        List.of(),
        asyncCommit,
        timing,
        seats,
        exclusions,
        label);
  }

  /** Another run with the same options. */
  public RunInfo again(String name, Instant when, Plan itsPlan) {
    return new RunInfo(
        name,
        capture,
        itsPlan,
        when,
        restore,
        speed,
        skipIdle,
        unordered,
        fault,
        allowUndecidable,
        slice,
        cuts,
        asyncCommit,
        timing,
        seats,
        exclusions,
        label);
  }
}
