package reprise.postgres.replay.change;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;

/**
 * Tells which requests vouch for nothing: a replay does not run them as their clients did, or does
 * not see what they do, and something that they depend on has changed.
 *
 * @param reach the changes that writes may run into
 * @param ofInterrupted those that may decide how an interrupted statement ends
 * @param computing as {@link UnseenEffects#computing} gives them
 * @param actors as {@link UnseenEffects#actors} gives them
 * @param demotesUser whether one of the capture's users is no longer a superuser
 */
public record Untested(
    ChangeReach reach,
    ChangeReach ofInterrupted,
    Set<String> computing,
    Set<String> actors,
    boolean concurrent,
    boolean demotesUser) {
  public static final Untested NONE =
      new Untested(ChangeReach.NONE, ChangeReach.NONE, Set.of(), Set.of(), false, false);

  /**
   * @param sessions the most that the capture has at once
   */
  public static Untested of(
      AsRestored restored, List<Deviation> changes, Users users, int sessions) {
    Set<String> computing = UnseenEffects.computing(restored);
    return new Untested(
        ChangeReach.ofWrites(restored, Deviation.inWords(changes)),
        ChangeReach.of(
            restored,
            _ -> true,
            changes.stream().filter(Deviation::altersAccess).map(Deviation::detail).toList()),
        computing,
        computing.isEmpty() ? Set.of() : UnseenEffects.actors(restored, sessions > 1),
        sessions > 1,
        users.hasDemoted());
  }

  /** What a replay answers for such a request. */
  public static Outcome because(String why) {
    return OutcomeBuilder.failed("0A000", why, 0).undecided();
  }

  /** The change by which a statement that is not run might end otherwise than in production. */
  public Optional<String> changeBehind(String statement) {
    return ofInterrupted.from(statement);
  }

  /** Why a review of an undecidable statement's results does not cover this run's. */
  public Optional<String> despiteDoubt(String statement) {
    return ChangedCode.usedBy(statement, computing)
        .map("a result that is in doubt differs, and its statement uses the changed %s"::formatted);
  }

  /**
   * A trigger gets its row's time even where production's left that alone, which hides a change. So
   * does the answer to a check of a row's version.
   */
  public Optional<String> despiteStandIn(Directions directions, String statement) {
    if (directions.is(Directions.Flag.VERSION_HOLDS)
        || directions.is(Directions.Flag.VERSION_IS_STALE)) {
      return reach
          .thatMayWrite()
          .map(
              "a check of a row's xmin got production's answer, though writes may use %s"
                  ::formatted);
    }
    return StoredCalls.stopsClock(directions.inputs.given)
        ? reach
            .from(statement)
            .map(
                "a trigger got production's time for its row, in a write that may use %s"
                    ::formatted)
        : Optional.empty();
  }

  /** Why it proves nothing that a statement has succeeded as it did in production. */
  public Optional<String> despiteSuccess(String statement) {
    // A replay's sessions log in as a superuser, who may become anyone.
    if (demotesUser && SetCommand.becomesAnotherUser(Tokens.of(statement))) {
      return Optional.of("only a superuser may run this, and a user no longer is one");
    }
    return ChangedCode.usedBy(statement, computing)
        .filter(
            _ ->
                UnseenEffects.areIn(Tokens.of(statement), concurrent)
                    || ChangedCode.usedBy(statement, actors).isPresent())
        .map(
            "no result shows what this locks or does to sequences, and it uses the changed %s"
                ::formatted);
  }
}
