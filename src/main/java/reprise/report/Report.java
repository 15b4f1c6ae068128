package reprise.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.capture.Gap;
import reprise.run.RunResult.FinalState;
import reprise.run.RunResult.Verdict;
import reprise.run.Slice;

/**
 * All that is reported of one run: the content of {@code report.json}, and what the other outputs
 * are drawn from. {@code captured = requests + notReplayed}, and {@code requests = matched +
 * mismatches + undecidable + interrupted + excluded}.
 *
 * @param version of this format
 * @param reason why the run is inconclusive, or else a note to read the verdict with, or empty
 * @param stretch the part of the capture that was replayed, or null for all of it
 * @param slices how many the capture was cut into, or 0 if it was replayed whole
 * @param pace how the run was paced, in words
 * @param fault what {@code --inject} planted, or empty
 * @param exclusions the clients whose reads were left out, as {@code --exclude} names them
 * @param values false if parameters, literals, rows and error messages are left out
 * @param placedReads those of the whole capture that may match in any of several places
 * @param reachPercent the least share of requests in which a difference would have counted
 * @param waived the mismatches that {@code --waive} covers, which the three lists before leave out
 * @param undecidableStatements in the order of their first requests
 * @param untested what a change may reach, and the run could not test
 * @param notTested what no run on this back end can test, whatever has changed
 * @param undecidableList the path of the file that lists those for {@code --accept}, if any
 * @param missing what the capture lacks, if it was salvaged
 * @param path the critical path of the whole capture
 */
public record Report(
    int version,
    String run,
    @Nullable String label,
    String capture,
    Verdict verdict,
    String reason,
    @JsonIgnore String reasonWithoutValues,
    @Nullable Slice stretch,
    int slices,
    Instant started,
    String pace,
    boolean asyncCommit,
    String fault,
    boolean values,
    long captured,
    long notReplayed,
    long requests,
    long matched,
    long mismatches,
    long undecidable,
    long interrupted,
    long excluded,
    List<String> exclusions,
    long reads,
    long readsCompared,
    long placedReads,
    double reachPercent,
    FinalState finalState,
    List<String> differingTables,
    double seconds,
    long longestStallMs,
    int takeovers,
    int attempts,
    List<Group> firstCauses,
    List<Group> knockOns,
    List<ErrorChange> errors,
    List<Waived> waived,
    List<UndecidableStatement> undecidableStatements,
    List<Untested> untested,
    List<String> notTested,
    @Nullable String undecidableList,
    List<Caveat> caveats,
    List<Gap> missing,
    Speed speed,
    PathMakeup path) {
  static final int VERSION = 1;

  /** A replay's sessions log in from a test gateway, with the test URL's password. */
  static final String LOGINS =
      "the clients' own logins, with their passwords, certificates and rules in pg_hba.conf. Log in"
          + " once as each client, from its own machine.";

  /** The mismatches of one statement shape. */
  public record Group(String statement, long count, long firstRequest, List<Mismatch> examples) {
    public static long total(List<Group> groups) {
      return groups.stream().mapToLong(Group::count).sum();
    }
  }

  /** Requests of one shape whose SQLSTATE differs in the same way. Success is an empty one. */
  public record ErrorChange(
      Kind kind, String statement, String expected, String actual, long count, long firstRequest) {
    /** Which side failed: the replay, production, or both in different ways. */
    public enum Kind {
      NEW,
      VANISHED,
      CHANGED
    }
  }

  /** The mismatches of one statement that is known to differ. */
  public record Waived(
      String name, String statement, String reason, long count, long firstRequest) {
    static long total(List<Waived> all) {
      return all.stream().mapToLong(Waived::count).sum();
    }

    Waived andOne() {
      return new Waived(name, statement, reason, count + 1, firstRequest);
    }

    String inWords(Decoder decoder) {
      return "Waived: %s of %s, %s. The reason: %s"
          .formatted(
              Words.count(count, "mismatch", "mismatches"),
              name,
              Words.label(decoder.label(statement), 80),
              reason);
    }
  }

  /** An {@link reprise.run.UntestedPart}. {@code name} is what {@code --accept} knows it by. */
  public record Untested(String name, String what, boolean accepted) {
    public String title() {
      return name + (accepted ? ", accepted" : ", not accepted");
    }
  }

  /** A reason why up to that many requests cannot be repeated exactly. */
  public record Caveat(String reason, String example, long requests) {}

  /** What stands behind the verdict, each with what to do next. */
  @JsonProperty
  public List<Reason> reasons() {
    return reasons(true);
  }

  /** Without {@code withValues}, it leaves out those that the report holds. */
  List<Reason> reasons(boolean withValues) {
    return Stream.concat(
            Reason.all(this, withValues ? reason : reasonWithoutValues).stream(),
            waived.stream().map(it -> new Reason(it.inWords(new Decoder(withValues)), "")))
        .toList();
  }

  /** What the verdict means, in one line. */
  public String headline() {
    String state = Words.lower(finalState) + ".";
    String butWaived =
        waived.isEmpty() ? "" : " but for " + Words.count(Waived.total(waived)) + " waived";
    String grounds =
        switch (verdict) {
          case CONSISTENT ->
              undecidable == 0 && excluded == 0
                  ? "Every read returned what it did in production"
                      + butWaived
                      + ", and the final state is "
                      + state
                  : "Every request that could be judged matched"
                      + butWaived
                      + ", and the final state is "
                      + state
                      + (undecidable == 0
                          ? ""
                          : " " + Words.count(undecidable) + " could not be judged.");
          case REGRESSIONS -> regressions();
          case REFUSED, INCONCLUSIVE -> "The run neither shows a regression nor rules one out.";
        };
    return Stream.of(
            stretchNote(),
            grounds,
            exclusionsNote(),
            untestedNote(),
            slicesNote(),
            Words.missing(missing).strip())
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining(" "));
  }

  public String reachNote() {
    return String.format(
        Locale.ROOT,
        "A difference would have counted in at least %.1f%% of requests.",
        reachPercent);
  }

  private String exclusionsNote() {
    return exclusions.isEmpty()
        ? ""
        : "Left out: %s of %s."
            .formatted(
                Words.count(excluded, "read", "reads"),
                Words.visible(String.join(", ", exclusions)));
  }

  public String title() {
    return Words.title(run, label);
  }

  private String untestedNote() {
    return verdict != Verdict.CONSISTENT || untested.isEmpty()
        ? ""
        : Words.count(untested.size(), "part was", "parts were") + " not tested.";
  }

  private String slicesNote() {
    return slices == 0
        ? ""
        : "The run was cut into "
            + Words.count(slices, "slice", "slices")
            + ", each started from production's rows.";
  }

  private String stretchNote() {
    return stretch == null
        ? ""
        : "This verdict covers only the transactions that begin from request "
            + stretch.from()
            + " to "
            + stretch.until()
            + ".";
  }

  private String regressions() {
    String requestsPart =
        mismatches == 0
            ? "Every compared request matched."
            : Words.count(mismatches - Waived.total(waived), "request", "requests")
                + " did not return what production did, from "
                + Words.count(Group.total(firstCauses), "first cause.", "first causes.")
                + (waived.isEmpty()
                    ? ""
                    : " That leaves out " + Words.count(Waived.total(waived)) + " waived.");
    return differingTables.isEmpty()
        ? requestsPart
        : requestsPart
            + " The final state of "
            + Words.count(differingTables.size(), "table", "tables")
            + " differs.";
  }

  /** Says how to accept the undecidable statements, or is empty if all are accepted. */
  public String acceptAdvice() {
    return undecidableStatements.stream().allMatch(UndecidableStatement::accepted)
            && untested.stream().allMatch(Untested::accepted)
        ? ""
        : "To accept them, review this list and give it to `report --accept` or `reprise replay"
            + " --accept`: "
            + undecidableList;
  }

  /** Says how many undecidable requests are under no statement, or is empty. */
  public String unlistedNote() {
    long unlisted =
        undecidable - undecidableStatements.stream().mapToLong(UndecidableStatement::count).sum();
    return unlisted <= 0
        ? ""
        : "The run counted "
            + Words.count(unlisted, "undecidable request", "undecidable requests")
            + " without keeping the statement: it was unordered, or made by an older Reprise.";
  }

  Stream<Mismatch> firstCauseExamples() {
    return firstCauses.stream().flatMap(group -> group.examples().stream());
  }
}
