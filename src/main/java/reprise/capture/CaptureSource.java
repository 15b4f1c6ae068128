package reprise.capture;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Uncertainty.Cause;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.TableDigests;
import reprise.runtime.Progress;

/** A production database and its gateways, as {@code capture start} and {@code stop} see them. */
public interface CaptureSource {
  int PATIENCE_SECONDS = 60;
  int MOST_ADDED_MILLIS = 10;

  int SEGMENT_SECONDS = 10;

  /** A start or a salvage wants another try in a new folder. */
  final class TryAgain extends RuntimeException {
    public TryAgain() {
      super("the start gave way to production", null, false, false);
    }
  }

  /** Limits a start's wait for long transactions to end, if this source must wait for them. */
  default void waitAtMost(Duration time) {}

  /** Keeps a start from using logical decoding, if this source has that. */
  default void withoutDecoding() {}

  /** Sets the time between a capture's seams. With zero it has none, and the stop orders it all. */
  default void sealEvery(Duration time) {}

  /** Has what is ordered freed from the raw streams even while the recorders have room. */
  default void freeRaw() {}

  /** Has the recording pause whenever it adds more than this to the mean statement. */
  default void addAtMost(Duration latency) {
    throw Failure.badInput("--max-added-latency is for PostgreSQL: the store needs no probes");
  }

  /** Fails unless this process could reach production for a stop. */
  default CompletableFuture<?> requireReach() {
    return recording();
  }

  /** Keeps a start and its stop from reading the rows that a physical clone has. */
  default void withoutCopy() {
    throw Failure.badInput("--no-copy is for PostgreSQL: the store has no physical clones");
  }

  /** Lets a start and its stop read tables whose owners could gain rights by that. */
  default void trustOwners() {
    throw Failure.badInput("--trust is for PostgreSQL: the store runs no code of yours");
  }

  /** Empty if this source's captures are all alike in that. */
  default CompletableFuture<Optional<Basis>> basisOf(Manifest capture) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Starts recording into a vault folder, and saves the exact starting state there as blobs {@code
   * base/0}, {@code base/1} and so on. If it fails, nothing is left recording. It may fail with
   * {@link TryAgain}.
   */
  CompletableFuture<Opening> start(String folder);

  /** Stops recording and has every gateway seal its stream. It may be repeated. */
  CompletableFuture<Closing> stop(String folder, Opening opening, Progress progress);

  /** Comes once the capture has its verdict. A stop may read on for what no follower waits for. */
  default CompletableFuture<Done> finishReading(Progress progress) {
    return CompletableFuture.completedFuture(Done.DONE);
  }

  /**
   * Writes what can be used of a capture with gaps into a new folder, which has its base already.
   * It is refused if nothing can, and may fail with {@link TryAgain}.
   */
  default CompletableFuture<Closing> salvage(Manifest capture, String folder, Progress progress) {
    return CompletableFuture.failedFuture(Salvaged.nothing(capture, "it has no source"));
  }

  /**
   * Ends the recording into this folder, and frees all that it or its commands hold on production.
   * It needs no gateway to answer. It may be repeated, and does nothing if that start never began
   * or another folder is being recorded. It fails if something is still held.
   */
  CompletableFuture<Done> abandon(String folder);

  /** Why {@link #abandon} could not ask production whether it is free, if it could not. */
  default Optional<String> unchecked() {
    return Optional.empty();
  }

  /** Adds what it knows of a recording, besides that which is in the capture's own streams. */
  default CompletableFuture<CaptureStatus> soFar(Manifest capture) {
    return CompletableFuture.completedFuture(new CaptureStatus(capture));
  }

  /** The folders that are being recorded into, as far as it can tell without the recorders. */
  CompletableFuture<List<String>> recording();

  /**
   * @param backend {@code store} or {@code postgres}, or {@code import} for stamps alone
   * @param database identifies the production database, so that replay can refuse it
   */
  record Opening(
      String backend, String database, long wallMicros, int baseParts, TableDigests digests) {}

  /**
   * @param streams one for every gateway incarnation that could serve in the window. The capture is
   *     complete only if each is sealed and has no hole.
   * @param gaps those that the source itself knows of
   * @param caveats what cannot be replayed exactly, named before a replay starts
   * @param commits how many commits the database made in the window, if it can tell. The streams
   *     must hold as many requests whose keys are commits' own.
   * @param uncertainties all but the gaps
   * @param salvaged null unless it was made from a capture with gaps
   * @param placedReads how many reads a replay must try in several places
   */
  record Closing(
      List<String> streams,
      long wallMicros,
      TableDigests digests,
      List<Gap> gaps,
      List<Caveat> caveats,
      @Nullable Long commits,
      List<Uncertainty> uncertainties,
      @Nullable Salvaged salvaged,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) long placedReads) {
    public Closing(
        List<String> streams,
        long wallMicros,
        TableDigests digests,
        List<Gap> gaps,
        List<Caveat> caveats,
        @Nullable Long commits,
        List<Uncertainty> uncertainties,
        @Nullable Salvaged salvaged) {
      this(streams, wallMicros, digests, gaps, caveats, commits, uncertainties, salvaged, 0);
    }

    public Closing(
        List<String> streams,
        long wallMicros,
        TableDigests digests,
        List<Gap> gaps,
        List<Caveat> caveats,
        @Nullable Long commits,
        List<Uncertainty> uncertainties) {
      this(streams, wallMicros, digests, gaps, caveats, commits, uncertainties, null);
    }

    public Closing(
        List<String> streams,
        long wallMicros,
        TableDigests digests,
        List<Gap> gaps,
        List<Caveat> caveats) {
      this(streams, wallMicros, digests, gaps, caveats, null, List.of());
    }

    /** Formats 1 to 3 have one {@code doubt} and their caveats' tables, with no positions. */
    @JsonCreator
    static Closing stored(
        @JsonProperty("streams") List<String> streams,
        @JsonProperty("wall_micros") long wallMicros,
        @JsonProperty("digests") TableDigests digests,
        @JsonProperty("gaps") List<Gap> gaps,
        @JsonProperty("caveats") List<Caveat> caveats,
        @JsonProperty("commits") @Nullable Long commits,
        @JsonProperty("uncertainties") @Nullable List<Uncertainty> uncertainties,
        @JsonProperty("salvaged") @Nullable Salvaged salvaged,
        @JsonProperty("placed_reads") @Nullable Long placedReads,
        @JsonProperty("doubt") @Nullable String doubt) {
      if (uncertainties == null) {
        uncertainties =
            Stream.concat(
                    Stream.ofNullable(doubt).map(it -> Uncertainty.whole(Cause.UNSTATED_DOUBT, it)),
                    caveats.stream()
                        .map(
                            it ->
                                Uncertainty.since(
                                    1, Cause.UNREPEATABLE_WRITE, it.reason, it.tables)))
                .toList();
      }
      return new Closing(
          streams,
          wallMicros,
          digests,
          gaps,
          caveats,
          commits,
          uncertainties,
          salvaged,
          Objects.requireNonNullElse(placedReads, 0L));
    }

    /** Its uncertainties that have this effect. */
    public List<Uncertainty> with(Uncertainty.Effect effect) {
      return uncertainties.stream().filter(it -> it.cause().effect == effect).toList();
    }

    /** Whether a table's rows may differ from production's at any of these requests. */
    public boolean taints(String table, long first, long last) {
      return with(Uncertainty.Effect.TAINT).stream()
          .anyMatch(it -> it.reaches(table) && it.reaches(first, last));
    }

    /** What a salvaged capture lacks. */
    public List<Gap> missing() {
      return salvaged == null ? List.of() : salvaged.missing();
    }

    /** Whether it ends where nobody has digested production's rows. */
    public boolean endsEarly() {
      return salvaged != null && salvaged.endsEarly();
    }

    public Closing with(Salvaged origin) {
      return new Closing(
          streams, wallMicros, digests, gaps, caveats, commits, uncertainties, origin, placedReads);
    }

    public Closing doubting(List<Uncertainty> more) {
      List<Uncertainty> all = Stream.concat(uncertainties.stream(), more.stream()).toList();
      return new Closing(
          streams, wallMicros, digests, gaps, caveats, commits, all, salvaged, placedReads);
    }

    Closing withStreams(List<String> all) {
      return new Closing(
          all, wallMicros, digests, gaps, caveats, commits, uncertainties, salvaged, placedReads);
    }
  }

  /**
   * Requests that may turn out undecidable for one reason.
   *
   * @param tables those whose rows they may leave unlike production's, or {@code *} for all
   * @param comparesRows whether other rows in their results are a mismatch all the same. Captures
   *     before PostgreSQL's format 14 do not say.
   */
  record Caveat(
      String reason, String example, long requests, List<String> tables, Boolean comparesRows) {
    public Caveat {
      comparesRows = Objects.requireNonNullElse(comparesRows, false);
    }
  }
}
