package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.analysis.generated.InsertedValues;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.ComputedColumns;
import reprise.postgres.sql.text.SetCommand;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.run.UntestedPart;

/**
 * Tells which requests vouch for nothing: a replay does not run them as their clients did, or does
 * not see what they do, and something that they depend on has changed.
 *
 * @param reach the changes that writes may run into
 * @param ofInterrupted those that may decide how an interrupted statement ends
 * @param computing as {@link UnseenEffects#computing} gives them
 * @param actors as {@link UnseenEffects#actors} gives them
 * @param demotesUser whether one of the capture's users is no longer a superuser
 * @param settings the changed ones that can alter a result, in words
 * @param upgrade null on production's versions
 * @param edition a hash of the changed definitions, so that accepting one change covers no other
 */
public record Untested(
    ChangeReach reach,
    ChangeReach ofInterrupted,
    Set<String> computing,
    Set<String> actors,
    boolean concurrent,
    boolean demotesUser,
    ResultReach results,
    ResultReach data,
    ResultReach unreadable,
    List<String> settings,
    ComputedColumns computedColumns,
    @Nullable UpgradeReach upgrade,
    DefiningCode defining,
    String edition) {
  public static final Untested NONE =
      new Untested(
          ChangeReach.NONE,
          ChangeReach.NONE,
          Set.of(),
          Set.of(),
          false,
          false,
          ResultReach.NONE,
          ResultReach.NONE,
          ResultReach.NONE,
          List.of(),
          ComputedColumns.NONE,
          null,
          DefiningCode.NONE,
          "");

  private static final String NOT_SUPPORTED = "0A000";

  /** A run that an earlier release began lacks some. */
  public Untested {
    results = Objects.requireNonNullElse(results, new ResultReach(computing, null));
    data = Objects.requireNonNullElse(data, ResultReach.NONE);
    unreadable = Objects.requireNonNullElse(unreadable, ResultReach.NONE);
    defining = Objects.requireNonNullElse(defining, DefiningCode.NONE);
    edition = Objects.requireNonNullElse(edition, "");
    settings = Objects.requireNonNullElse(settings, List.of());
    computedColumns = Objects.requireNonNullElse(computedColumns, ComputedColumns.NONE);
  }

  /**
   * @param sessions the most that the capture has at once
   */
  public static Untested of(
      AsRestored restored,
      Schema production,
      Schema test,
      List<Deviation> changes,
      Users users,
      int sessions) {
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
        users.hasDemoted(),
        ResultReach.of(restored),
        ResultReach.ofData(
            restored,
            changes.stream().anyMatch(it -> it.kind() == Deviation.Kind.RIGHTS)
                || !users.changedRoles(List.copyOf(users.names)).isEmpty()),
        ResultReach.ofUnreadable(restored),
        changes.stream().filter(Deviation::altersResults).map(Deviation::detail).toList(),
        ComputedColumns.of(
            restored.definitions.only("rule").all().stream()
                .collect(
                    Collectors.toMap(
                        RestoredCode.Definition::name,
                        RestoredCode.Definition::text,
                        (a, b) -> a + ";" + b))),
        Deviation.upgradeIn(changes)
            .map(it -> UpgradeReach.of(it, restored, production))
            .orElse(null),
        DefiningCode.of(restored, production.catalog(), test.catalog()),
        Integer.toHexString(
            Stream.concat(restored.changed().all().stream(), restored.replaced().all().stream())
                .mapToInt(it -> (int) Hashes.of(it.id() + " " + it.text()))
                .sum()));
  }

  /** What a replay answers for such a request. */
  public static Outcome because(String why) {
    return OutcomeBuilder.failed(NOT_SUPPORTED, why, 0).undecided();
  }

  /** Whether an outcome has the code that {@link #because} gives. */
  public static boolean isOwnAnswer(Outcome outcome) {
    return outcome.sqlState().equals(NOT_SUPPORTED);
  }

  /** The change by which a statement that is not run might end otherwise than in production. */
  public Optional<String> changeBehind(String statement) {
    return ofInterrupted.from(statement);
  }

  /** Why a review of an undecidable statement's results does not cover this run's. */
  public Optional<String> despiteDoubt(String statement) {
    return results
        .from(statement)
        .map("a result that is in doubt differs, and its statement uses the changed %s"::formatted);
  }

  /** A change of types, inheritance or roles that may shape a statement's result. */
  public Optional<String> dataBehindResult(String statement) {
    return data.from(statement).map(this::meets);
  }

  /** Whether a statement's result may come from dynamic SQL or a rule. */
  public boolean runsUnreadableSql(String statement) {
    return unreadable.from(statement).isPresent();
  }

  /** The versions and settings that may shape a statement's result. */
  public Optional<String> serverBehindResult(String statement) {
    return serverIf(it -> it.reachesResultOf(statement));
  }

  /** Those that may shape what it writes. */
  public Optional<String> serverBehindWrite(String statement) {
    return serverIf(it -> it.reaches(statement));
  }

  private Optional<String> serverIf(Predicate<UpgradeReach> reaches) {
    return Stream.concat(upgradeIf(reaches).stream(), settings.stream())
        .reduce((a, b) -> a + " and " + b);
  }

  /** A change that may decide whether a statement fails. */
  public Optional<String> changeBehindError(String statement) {
    return reach.from(statement).map(this::meets).or(this::anyUpgrade);
  }

  /** What a write whose statement no capture has leaves untested. */
  public List<UntestedPart> partsOfBypass(String table) {
    return Stream.concat(anyUpgrade().stream(), reach.fromAnywhere().map(this::meets).stream())
        .map(change -> partOfBypass(table, change))
        .toList();
  }

  public static UntestedPart partOfBypass(String table, String change) {
    return UntestedPart.of("the writes to " + table + " that passed no gateway", change);
  }

  private String meets(String change) {
    return "it may meet a change (%s, edition %s)".formatted(change, edition);
  }

  /** The upgrade, in words. */
  public Optional<String> anyUpgrade() {
    return upgradeIf(_ -> true);
  }

  private Optional<String> upgradeIf(Predicate<UpgradeReach> reaches) {
    return Optional.ofNullable(upgrade).filter(reaches).map(UpgradeReach::change);
  }

  /** What a step does that a change may reach, and that nothing compares. */
  public List<UntestedPart> partsOf(Directions directions, String statement, boolean isBlock) {
    var parts = new ArrayList<UntestedPart>();
    if (upgrade != null) {
      parts.addAll(upgrade.behind(directions.inputs.given, statement, isBlock));
      defining
          .definerIn(statement, isBlock)
          .filter(_ -> upgrade.reaches(statement))
          .ifPresent(
              it ->
                  parts.add(
                      UntestedPart.of("what " + it + " does to the schema", upgrade.change())));
    }
    defining
        .changeBehind(statement, isBlock)
        .ifPresent(it -> parts.add(UntestedPart.of("what code does to the schema", meets(it))));
    return parts;
  }

  /** The upgrade, if it may alter a materialized view's rows. */
  public Optional<String> upgradeBehind(String view) {
    return upgradeIf(it -> it.reachesResultOf(view));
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
          // Something else may have turned the row away, and the replay does not ask it.
          .or(
              () ->
                  directions.is(Directions.Flag.VERSION_IS_STALE)
                      ? reach.from(statement)
                      : Optional.empty())
          .map(
              "a check of a row's xmin got production's answer, though writes may use %s"
                  ::formatted);
    }
    if (InsertedValues.areUnchecked(directions.inputs.given)) {
      return reach
          .from(statement)
          .map(
              "a row got a value of production's unchecked, in a write that may use %s"::formatted);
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
