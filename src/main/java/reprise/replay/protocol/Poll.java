package reprise.replay.protocol;

import java.util.List;
import reprise.model.Codec;
import reprise.plan.format.Plan;
import reprise.run.Counts;
import reprise.run.Finding;
import reprise.run.Mark;
import reprise.runtime.Method;

/**
 * The coordinator's call on an agent: which lanes it holds now, and what it has found since the
 * last poll. When an answer is lost, the lanes start again from their marks under new epochs, so
 * that nothing is counted twice or never.
 *
 * @param testDatabase the one that the lanes are for: an agent serves a run on each seat of each
 * @param epoch grows with each poll of a run
 * @param lastChunk the plan's pages after it are fetched only once they are needed. Those of a plan
 *     that grows wait for a later poll.
 */
public record Poll(
    int testDatabase,
    int seat,
    String run,
    long epoch,
    long attempt,
    Plan plan,
    int lastChunk,
    boolean keepFindings,
    List<Lease> lanes) {
  private static final Codec<Plan> PLAN = Codec.json(Plan.class);

  private static final Codec<Lease> LEASE =
      new Codec<>(
          (lease, out) ->
              out.varint(lease.lane)
                  .varint(lease.epoch)
                  .string(lease.gateway)
                  .value(lease.mark, Mark.CODEC),
          in -> new Lease(in.smallVarint(), in.varint(), in.string(), in.value(Mark.CODEC)));

  private static final Codec<Counts> COUNTS =
      new Codec<>(
          (counts, out) ->
              out.varint(counts.requests())
                  .varint(counts.reads())
                  .varint(counts.readsCompared())
                  .varint(counts.matched())
                  .varint(counts.mismatches())
                  .varint(counts.undecidable())
                  .varint(counts.interrupted())
                  .varint(counts.excluded()),
          in ->
              new Counts(
                  in.varint(),
                  in.varint(),
                  in.varint(),
                  in.varint(),
                  in.varint(),
                  in.varint(),
                  in.varint(),
                  in.varint()));

  private static final Codec<Undecided> UNDECIDED =
      new Codec<>(
          (one, out) -> out.int64(one.group).value(one.finding, Finding.CODEC),
          in -> new Undecided(in.int64(), in.value(Finding.CODEC)));

  private static final Codec<LaneNews> NEWS =
      new Codec<>(
          (news, out) ->
              out.value(news.mark, Mark.CODEC)
                  .value(news.counts, COUNTS)
                  .list(news.findings, Finding.CODEC)
                  .list(news.undecided, UNDECIDED),
          in ->
              new LaneNews(
                  in.value(Mark.CODEC),
                  in.value(COUNTS),
                  in.list(Finding.CODEC),
                  in.list(UNDECIDED)));

  /** Refused if the agent has seen a later poll. Any other failure ends the run. */
  public static final Method<Poll, Answer> METHOD =
      Method.of(
          "agent.poll",
          new Codec<>(
              (poll, out) ->
                  out.varint(poll.testDatabase)
                      .varint(poll.seat)
                      .string(poll.run)
                      .varint(poll.epoch)
                      .int64(poll.attempt)
                      .value(poll.plan, PLAN)
                      .signed(poll.lastChunk)
                      .bool(poll.keepFindings)
                      .list(poll.lanes, LEASE),
              in ->
                  new Poll(
                      in.smallVarint(),
                      in.smallVarint(),
                      in.string(),
                      in.varint(),
                      in.int64(),
                      in.value(PLAN),
                      (int) in.signed(),
                      in.bool(),
                      in.list(LEASE))),
          new Codec<>(
              (answer, out) ->
                  out.list(answer.lanes, NEWS)
                      .list(answer.shapes, Codec.STRING)
                      .bytes(answer.latencies)
                      .bytes(answer.sampled)
                      .bool(answer.cutOff)
                      .bool(answer.planLost),
              in ->
                  new Answer(
                      in.list(NEWS),
                      in.list(Codec.STRING),
                      in.bytes(),
                      in.bytes(),
                      in.bool(),
                      in.bool())));

  /** One lane, and where the coordinator knows it to be. */
  public record Lease(int lane, long epoch, String gateway, Mark mark) {}

  /**
   * @param lanes one for each lease, in order
   * @param shapes statement texts that the latencies mention for the first time
   * @param latencies the {@link LatencyCounts} of the requests that these news count
   * @param sampled their {@link SampledRequests}
   * @param cutOff true if the agent cannot reach a gateway or the recorders
   * @param planLost true if a page that it needs is gone, until the plan is built again
   */
  public record Answer(
      List<LaneNews> lanes,
      List<String> shapes,
      byte[] latencies,
      byte[] sampled,
      boolean cutOff,
      boolean planLost) {}

  /** A lane's new mark, and all that was judged between the old one and it. */
  public record LaneNews(
      Mark mark, Counts counts, List<Finding> findings, List<Undecided> undecided) {}

  /** An undecidable request, and the key of its group. */
  public record Undecided(long group, Finding finding) {}
}
