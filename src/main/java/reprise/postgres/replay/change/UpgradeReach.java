package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.analysis.generated.ExecutionValues;
import reprise.postgres.analysis.generated.StoredCalls;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.FreshCalls;
import reprise.postgres.sql.text.SteadySql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.describe.DatabaseProperties;
import reprise.run.UntestedPart;

/**
 * Which of a database's code may compute otherwise on the test server's version: all that is not
 * {@link SteadySql}, and all that uses it.
 *
 * @param change the upgrade, in words
 * @param own the routines whose text can be read, and the types
 * @param ofResults the names by which it may shape a result
 * @param ofWrites those by which it may shape a result or a write
 * @param setters the routines and tables by which it may decide a {@code setval}
 * @param stampers the names that lead to a trigger in which it may decide whether the clock is read
 * @param defaults by table, the columns whose defaults hold it beside a made-up value
 */
public record UpgradeReach(
    String change,
    Set<String> own,
    Set<String> ofResults,
    Set<String> ofWrites,
    Set<String> setters,
    Set<String> stampers,
    Map<String, Set<String>> defaults) {
  private static final Pattern READABLE = Pattern.compile("\\n LANGUAGE (sql|plpgsql)\\n");
  private static final Set<String> BRANCHES = Tokens.words("if case when");
  private static final Set<String> SETVAL = Set.of("setval");

  /**
   * The server's major version if that differs. Otherwise its minor version, and those of its
   * extensions, as far as they do.
   *
   * @param minor production's, or null if it does not count
   * @param extensions production's, each with its version, or null if they are not known
   */
  public static List<Deviation> versions(
      int production,
      @Nullable Integer minor,
      @Nullable List<String> extensions,
      Catalog test,
      Database database) {
    if (!Objects.equals(production, test.majorVersion())) {
      String detail = "PostgreSQL is %d and was %d".formatted(test.majorVersion(), production);
      return List.of(new Deviation(Deviation.Kind.VERSION, "", detail));
    }
    var versions = new ArrayList<Deviation>();
    int minorNow = database.minorVersion();
    if (minor != null && minor != minorNow) {
      String detail = "PostgreSQL is %d.%d and was %1$d.%d".formatted(production, minorNow, minor);
      versions.add(new Deviation(Deviation.Kind.VERSION, "", detail));
    }
    for (String now : DatabaseProperties.extensionsOf(database)) {
      String name = now.substring(0, now.lastIndexOf(' '));
      for (String before : Objects.requireNonNullElse(extensions, List.<String>of())) {
        if (before.startsWith(name + " ") && !before.equals(now)) {
          String detail =
              name
                  + " is"
                  + now.substring(name.length())
                  + " and was"
                  + before.substring(name.length());
          versions.add(new Deviation(Deviation.Kind.VERSION, name, detail));
        }
      }
    }
    return versions;
  }

  static UpgradeReach of(String change, AsRestored restored, Schema production) {
    List<Definition> all = restored.definitions.all();
    Set<String> own = subjects(all, it -> it.kind().matches("routine|type"));
    own.removeAll(subjects(all, it -> it.kind().equals("routine") && !isReadable(it)));
    List<Definition> unsteady = all.stream().filter(it -> !isSteady(it, own)).toList();
    var leads = new RestoredCode(all.stream().flatMap(ChangeReach::leads).toList());
    Set<String> ofResults =
        ResultReach.withUsers(restored, subjects(unsteady, ResultReach::shapes));
    Set<String> ofWrites = leads.withUsers(subjects(unsteady, _ -> true));
    Predicate<Definition> reached = it -> !isSteady(it, own) || it.mayUse(ofResults);

    Set<String> setters = leads.withUsers(SETVAL);
    setters.removeAll(SETVAL);
    Set<String> clocks = subjects(all, it -> isReadable(it) && it.mayUse(FreshCalls.CLOCKS));
    Set<String> branches = subjects(all, it -> clocks.contains(it.name()) && it.mayUse(BRANCHES));
    branches.addAll(BRANCHES);
    Set<String> stamped =
        subjects(
            all,
            it ->
                it.kind().equals("trigger")
                    && it.mayUse(clocks)
                    && it.mayUse(branches)
                    && reached.test(it));

    var reach =
        new UpgradeReach(
            change, own, ofResults, ofWrites, setters, leads.withUsers(stamped), new TreeMap<>());
    for (Catalog.Relation table : production.catalog().relations()) {
      for (Catalog.Column column : table.columns()) {
        if (production.isVolatile(column.fill()) && reach.reachesResultOf(column.fill())) {
          reach
              .defaults
              .computeIfAbsent(table.qualified(), _ -> new TreeSet<>())
              .add(column.name());
        }
      }
    }
    return reach;
  }

  boolean reachesResultOf(String statement) {
    return reaches(statement, ofResults);
  }

  boolean reaches(String statement) {
    return reaches(statement, ofWrites);
  }

  private boolean reaches(String statement, Set<String> names) {
    // An EXECUTE follows the text that it runs.
    return ChangedCode.usedBy(statement, names).isPresent()
        || Tokens.of(statement).split(";").stream()
            .anyMatch(it -> !SteadySql.is(it.is(0, "execute") ? it.from(2) : it, own));
  }

  /** Where a statement that got these of production's values might have come to others. */
  List<UntestedPart> behind(List<ExecutionValues.Given> given, String statement, boolean isBlock) {
    var parts = new ArrayList<UntestedPart>(0);
    for (ExecutionValues.Given it : given) {
      if (defaults.getOrDefault(it.relation(), Set.of()).contains(it.column())) {
        String column = Tokens.of(it.relation()).lastName() + "." + it.column();
        parts.add(UntestedPart.of("the default of " + column, change));
      }
    }
    if (StoredCalls.stopsClock(given)) {
      ChangedCode.usedBy(statement, stampers)
          .ifPresent(
              it ->
                  parts.add(
                      UntestedPart.of(
                          "whether a trigger behind " + it + " stores the clock", change)));
    }
    ChangedCode.usedBy(statement, setters)
        .or(() -> ChangedCode.usedBy(statement, isBlock ? SETVAL : Set.of()).map(_ -> "a DO block"))
        .filter(_ -> reaches(statement))
        .ifPresent(it -> parts.add(UntestedPart.of("the setval behind " + it, change)));
    return parts;
  }

  private static boolean isReadable(Definition it) {
    return it.kind().equals("routine") && READABLE.matcher(it.text()).find();
  }

  /** A routine that cannot be read counts where it is called. */
  private static boolean isSteady(Definition it, Set<String> own) {
    return !(isReadable(it) || it.kind().matches("rule|policy|trigger|check|default|column|type"))
        || ChangeReach.leads(it).allMatch(lead -> SteadySql.is(Tokens.of(lead.text()), own));
  }

  private static Set<String> subjects(List<Definition> all, Predicate<Definition> wanted) {
    return all.stream()
        .filter(wanted)
        .map(Definition::subject)
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
