package reprise.postgres.replay;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.base.Beginning;
import reprise.postgres.base.End;
import reprise.postgres.objects.Catalog;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.Heard;
import reprise.postgres.server.OffLoop;
import reprise.postgres.server.ServerUrl;
import reprise.vault.Vault;

/**
 * Compares a run's notifications with those that production's sessions got. It listens on their
 * channels throughout, whereas those sessions may not have, so only a missing one is a difference.
 */
final class Notifications {
  /** Bounds the memory. Later ones are not compared. */
  private static final int MOST = 4 << 20;

  /** A gateway's estimate of the server's clock may lag by this, besides its drift. */
  private static final long LAG_MICROS = 1_000_000;

  /** What is known of one of production's notifications. */
  private enum State {
    DUE,
    /** It may be from just after the capture's end. */
    LATE,
    SENT
  }

  /** By channel, and by the hash of the payload. */
  private final Map<String, Long2ObjectMap<State>> states = new TreeMap<>();

  /**
   * The channels on which the run has sent others too, or a payload came an unknown number of
   * times.
   */
  private final Set<String> inexact = new HashSet<>();

  private final OffLoop loop;
  private @Nullable Listening listening;

  /** Reads production's. Gateways record on for a while after a capture's end. */
  Notifications(OffLoop loop, Vault vault, String folder) {
    this.loop = loop;
    List<String> keys = loop.call(() -> vault.keys(folder, Heard.KEYS));
    if (keys.isEmpty()) {
      return;
    }
    long start = Beginning.read(loop, vault, folder).moment().snapshot().clock();
    long end = End.read(loop, vault, folder).moment().snapshot().clock();
    long surelyBefore = end - LAG_MICROS - Drift.bothWays(end - start);
    keys.stream()
        .flatMap(key -> Heard.read(loop.require(vault, folder, key)).stream())
        .filter(it -> it.time() < end)
        .limit(MOST)
        .forEach(it -> expect(it, it.time() < surelyBefore ? State.DUE : State.LATE));
  }

  private void expect(Heard.Notification heard, State state) {
    var payloads = states.computeIfAbsent(heard.channel(), _ -> new Long2ObjectOpenHashMap<>());
    if (payloads.putIfAbsent(heard.payloadHash(), state) != null) {
      inexact.add(heard.channel());
    }
  }

  /** Returns once it listens, which it does until {@link #findings} is asked. */
  void listen(ServerUrl url) {
    if (!states.isEmpty()) {
      listening = loop.call(() -> Listening.open(loop.env(), url, states.keySet(), this::take));
    }
  }

  /** Ends the listening, and says in words what differs or could not be compared. */
  List<String> findings(Catalog production, Catalog test, Set<String> changedCode) {
    boolean whole = listening != null && loop.call(listening::end);
    var findings = new ArrayList<String>();
    var alike = new HashSet<String>();
    states.forEach(
        (channel, payloads) -> {
          long missing = payloads.values().stream().filter(State.DUE::equals).count();
          if (missing > 0) {
            findings.add(
                (whole
                        ? "%d of the %d notifications that production's sessions got on the channel"
                            + " %s were not sent"
                        : "%d of the %d notifications on the channel %s were not compared, since"
                            + " the run was interrupted")
                    .formatted(missing, payloads.size(), channel));
          } else if (!inexact.contains(channel) && !payloads.containsValue(State.LATE)) {
            alike.add(channel);
          }
        });
    if (findings.isEmpty() && !changedCode.isEmpty()) {
      Map<String, Set<String>> notifiers = Notifiers.of(production, test);
      List<String> unproved =
          changedCode.stream()
              .filter(name -> !alike.containsAll(notifiers.getOrDefault(name, Set.of())))
              .sorted()
              .toList();
      if (!unproved.isEmpty()) {
        findings.add(
            "the changed code of %s sends notifications, which could not be shown to be production's"
                .formatted(String.join(", ", unproved)));
      }
    }
    return findings;
  }

  private void take(String channel, String payload) {
    Long2ObjectMap<State> payloads = states.get(channel);
    State before = payloads == null ? null : payloads.replace(Hashes.of(payload), State.SENT);
    if (before == null || before == State.SENT) {
      inexact.add(channel);
    }
  }
}
