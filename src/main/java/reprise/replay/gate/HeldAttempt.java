package reprise.replay.gate;

import static java.util.concurrent.CompletableFuture.completedFuture;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.replay.ReplayBackend;
import reprise.replay.protocol.GateControl;
import reprise.replay.protocol.GateControl.Beat;
import reprise.replay.protocol.GateControl.Join;
import reprise.replay.protocol.GateControl.Report;
import reprise.replay.protocol.GateControl.Wish;
import reprise.replay.protocol.GateExchange;
import reprise.replay.protocol.GateTimes;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** One gate's share of an attempt. It deals its lanes out to a {@link LaneGroup} on each loop. */
final class HeldAttempt {
  private static final int ANSWER_BYTES = 4 << 20;

  final String name;
  final long id;

  private final Env env;
  private final SessionProgress progress;
  private final PageBudget pages;
  private final List<Member> members = new ArrayList<>();
  private final Int2ObjectOpenHashMap<Member> memberOfLane = new Int2ObjectOpenHashMap<>();

  /** A group, which only its loop may use. It is made by that loop's first task. */
  private record Member(Env loop, CompletableFuture<LaneGroup> group) {
    void tell(Consumer<LaneGroup> task) {
      loop.execute(
          () -> {
            if (!group.isCompletedExceptionally()) {
              task.accept(group.join());
            }
          });
    }
  }

  /** {@code database} is called on each of the loops. */
  HeldAttempt(
      Env env,
      List<Env> loops,
      Cluster cluster,
      Function<Env, ReplayBackend.Sessions> database,
      Frontier frontier,
      Join join,
      Runnable onReplayed) {
    this.env = env;
    name = join.attempt();
    id = GateControl.idOf(name);
    progress = new SessionProgress(join.marks());
    pages = new PageBudget(env.heapBytes(), frontier::position);
    var deadlines = new Deadlines(join.lanes().size() * HeldLane.WINDOW);
    for (int i = 0; i < loops.size(); i++) {
      int own = i;
      Env loop = loops.get(i);
      List<Integer> lanes =
          IntStream.range(0, join.lanes().size())
              .filter(place -> place % loops.size() == own)
              .mapToObj(join.lanes()::get)
              .toList();
      var member =
          new Member(
              loop,
              on(
                  loop,
                  () ->
                      new LaneGroup(
                          loop,
                          cluster,
                          database.apply(loop),
                          join,
                          lanes,
                          deadlines,
                          progress,
                          pages,
                          own,
                          onReplayed)));
      members.add(member);
      member.group.thenAccept(group -> frontier.add(own, loop, group::oldestPosition));
      lanes.forEach(lane -> memberOfLane.put((int) lane, member));
    }
  }

  /** Fails if the database would not have it. */
  CompletableFuture<Done> joined() {
    return askAll(_ -> Done.DONE).thenApply(_ -> Done.DONE);
  }

  CompletableFuture<List<GateExchange.Answer>> exchange(GateExchange exchange) {
    List<GateExchange.Offer> offers = exchange.lanes();
    var answers = new GateExchange.Answer[offers.size()];
    var parts = new ArrayList<CompletableFuture<Void>>();
    for (Member member : members) {
      int[] places =
          IntStream.range(0, offers.size())
              .filter(place -> member.equals(memberOfLane.get(offers.get(place).lane())))
              .toArray();
      List<GateExchange.Offer> own = Arrays.stream(places).mapToObj(offers::get).toList();
      if (!own.isEmpty()) {
        parts.add(
            ask(member, group -> group.exchange(own, ANSWER_BYTES / members.size()))
                .thenAccept(
                    found -> {
                      for (int i = 0; i < places.length; i++) {
                        answers[places[i]] = found.get(i);
                      }
                    }));
      }
    }
    return Futures.all(parts).thenApply(_ -> List.of(answers));
  }

  CompletableFuture<Report> beat(Beat beat, @Nullable Wish wish) {
    if (!beat.savedMarks().isEmpty()) {
      progress.settle(beat.savedMarks());
    }
    return askAll(group -> group.beat(beat)).thenApply(all -> report(all, wish));
  }

  Done hear(GatePeers.Notices notices) {
    notices.tell(progress, env);
    return Done.DONE;
  }

  long[] answer(GatePeers.Question question) {
    return Arrays.stream(question.sessions()).map(progress::of).toArray();
  }

  long pageBytes() {
    return pages.bytes();
  }

  boolean isBroken() {
    return members.stream()
        .map(Member::group)
        .anyMatch(
            group ->
                group.isCompletedExceptionally() || (group.isDone() && group.join().isBroken()));
  }

  void close() {
    members.forEach(member -> member.tell(LaneGroup::close));
  }

  private static Report report(List<LaneGroup.Standing> all, @Nullable Wish wish) {
    var times = new GateTimes();
    all.forEach(it -> times.add(it.times()));
    LaneGroup.Standing first =
        all.stream().min(Comparator.comparingLong(it -> it.oldest().position())).orElseThrow();
    return new Report(
        first.oldest(),
        all.stream().mapToLong(LaneGroup.Standing::nextDueMicros).min().orElseThrow(),
        all.stream().mapToInt(LaneGroup.Standing::running).sum(),
        first.oldestStarved() || all.stream().anyMatch(LaneGroup.Standing::starved),
        all.stream().flatMap(it -> it.silentPeers().stream()).distinct().toList(),
        all.stream().flatMap(it -> it.outOfReach().stream()).distinct().toList(),
        all.stream()
            .flatMap(it -> Stream.ofNullable(it.broken()))
            .reduce(GateControl.Broken::and)
            .orElse(null),
        wish,
        GateTimes.CODEC.encode(times));
  }

  private <T> CompletableFuture<List<T>> askAll(Function<LaneGroup, T> question) {
    return Futures.all(members.stream().map(member -> ask(member, question)).toList());
  }

  private <T> CompletableFuture<T> ask(Member member, Function<LaneGroup, T> question) {
    CompletableFuture<T> answer = on(member.loop, () -> question.apply(member.group.join()));
    return member.loop.equals(env) ? answer : Futures.back(env, answer);
  }

  private <T> CompletableFuture<T> on(Env loop, Supplier<T> work) {
    return loop.equals(env)
        ? completedFuture(Done.DONE).thenApply(_ -> work.get())
        : CompletableFuture.supplyAsync(work, loop);
  }
}
