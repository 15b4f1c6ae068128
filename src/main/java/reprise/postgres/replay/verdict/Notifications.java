package reprise.postgres.replay.verdict;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Channels;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.raw.Drift;
import reprise.postgres.raw.ReceivedNotifications;
import reprise.postgres.replay.change.Notifiers;
import reprise.postgres.state.describe.Needs;
import reprise.postgres.state.stored.CaptureStart;
import reprise.postgres.state.stored.StoredCapture;
import reprise.run.RunInfo;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Futures;

/**
 * Compares a run's notifications with those that production's sessions got. It listens on their
 * channels throughout, whereas those sessions may not have, so only a missing one is a difference.
 * Where payloads are nondeterministic, any other one makes up for a missing one.
 */
public final class Notifications {
  private static final String SHARES = "notifications";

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

  /** By channel, how many the run has sent that stand for none of production's. */
  private final Map<String, Long> others = new HashMap<>();

  /** The channels whose payloads were not compared, once {@link #findings} has been asked. */
  private final Set<String> uncompared = new TreeSet<>();

  /** By channel, how many are missing that an undecidable statement may have been due to send. */
  private final Map<String, Long> excused = new TreeMap<>();

  private final CaptureStart capture;
  private final OffLoop loop;

  /** Whether it has listened throughout. */
  private boolean whole;

  private boolean leftOut;
  private @Nullable Pool pool;

  private record Pool(Runs runs, RunInfo attempt) {}

  /**
   * What one slice has heard.
   *
   * @param sent a bit for each of production's
   * @param undecidable those of the statements that send such payloads which it could not judge
   * @param unmatched all hashes by channel, from a slice that ran while production's were unknown
   */
  record Share(
      Slice slice,
      boolean whole,
      byte[] sent,
      Map<String, Long> others,
      Set<String> undecidable,
      Map<String, long[]> unmatched) {}

  private @Nullable Listening listening;

  /** The channels that it listens on, and the blobs of production's that name them. */
  private final Set<String> channels = new HashSet<>();

  private final Set<String> surveyed = new HashSet<>();

  /** What the run has sent while production's are unknown, and null once they are known. */
  private volatile @Nullable Map<String, LongList> early = new HashMap<>();

  private int earlyCount;

  public Notifications(CaptureStart capture) {
    this.capture = capture;
    loop = capture.loop;
  }

  /** Reads production's, once. Gateways record on for a while after a capture's end. */
  public void expect(StoredCapture stopped) {
    if (early == null || stopped.isPrefix()) {
      return;
    }
    List<String> keys = keysOf(capture);
    if (!keys.isEmpty()) {
      long start = capture.moment().snapshot().clock();
      long end = stopped.end.moment().snapshot().clock();
      long surelyBefore = end - LAG_MICROS - Drift.bothWays(end - start);
      keys.stream()
          .flatMap(this::read)
          .filter(it -> it.time() < end)
          .limit(MOST)
          .forEach(it -> expect(it, it.time() < surelyBefore ? State.DUE : State.LATE));
    }
    loop.call(
        () -> {
          Map<String, LongList> sent = Objects.requireNonNull(early);
          early = null;
          sent.forEach((channel, hashes) -> hashes.forEach((long hash) -> take(channel, hash)));
          return Futures.done();
        });
  }

  private Stream<ReceivedNotifications.Notification> read(String key) {
    return ReceivedNotifications.read(loop.require(capture.vault, capture.folder, key)).stream();
  }

  public static boolean areRecorded(StoredCapture capture) {
    return !keysOf(capture.start).isEmpty();
  }

  private static List<String> keysOf(CaptureStart stored) {
    return stored.loop.call(() -> stored.vault.keys(stored.folder, ReceivedNotifications.KEYS));
  }

  private void expect(ReceivedNotifications.Notification heard, State state) {
    var payloads = states.computeIfAbsent(heard.channel(), _ -> new Long2ObjectOpenHashMap<>());
    if (payloads.putIfAbsent(heard.payloadHash(), state) != null) {
      inexact.add(heard.channel());
    }
  }

  /**
   * Returns once it listens on all channels that are known by now, which it does until {@link
   * #findings} is asked.
   */
  public void listen(ServerUrl url) {
    var more = new TreeSet<>(states.keySet());
    List<String> keys =
        early == null
            ? List.of()
            : keysOf(capture).stream().filter(key -> !surveyed.contains(key)).toList();
    keys.stream().flatMap(this::read).forEach(it -> more.add(it.channel()));
    more.removeAll(channels);
    Listening open = listening;
    if (!more.isEmpty() && open == null) {
      listening = loop.call(() -> Listening.open(loop.env(), url, more, this::take));
    } else if (!more.isEmpty() && open != null) {
      loop.call(() -> open.add(more));
    }
    channels.addAll(more);
    surveyed.addAll(keys);
  }

  /** Nothing tells which of them a lone stretch is due to send. */
  public void leaveOut() {
    leftOut = !states.isEmpty();
  }

  /** The slice that ends last compares them for all. */
  public void poolWithOtherSlices(Runs runs, RunInfo attempt) {
    pool = new Pool(runs, attempt);
  }

  /** It may be repeated. */
  public void stopListening() {

    Listening open = listening;
    listening = null;
    if (open != null) {
      whole = loop.call(open::end) && earlyCount <= 2 * MOST;
    }
  }

  private Share share(Slice slice, Set<String> undecidable) {
    var sent = new BitSet();
    int number = 0;
    for (Long2ObjectMap<State> payloads : states.values()) {
      for (Long2ObjectMap.Entry<State> one : payloads.long2ObjectEntrySet()) {
        sent.set(number++, one.getValue() == State.SENT);
      }
    }
    var unmatched = new TreeMap<String, long[]>();
    Optional.ofNullable(early)
        .ifPresent(it -> it.forEach((channel, all) -> unmatched.put(channel, all.toLongArray())));
    return new Share(slice, whole, sent.toByteArray(), Map.copyOf(others), undecidable, unmatched);
  }

  private void add(Share share) {
    BitSet sent = BitSet.valueOf(share.sent);
    int number = 0;
    for (Long2ObjectMap<State> payloads : states.values()) {
      for (Long2ObjectMap.Entry<State> one : payloads.long2ObjectEntrySet()) {
        if (sent.get(number++)) {
          one.setValue(State.SENT);
        }
      }
    }
    share.others.forEach((channel, count) -> others.merge(channel, count, Long::sum));
    // Slices overlap, so two may have sent the same.
    share.unmatched.forEach(
        (channel, hashes) -> {
          Long2ObjectMap<State> payloads = states.get(channel);
          for (long hash : hashes) {
            if (payloads == null || payloads.replace(hash, State.SENT) == null) {
              inexact.add(channel);
              others.merge(channel, 1L, Long::sum);
            }
          }
        });
  }

  /** Each slice saves its share before it looks, so at least one finds them all. */
  private void trade(Pool with, Set<String> undecidable) {
    String run = with.attempt.wholeRun();
    Codec<Share> codec = Codec.json(Share.class);
    // Production had no channel to listen on yet.
    whole |= early != null && channels.isEmpty();
    Share own = share(Objects.requireNonNull(with.attempt.slice()), undecidable);
    if (early != null) {
      // The last slice begins only after this one has ended.
      loop.call(() -> with.runs.offer(run, SHARES, codec, own));
      return;
    }
    List<Share> shares = loop.call(() -> with.runs.trade(run, SHARES, codec, own));
    var unheardOf = new HashSet<>(loop.call(() -> with.runs.info(run)).allSlices());
    unheardOf.remove(own.slice);
    for (Share other : shares) {
      if (other.whole && unheardOf.remove(other.slice)) {
        add(other);
        undecidable.addAll(other.undecidable);
      }
    }
    if (whole && !unheardOf.isEmpty()) {
      states.clear();
    }
  }

  /**
   * Ends the listening, and says in words what differs or could not be compared.
   *
   * @param varying as in {@link Needs#chanceChannels}
   * @param wasUndecidable whether a statement with that text was, in this run
   */
  List<String> findings(
      Catalog production,
      Catalog test,
      Set<String> changedCode,
      Map<String, Set<String>> varying,
      Predicate<String> wasUndecidable) {
    stopListening();
    Set<String> undecidable =
        varying.values().stream()
            .flatMap(Set::stream)
            .filter(wasUndecidable)
            .collect(Collectors.toCollection(HashSet::new));
    if (leftOut) {
      states.clear();
    } else if (pool != null && (early != null || !states.isEmpty())) {
      trade(pool, undecidable);
    }
    var findings = new ArrayList<String>();
    if (early != null && !whole) {
      findings.add("a slice's notifications were not compared, since the run was interrupted");
    }
    var alike = new HashSet<String>();
    states.forEach(
        (channel, payloads) -> {
          long missing = payloads.values().stream().filter(State.DUE::equals).count();
          List<Set<String>> senders =
              Stream.of(channel, Channels.ANY)
                  .filter(varying::containsKey)
                  .map(varying::get)
                  .toList();
          if (missing > 0 && whole && !senders.isEmpty()) {
            uncompared.add(channel);
            missing -= others.getOrDefault(channel, 0L);
            // A statement that was undone or took another branch is in the user's list already.
            // How many it would have sent is unknown, so it must not cover for changed code.
            if (missing > 0
                && changedCode.isEmpty()
                && senders.stream().flatMap(Set::stream).anyMatch(undecidable::contains)) {
              excused.put(channel, missing);
              missing = 0;
            }
          }
          if (missing > 0) {
            findings.add(
                (whole
                        ? "%d of the %d notifications that production's sessions got on the channel"
                            + " %s were not sent"
                        : "%d of the %d notifications on the channel %s were not compared, since"
                            + " the run was interrupted")
                    .formatted(missing, payloads.size(), channel));
          } else if (!inexact.contains(channel)
              && !uncompared.contains(channel)
              && !payloads.containsValue(State.LATE)) {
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

  /** Sentences for a verdict. */
  List<String> notes() {
    var notes = new ArrayList<String>();
    if (leftOut) {
      notes.add("A stretch does not compare notifications.");
    }
    if (!uncompared.isEmpty()) {
      notes.add(
          "Nondeterministic payloads were not compared, on these channels: %s."
              .formatted(String.join(", ", uncompared)));
    }
    excused.forEach(
        (channel, count) ->
            notes.add(
                "The channel %s lacks %d notifications, which may be an undecidable statement's."
                    .formatted(channel, count)));
    return notes;
  }

  private void take(String channel, String payload) {
    Map<String, LongList> sent = early;
    if (sent == null) {
      take(channel, Hashes.of(payload));
    } else if (earlyCount <= 2 * MOST) {
      earlyCount++;
      sent.computeIfAbsent(channel, _ -> new LongArrayList()).add(Hashes.of(payload));
    }
  }

  private void take(String channel, long payload) {
    Long2ObjectMap<State> payloads = states.get(channel);
    State before = payloads == null ? null : payloads.replace(payload, State.SENT);
    if (before == null || before == State.SENT) {
      inexact.add(channel);
      others.merge(channel, 1L, Long::sum);
    }
  }
}
