package reprise.vault;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import reprise.model.Failure;

/** Asks recorders in turn, as many at a time as answers are missing, and hedges a late one. */
final class Round<R> {
  private final Iterator<Remote> unasked;
  private final Duration silence;
  private final Function<Remote, CompletableFuture<R>> ask;
  private final ToIntFunction<List<R>> missing;
  private final Predicate<List<R>> enough;
  private final CompletableFuture<Round<R>> ended = new CompletableFuture<>();
  private final List<Remote> answered = new ArrayList<>();
  private final List<R> answers = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private final List<Remote> onTime = new ArrayList<>();
  private final List<Remote> overdue = new ArrayList<>();

  private Round(
      List<Remote> order,
      Duration silence,
      Function<Remote, CompletableFuture<R>> ask,
      ToIntFunction<List<R>> missing,
      Predicate<List<R>> enough) {
    this.unasked = order.iterator();
    this.silence = silence;
    this.ask = ask;
    this.missing = missing;
    this.enough = enough;
  }

  /**
   * Ends when no answer is missing, or none is left to wait for. It fails only if a recorder
   * refuses.
   *
   * @param silence after which a recorder is overdue, and the next one is asked
   * @param enough whether these answers will do without those that are overdue
   */
  static <R> CompletableFuture<Round<R>> run(
      List<Remote> order,
      Duration silence,
      Function<Remote, CompletableFuture<R>> ask,
      ToIntFunction<List<R>> missing,
      Predicate<List<R>> enough) {
    var round = new Round<>(order, silence, ask, missing, enough);
    round.advance();
    return round.ended;
  }

  /** Asks for a blob until a recorder has it. */
  static CompletableFuture<Round<Protocol.Copy>> search(
      List<Remote> remotes, Protocol.Get get, Predicate<List<Protocol.Copy>> enough) {
    return run(
        Remote.inTurn(remotes, get.name().home()),
        Duration.ofMillis(100),
        remote -> remote.call(Protocol.GET, get),
        copies -> copies.isEmpty() || !copies.getLast().holding().isGood() ? 1 : 0,
        enough);
  }

  List<R> answers() {
    return answers;
  }

  /** Lets go of them, since a late recorder's call keeps the round alive. */
  List<R> takeAnswers() {
    List<R> taken = List.copyOf(answers);
    answers.clear();
    return taken;
  }

  boolean heardFrom(Remote remote) {
    return answered.contains(remote);
  }

  Failure tooFew() {
    return tooFew(problems);
  }

  static Failure tooFew(List<String> problems) {
    return Failure.unreachable(
        "two of the three recorders must be up and caught up"
            + (problems.isEmpty() ? "" : ": " + String.join("; ", problems)));
  }

  private void advance() {
    while (!ended.isDone()) {
      int wanted = missing.applyAsInt(answers);
      if (wanted > onTime.size() && unasked.hasNext()) {
        ask(unasked.next());
      } else if (wanted <= 0 || (onTime.isEmpty() && (overdue.isEmpty() || enough.test(answers)))) {
        ended.complete(this);
      } else {
        return;
      }
    }
  }

  private void ask(Remote remote) {
    onTime.add(remote);
    CompletableFuture<R> call = ask.apply(remote);
    remote.watch(
        call,
        silence,
        () -> {
          if (onTime.remove(remote)) {
            overdue.add(remote);
            advance();
          }
        });
    call.whenComplete(
        (answer, error) -> {
          onTime.remove(remote);
          overdue.remove(remote);
          if (ended.isDone()) {
            return;
          }
          if (error == null) {
            answered.add(remote);
            answers.add(answer);
            if (answer instanceof Protocol.Standing standing && !standing.current()) {
              problems.add(remote.name + ": " + standing.whyNotCurrent());
            }
          } else if (Failure.is(Failure.Kind.UNREACHABLE, error)) {
            problems.add(remote.name + ": " + Failure.describe(error));
          } else {
            ended.completeExceptionally(error);
          }
          advance();
        });
  }
}
