package reprise.postgres.replay;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.postgres.base.Definitions;
import reprise.postgres.base.Definitions.Definition;
import reprise.postgres.objects.ChangedCode;
import reprise.postgres.text.SetCommand;
import reprise.postgres.text.Tokens;

/**
 * Tells which requests vouch for nothing: a replay does not run them as their clients did, or does
 * not see what they do, and something that they depend on has changed.
 *
 * @param altered the names of all whose code, constraints, defaults or rights have changed, and of
 *     all that may use them
 * @param everywhere the changes that any statement may depend on, in words
 * @param computing as {@link UnseenEffects#computing} gives them
 * @param actors as {@link UnseenEffects#actors} gives them
 * @param demotesUser whether one of the capture's users is no longer a superuser
 */
record Untested(
    Set<String> altered,
    List<String> everywhere,
    Set<String> computing,
    Set<String> actors,
    boolean concurrent,
    boolean demotesUser) {
  static final Untested NONE = new Untested(Set.of(), List.of(), Set.of(), Set.of(), false, false);

  /** The changes to settings and users that decide what a name means, or who may do what. */
  private static final Pattern ALTERS_ACCESS =
      Pattern.compile(
          "(search_path|role|row_security|default_transaction_read_only|session_replication_role"
              + "|\\S+\\.\\S+) .*|.*(RLS|SUPERUSER|INHERIT| no member ).*");

  /**
   * @param changes to settings and users, in words
   * @param sessions the most that the capture has at once
   */
  static Untested of(AsRestored restored, List<String> changes, Users users, int sessions) {
    var differing = new ArrayList<>(restored.replaced().all());
    // A right that was added turns nobody away.
    differing.addAll(restored.changed().only("(?!right).*").all());
    var everywhere =
        new ArrayList<>(changes.stream().filter(ALTERS_ACCESS.asMatchPredicate()).toList());
    restored
        .replaced()
        .only("right within")
        .all()
        .forEach(it -> everywhere.add("the rights " + it.id()));
    var bySubject =
        new Definitions(
            restored.definitions.only("(?!right).*").all().stream()
                .map(it -> new Definition(it.kind(), it.id(), it.subject(), it.text()))
                .toList());
    Set<String> computing = UnseenEffects.computing(restored);
    return new Untested(
        bySubject.withUsers(differing.stream().map(Definition::subject).toList()),
        everywhere,
        computing,
        computing.isEmpty() ? Set.of() : UnseenEffects.actors(restored, sessions > 1),
        sessions > 1,
        users.hasDemoted());
  }

  /** What a replay answers for such a request. */
  static Outcome because(String why) {
    return OutcomeBuilder.failed("0A000", why, 0).undecided();
  }

  /** The change by which a statement that is not run might end otherwise than in production. */
  Optional<String> changeBehind(String statement) {
    return ChangedCode.usedBy(statement, altered).or(() -> everywhere.stream().findFirst());
  }

  /** Why it proves nothing that a statement has succeeded as it did in production. */
  Optional<String> despiteSuccess(String statement) {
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
