package reprise.replay.agent;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.replay.protocol.GateExchange;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.runtime.RpcClient;

/**
 * Trades with one gateway for all of an agent's lanes on it. No request waits for a trade, so they
 * are only as frequent as it takes to keep the busiest lane's pages ahead.
 */
final class GatewayFeeder {
  private static final Duration OVERDUE = Duration.ofSeconds(1);

  /** Long, since hundreds of agents that all connect and offer again keep a busy gateway busy. */
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private static final int OFFER_BYTES = 1 << 20;
  private static final int BRISK_MILLIS = 4;
  private static final int SLOWEST_MILLIS = 128;

  private final Env env;
  private final RpcClient gateway;
  private final List<LaneFeed> feeds = new ArrayList<>();
  private int pauseMillis = BRISK_MILLIS;
  private Env.@Nullable Timer slowTimer;
  private boolean active;

  /** When the trade that is under way began. */
  private @Nullable Long sentNanos;

  GatewayFeeder(Env env, Node node) {
    this.env = env;
    gateway = new RpcClient(env, node.control());
  }

  void add(LaneFeed feed) {
    feeds.add(feed);
    if (!active) {
      active = true;
      env.execute(this::trade);
    }
  }

  /** Whether a lane has waited too long for the trade that is under way. */
  boolean isOverdue() {
    long since = env.nanoTime() - OVERDUE.toNanos();
    return sentNanos != null
        && sentNanos - since < 0
        && feeds.stream().anyMatch(feed -> !feed.isClosed() && feed.takenNanos - since < 0);
  }

  /** Cuts a long pause short, because a page has arrived. */
  void hurry() {
    if (slowTimer != null) {
      slowTimer.cancel();
      pause(BRISK_MILLIS);
    }
  }

  private void trade() {
    slowTimer = null;
    feeds.removeIf(LaneFeed::isClosed);
    active = !feeds.isEmpty();
    if (!active) {
      return;
    }
    // Takes turns at being first, since the room in a message goes to the first lanes.
    Collections.rotate(feeds, 1);
    List<LaneFeed> trading = feeds.stream().filter(LaneFeed::wantsExchange).toList();
    if (trading.isEmpty()) {
      pause(SLOWEST_MILLIS);
      return;
    }
    var offers = new ArrayList<GateExchange.Offer>();
    int room = OFFER_BYTES;
    for (LaneFeed feed : trading) {
      offers.add(feed.offer(room));
      room -= offers.getLast().pages().stream().mapToInt(page -> page.bytes().length).sum();
    }
    var exchange = new GateExchange(trading.getFirst().attempt, offers);
    sentNanos = env.nanoTime();
    Futures.detach(
        env,
        gateway
            .call(GateExchange.METHOD, exchange, TIMEOUT)
            .handle((answers, error) -> traded(trading, answers, error)));
  }

  private Done traded(
      List<LaneFeed> trading, List<GateExchange.Answer> answers, @Nullable Throwable error) {
    sentNanos = null;
    if (error != null) {
      trading.forEach(LaneFeed::missedGateway);
      pause(SLOWEST_MILLIS);
      return Done.DONE;
    }
    boolean busy = false;
    for (int i = 0; i < trading.size(); i++) {
      busy |= trading.get(i).accept(answers.get(i));
    }
    pauseMillis =
        Math.clamp(busy ? pauseMillis / 2 : pauseMillis + 1 + pauseMillis / 8, 1, SLOWEST_MILLIS);
    pause(trading.stream().anyMatch(LaneFeed::hasUnsentPages) ? 1 : pauseMillis);
    return Done.DONE;
  }

  private void pause(int millis) {
    Env.Timer timer = env.schedule(Duration.ofMillis(millis), this::trade);
    slowTimer = millis > BRISK_MILLIS ? timer : null;
  }
}
