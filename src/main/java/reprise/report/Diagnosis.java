package reprise.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.run.Profile;
import reprise.run.Profile.Example;

/**
 * Why a statement is slower, as far as the two runs have kept it.
 *
 * @param request the ID of one that is slower in B, or null if a run kept none
 * @param sql that request as its client sent it, or null if the capture is gone
 * @param requestMicrosA its latency in A, if A kept that
 * @param planRequestA the request that {@code planA} is for. It is another if A did not explain
 *     this one.
 * @param planChanged whether the operations differ, or null unless there are both plans
 */
public record Diagnosis(
    @Nullable Long request,
    @Nullable String sql,
    List<@Nullable String> parameters,
    @Nullable Long requestMicrosA,
    @Nullable Long requestMicrosB,
    @Nullable String planA,
    @Nullable String planB,
    @Nullable Long planRequestA,
    @Nullable Boolean planChanged,
    ServerUsage server,
    @JsonIgnore List<PlanDiff.Row> plans) {
  static final Diagnosis NONE = timed(null, null, null, ServerUsage.NONE);

  /** The very slowest requests have mostly met a pause. */
  private static final double SLOW = 0.8;

  /** {@code rare} says that only a few of the statement's requests are slower. */
  static Diagnosis of(
      StatementPair pair,
      boolean rare,
      Profile.OfStatement a,
      Profile.OfStatement b,
      Decoder decoder) {
    var server = new ServerUsage(a.usage(), b.usage());
    List<Match> matches =
        b.examples().stream()
            .map(it -> Match.of(it, a.examples()))
            .sorted(
                Comparator.comparing((Match it) -> it.changed() && (rare || it.isExact()))
                    .thenComparing(it -> !rare && it.isExact())
                    .thenComparingLong(Match::lostMicros))
            .toList();
    if (!matches.isEmpty()) {
      return matches.getLast().diagnosis(server, decoder);
    }
    List<StatementPair.Timed> byLoss =
        pair.sampled().stream().sorted(Comparator.comparingDouble(it -> it.b() - it.a())).toList();
    if (byLoss.isEmpty()) {
      return timed(null, null, null, server);
    }
    StatementPair.Timed slow = rare ? byLoss.getLast() : byLoss.get((int) (SLOW * byLoss.size()));
    return timed(slow.request(), Math.round(slow.a()), Math.round(slow.b()), server);
  }

  private static Diagnosis timed(
      @Nullable Long request, @Nullable Long a, @Nullable Long b, ServerUsage server) {
    return new Diagnosis(request, null, List.of(), a, b, null, null, null, null, server, List.of());
  }

  /** One of B's examples, and A's of the same request, or else with the same plan, or else any. */
  private record Match(@Nullable Example a, Example b) {
    static Match of(Example b, List<Example> ofA) {
      return new Match(
          ofA.stream()
              .max(
                  Comparator.comparing((Example it) -> it.request() == b.request())
                      .thenComparing(it -> it.plan().isLike(b.plan())))
              .orElse(null),
          b);
    }

    boolean isExact() {
      return a != null && a.request() == b.request();
    }

    boolean changed() {
      return a != null && !a.plan().isLike(b.plan());
    }

    long lostMicros() {
      return b.micros() - (a == null ? 0 : a.micros());
    }

    Diagnosis diagnosis(ServerUsage server, Decoder decoder) {
      List<PlanDiff.Line> left = a == null ? List.of() : PlanDiff.lines(a.plan(), decoder);
      List<PlanDiff.Line> right = PlanDiff.lines(b.plan(), decoder);
      return new Diagnosis(
          b.request(),
          null,
          List.of(),
          a != null && isExact() ? Long.valueOf(a.micros()) : null,
          b.micros(),
          a == null ? null : text(left),
          text(right),
          a == null ? null : Long.valueOf(a.request()),
          a == null ? null : Boolean.valueOf(changed()),
          server,
          PlanDiff.rows(left, right));
    }

    private static String text(List<PlanDiff.Line> lines) {
      return lines.stream().map(PlanDiff.Line::text).collect(Collectors.joining("\n"));
    }
  }

  Diagnosis with(Mismatch sent) {
    return new Diagnosis(
        request,
        sent.statement(),
        sent.parameters(),
        requestMicrosA,
        requestMicrosB,
        planA,
        planB,
        planRequestA,
        planChanged,
        server,
        plans);
  }

  public String caption() {
    return "Request "
        + request
        + " took "
        + (requestMicrosA == null ? "" : Words.duration((double) requestMicrosA) + " in A and ")
        + Words.duration((double) Objects.requireNonNullElse(requestMicrosB, 0L))
        + " in B";
  }

  /** Empty if there is no plan. */
  public String planNote() {
    if (planChanged == null) {
      return planB == null ? "" : "Only B has a plan.";
    }
    return (planChanged ? "The plan changed." : "The plan is the same.")
        + " A is on the left"
        + (Objects.equals(request, planRequestA)
            ? "."
            : ", and is for request " + planRequestA + ".")
        + (planChanged
            ? ""
            : " A plan shows neither locks nor the work of functions, triggers and foreign keys.");
  }
}
