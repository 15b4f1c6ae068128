package reprise.replay.fleet;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.capture.Manifest;
import reprise.model.Failure;
import reprise.replay.Cut;
import reprise.runtime.Env;
import reprise.runtime.Futures;

/** Has one test database work the cuts out, and moves on to the next if it is lost meanwhile. */
record CutSearch(
    Env env,
    List<Member> members,
    Overseer overseer,
    Manifest capture,
    List<Long> positions,
    CompletableFuture<List<Cut>> found) {
  private static final Duration PAUSE = Duration.ofMillis(100);

  /** Goes on until {@code found} is complete, whoever completes it. */
  void ask(int turn) {
    Member member = members.get(turn % members.size());
    boolean[] hopeful = {overseer.answers(member.number())};
    if (hopeful[0]) {
      member
          .cuts(capture, positions)
          .whenComplete(
              (cuts, error) -> {
                hopeful[0] = false;
                if (error == null) {
                  found.complete(cuts);
                } else if (!Failure.is(Failure.Kind.UNREACHABLE, error)) {
                  found.completeExceptionally(error);
                }
              });
    }
    Futures.repeat(
            () ->
                Futures.sleep(env, PAUSE)
                    .thenApply(_ -> hopeful[0] && overseer.answers(member.number())))
        .thenRun(
            () -> {
              if (!found.isDone()) {
                ask(turn + 1);
              }
            });
  }
}
