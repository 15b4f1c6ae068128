package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.directions.ReportedParameters;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.replay.database.Authentication;
import reprise.postgres.replay.prepare.StandIns;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.describe.Needs;

/**
 * The changes to a test database that a replay's own way of running may hide, in words.
 *
 * @param untested those that keep a run from being consistent
 * @param mayLock those that may take locks which production did not
 * @param hasNotices whether the capture has the server's notices about schema changes
 * @param infersAlike as {@link TypeInference#isProductions} tells it
 * @param changedTypes null in a run that an earlier release began
 */
public record Overrides(
    List<String> untested,
    List<String> mayLock,
    Boolean hasNotices,
    Boolean infersAlike,
    @Nullable ChangedTypes changedTypes) {
  public static final Overrides NONE = new Overrides(List.of(), List.of(), false, false, null);

  private static final int MAX_NAMED = 10;

  public Overrides {
    hasNotices = Objects.requireNonNullElse(hasNotices, false);
    infersAlike = Objects.requireNonNullElse(infersAlike, false);
  }

  public static Overrides of(
      DefaultSettings defaults,
      Users users,
      Needs needs,
      AsRestored restored,
      List<Deviation> changes) {
    List<String> mayLock = mayLock(defaults.production, defaults.test, restored.changed());
    var untested = new ArrayList<>(defaults.overridden(needs));
    untested.addAll(users.loginLimits(needs.connections()));
    untested.addAll(
        UnseenEffects.changes(
            restored, needs.connections(), new ReportedParameters(defaults.production)));
    var reported = new ArrayList<>(defaults.reported(needs));
    reported.addAll(users.reported());
    if (!reported.isEmpty()) {
      untested.add(
          "the server reports other settings to clients as they log in: "
              + String.join(", ", reported));
    }
    untested.addAll(defaults.messageLevels(needs));
    untested.addAll(
        Authentication.changes(restored.database, defaults.beginning.shell(), users.names));
    boolean upgraded = Deviation.upgradeIn(changes).isPresent();
    untested.addAll(
        loginTriggers(restored, Deviation.inWords(changes), upgraded && !users.names.isEmpty()));
    untested.addAll(Notifiers.changedRules(restored));
    untested.addAll(shadowedStandIns(defaults, needs, restored));
    var mayConflict = new ArrayList<>(mayLock);
    // A scan with no index conflicts with every write to its table.
    restored.replaced().only("index").all().stream()
        .limit(MAX_NAMED)
        .forEach(it -> mayConflict.add("the index " + it.id()));
    if (needs.usage().serializableSessions() > 1 && !mayConflict.isEmpty()) {
      untested.add(
          "SERIALIZABLE transactions are replayed as REPEATABLE READ, which hides any serialization"
              + " failures that these changes add: "
              + String.join(", ", mayConflict));
    }
    return new Overrides(
        untested,
        mayLock,
        defaults.beginning.format().hasNotices(),
        TypeInference.isProductions(defaults, restored, changes),
        TypeInference.changedTypes(restored));
  }

  /** {@code any} is true if even an unchanged one may treat other users otherwise. */
  private static List<String> loginTriggers(
      AsRestored restored, List<String> changes, boolean any) {
    Set<String> changedCode = restored.changedCode();
    ChangeReach reach = ChangeReach.ofWrites(restored, changes);
    Predicate<RestoredCode.Definition> changed =
        it -> restored.isChanged(it.kind(), it.id()) || it.mayUse(changedCode);
    return Stream.of(restored.original, restored.definitions)
        .flatMap(it -> it.only("login trigger").all().stream())
        .filter(it -> any || changed.test(it) || reach.from(it.text()).isPresent())
        .map(
            it ->
                "the login trigger %s %s, and a replay logs in as the test URL's user only"
                    .formatted(
                        it.id(),
                        changed.test(it)
                            ? "has changed"
                            : reach
                                .from(it.text())
                                .map("may meet a change (%s)"::formatted)
                                .orElse("is on another version")))
        .distinct()
        .toList();
  }

  private static List<String> shadowedStandIns(
      DefaultSettings defaults, Needs needs, AsRestored restored) {
    boolean otherPath =
        defaults.differences(needs.users()).stream().anyMatch(it -> it.isSetting("search_path"));
    return StandIns.namesakes(otherPath ? restored.definitions : restored.changed()).stream()
        .map(
            it ->
                "a replay calls PostgreSQL's own function where a search path may now lead to "
                    + it)
        .toList();
  }

  private static List<String> mayLock(Catalog production, Catalog test, RestoredCode changed) {
    var changes = new ArrayList<String>();
    changed
        .only("trigger|routine|rule|policy")
        .all()
        .forEach(it -> changes.add("the " + it.kind() + " " + it.id()));
    var captured = new HashMap<String, Catalog.Relation>();
    production.relations().forEach(it -> captured.put(it.qualified(), it));
    for (Catalog.Relation now : test.relations()) {
      Catalog.Relation before = captured.getOrDefault(now.qualified(), now);
      now.foreignKeys().stream()
          .filter(key -> before.foreignKeys().stream().noneMatch(key::isLike))
          .forEach(
              key ->
                  changes.add("the foreign key from %s to %s".formatted(now.name(), key.parent())));
      // Captures before format 5 leave out the primary keys of tables that inherit.
      boolean indexed =
          changed.only("index").all().stream().anyMatch(it -> it.id().startsWith(now.name() + "."));
      if ((indexed && now.uniques().size() > before.uniques().size())
          || !now.key().equals(before.key())) {
        changes.add("a unique key of " + now.name());
      }
    }
    return changes.stream().limit(MAX_NAMED).toList();
  }
}
