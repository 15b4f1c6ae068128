package reprise.postgres.replay.execute;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Hashes;
import reprise.model.Outcome;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.run.Baselines;
import reprise.run.Runs;
import reprise.runtime.Caches;
import reprise.runtime.Futures;

/**
 * Judges a run whose sessions only borrow their users' roles, and keep the test URL's login. A
 * request that {@linkplain LoginUse uses the login} may act otherwise than in production, and so
 * may all after it. Their differences are undecidable, as far as a baseline has not ruled that out.
 */
public final class BorrowedRoles {
  public static final String DOUBT =
      "Requests change or ask for their login, which is the test URL's unless that names a"
          + " superuser. That may be why they, or later ones, differ.";

  private static final String DENIED = "42501";
  private static final int MOST_STATEMENTS = 20_000;

  /** A request has used its login. */
  private static final String USED = "login-used";

  /** Such a request gave another result. */
  private static final String DIFFERED = "login-differed";

  /** Another request did, after one. */
  private static final String SPREAD = "login-spread";

  /** In a whole run, nothing differed but those requests' own results. */
  private static final String CONTAINED = "login-contained";

  /** Nor did those. */
  private static final String HARMLESS = "login-harmless";

  /** Whose differences are undecidable. */
  enum Excused {
    NOBODY,
    USERS,
    USERS_AND_LATER
  }

  /**
   * What a run's gateways are told.
   *
   * @param login tells the roles that the test URL's user has, since a baseline holds for those
   * @param untested the changes that borrowed roles may hide, in words
   */
  public record Terms(Excused excused, LoginUse use, String login, List<String> untested) {
    public static final Terms NONE = new Terms(Excused.NOBODY, LoginUse.NONE, "", List.of());

    public static CompletableFuture<Terms> of(
        Baselines baselines, AsRestored restored, List<String> loginsRoles, List<String> changes) {
      String login = "-%016x".formatted(Hashes.of(loginsRoles.toString()));
      List<String> untested =
          Stream.concat(changes.stream(), LoginUse.in(restored.changed()))
              .map("only a superuser can test that %s"::formatted)
              .toList();
      return baselines
          .anyWith(HARMLESS + login)
          .thenCombine(
              baselines.anyWith(CONTAINED + login),
              (harmless, contained) ->
                  harmless ? Excused.NOBODY : contained ? Excused.USERS : Excused.USERS_AND_LATER)
          .thenApply(
              excused -> new Terms(excused, LoginUse.of(restored.definitions), login, untested));
    }
  }

  private final Terms terms;
  private final SharedNotes notes;
  private final Cache<String, Predicate<List<byte @Nullable []>>> uses =
      Caches.ofSize(MOST_STATEMENTS);

  public BorrowedRoles(Terms terms, Runs runs, String run) {
    this.terms = terms;
    notes = new SharedNotes(runs, run);
  }

  public boolean isNeeded() {
    return terms.excused != Excused.NOBODY;
  }

  /** {@code text} is as {@link ReplayShape#meaning} gives it. */
  CompletableFuture<Outcome> judge(
      Step.Work work, Directions.Action action, String text, Outcome outcome) {
    boolean differs =
        !outcome.isUndecided()
            && !outcome.sameResultAs(work.expected())
            && action != Directions.Action.TRY
            && action != Directions.Action.FAIL;
    if (usesLogin(text, work) || (differs && isGain(text, work.expected(), outcome))) {
      return notes
          .add(USED)
          .thenCompose(_ -> differs ? excuse(DIFFERED, outcome) : completedFuture(outcome));
    }
    return differs
        ? mayHaveSpread()
            .thenCompose(spread -> spread ? excuse(SPREAD, outcome) : completedFuture(outcome))
        : completedFuture(outcome);
  }

  /** Whether any difference, in a request or a table, may by now stem from the login. */
  public CompletableFuture<Boolean> mayHaveSpread() {
    return terms.excused == Excused.USERS_AND_LATER ? notes.has(USED) : completedFuture(false);
  }

  public CompletableFuture<Boolean> hasExcused() {
    return notes.has(DIFFERED).thenCombine(notes.has(SPREAD), Boolean::logicalOr);
  }

  /** Ends a run with no mismatch that left its tables as production did. */
  public CompletableFuture<Done> settle() {
    return notes
        .has(SPREAD)
        .thenCombine(notes.has(DIFFERED), (spread, own) -> spread ? "" : own ? CONTAINED : HARMLESS)
        .thenCompose(shown -> shown.isEmpty() ? Futures.done() : notes.add(shown + terms.login));
  }

  private CompletableFuture<Outcome> excuse(String note, Outcome outcome) {
    return notes.add(note).thenApply(_ -> outcome.undecided());
  }

  private boolean usesLogin(String text, Step.Work work) {
    return uses.get(text, terms.use::by).test(work.call().arguments());
  }

  /** The test URL's user has every role that the session's own has, so a lost one is real. */
  private static boolean isGain(String text, Outcome expected, Outcome outcome) {
    return expected.sqlState().equals(DENIED)
        && !outcome.sqlState().equals(DENIED)
        && SetCommand.maySetRole(Tokens.of(text));
  }
}
