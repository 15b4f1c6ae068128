package reprise.replay.fleet;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/**
 * Has one test database work the cuts out, and moves on to the next if it fails or falls silent.
 */
final class CutSearch {
  private static final Logger LOG = LoggerFactory.getLogger(CutSearch.class);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration PING_INTERVAL = Duration.ofSeconds(1);

  /** The search goes on until this is complete, whoever completes it. */
  final CompletableFuture<List<Cut>> found = new CompletableFuture<>();

  private final Env env;
  private final Overseer overseer;
  private final Function<Member, CompletableFuture<List<Cut>>> search;

  /** Those that neither search nor have failed, in the order of their turns. */
  private final List<Member> waiting;

  private final List<Member> searching = new ArrayList<>();
  private final Set<Member> silent = new HashSet<>();
  private final List<Throwable> failures = new ArrayList<>();

  CutSearch(
      Env env,
      List<Member> members,
      Overseer overseer,
      Function<Member, CompletableFuture<List<Cut>>> search) {
    this.env = env;
    this.overseer = overseer;
    this.search = search;
    waiting = new ArrayList<>(members);
  }

  void run() {
    if (found.isDone()) {
      return;
    }
    if (searching.stream().allMatch(it -> silent.contains(it) || !overseer.answers(it.number()))) {
      Optional<Member> next =
          waiting.stream().filter(it -> overseer.answers(it.number())).findFirst();
      if (next.isPresent() && failures.size() < SlicedRun.FAILURES) {
        ask(next.get());
      } else if (!failures.isEmpty()) {
        found.completeExceptionally(failures.getLast());
      }
    }
    env.schedule(PAUSE, this::run);
  }

  private void ask(Member member) {
    waiting.remove(member);
    silent.remove(member);
    searching.add(member);
    CompletableFuture<List<Cut>> work = search.apply(member);
    work.whenComplete(
        (cuts, error) -> {
          searching.remove(member);
          if (error == null) {
            found.complete(cuts);
          } else if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
            waiting.add(member);
          } else if (Failure.is(Failure.Kind.FAILED, error)) {
            LOG.warn(
                "test database {} found no cuts: {}", member.number(), Failure.describe(error));
            failures.add(error);
          } else {
            found.completeExceptionally(error);
          }
        });
    pingDuring(work, member);
  }

  /** A gate may answer while the server behind it stands still. */
  private void pingDuring(CompletableFuture<?> work, Member member) {
    env.schedule(
        PING_INTERVAL,
        () -> {
          if (work.isDone() || found.isDone()) {
            return;
          }
          Futures.detach(
              env,
              member
                  .answers()
                  .thenAccept(
                      answers -> {
                        if (answers) {
                          silent.remove(member);
                        } else {
                          silent.add(member);
                        }
                        pingDuring(work, member);
                      }));
        });
  }
}
