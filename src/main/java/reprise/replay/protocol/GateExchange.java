package reprise.replay.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteReader;
import reprise.model.ByteWriter;
import reprise.model.Codec;
import reprise.model.Outcome;
import reprise.plan.format.Page;
import reprise.runtime.Method;

/**
 * An agent's trade with a gateway: pages for results. Repeating one changes nothing. A page's
 * results are one {@link #writeResult entry} for each of its steps, in the page's order.
 */
public record GateExchange(long attempt, List<Offer> lanes) {
  private static final Codec<Page> PAGE =
      new Codec<>(
          (page, out) -> out.varint(page.number()).bool(page.last()).bytes(page.bytes()),
          in -> new Page(in.varint(), in.bool(), in.bytes()));

  private static final Codec<Offer> OFFER =
      new Codec<>(
          (offer, out) ->
              out.varint(offer.lane)
                  .varint(offer.epoch)
                  .varint(offer.fromPage)
                  .varint(offer.fromByte)
                  .varint(offer.largeAt)
                  .list(offer.pages, PAGE),
          in ->
              new Offer(
                  in.smallVarint(),
                  in.varint(),
                  in.varint(),
                  in.smallVarint(),
                  in.varint(),
                  in.list(PAGE)));

  private static final Codec<Results> RESULTS =
      new Codec<>(
          (results, out) -> out.varint(results.page).bytes(results.bytes),
          in -> new Results(in.varint(), in.bytes()));

  private static final Codec<Answer> ANSWER =
      new Codec<>(
          (answer, out) ->
              out.bool(answer.fenced)
                  .signed(answer.lastPage)
                  .signed(answer.room)
                  .list(answer.results, RESULTS),
          in -> new Answer(in.bool(), in.signed(), in.signed(), in.list(RESULTS)));

  /** Answers each offer in turn. Refused if the gateway does not hold the attempt. */
  public static final Method<GateExchange, List<Answer>> METHOD =
      Method.of(
          "gate.exchange",
          new Codec<>(
              (exchange, out) -> out.int64(exchange.attempt).list(exchange.lanes, OFFER),
              in -> new GateExchange(in.int64(), in.list(OFFER))),
          new Codec<>((answers, out) -> out.list(answers, ANSWER), in -> in.list(ANSWER)));

  /**
   * A lane's next pages, and the place from which the agent wants its results.
   *
   * @param largeAt the first position of a large page that is next, offered or not, or else 0
   */
  public record Offer(
      int lane, long epoch, long fromPage, int fromByte, long largeAt, List<Page> pages) {}

  /**
   * @param fenced true if the lane has moved to a higher epoch
   * @param lastPage the last page that the gateway has, or -1
   * @param room the weight of the pages that it has room for, or {@link #NEEDED}
   */
  public record Answer(boolean fenced, long lastPage, long room, List<Results> results) {
    /** Nothing is unfinished before the offer's large page, so there is room for it. */
    public static final long NEEDED = -1;

    public static final Answer FENCED = new Answer(true, -1, 0, List.of());
  }

  /** The next whole entries of one page. */
  public record Results(long page, byte[] bytes) {}

  /** The outcome is null for a join node, and for a step that an earlier attempt settled. */
  public static void writeResult(@Nullable Outcome outcome, ByteWriter out) {
    out.bool(outcome != null);
    if (outcome != null) {
      outcome.writeTo(out);
    }
  }

  public static @Nullable Outcome readResult(ByteReader in) {
    return in.bool() ? Outcome.readFrom(in) : null;
  }
}
