package reprise.postgres.replay.change;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.catalog.ChangedCode;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;

/**
 * The code that changes the schema or refreshes a view. A final state holds rows, so it shows
 * neither the definitions that such code made nor whether a view was refreshed.
 *
 * @param definers the names that may lead to a lasting schema change, before or after the change
 * @param changed the names that may lead to changed code
 * @param eventTrigger the routine of a new, dropped or changed one that is among those, or null
 * @param refreshers the names that may lead to a refresh
 */
public record DefiningCode(
    Set<String> definers,
    Set<String> changed,
    @Nullable String eventTrigger,
    Set<String> refreshers) {
  /** Stands for the view that some code refreshes. */
  public static final String ANY_VIEW = "";

  static final DefiningCode NONE = new DefiningCode(Set.of(), Set.of(), null, Set.of());

  private static final String REFRESH = "refresh";
  private static final Pattern COMMAND =
      Pattern.compile(
          "(?is)\\b(?:(?:create|alter|drop)\\s+(?:[\\w%]+\\s+){0,3}?"
              + "(?:table|index|view|sequence|schema|function|procedure|routine|aggregate|trigger|rule|policy"
              + "|type|domain|operator|cast|collation|extension|statistics|privileges|search|publication)"
              + "|(?:grant|revoke)\\s[^;]*?\\son)\\s[^;]*");
  private static final Pattern TEMPORARY =
      Pattern.compile(
          "(?i)\\btemp(?:orary)?\\s+(?:table|view|sequence)\\s+(?:if\\s+not\\s+exists\\s+)?\"?(\\w+)");

  static DefiningCode of(AsRestored restored, Catalog production, Catalog test) {
    List<Definition> all =
        Stream.concat(restored.definitions.all().stream(), restored.replaced().all().stream())
            .toList();
    var leads = new RestoredCode(all.stream().flatMap(ChangeReach::leads).toList());
    Set<String> definers =
        leads.withUsers(
            all.stream()
                .filter(
                    it ->
                        it.kind().equals("routine")
                            && defines(it.text().replaceFirst("^CREATE ", "")))
                .map(Definition::name)
                .toList());
    Set<String> changed =
        leads.withUsers(
            ChangeReach.changes(restored)
                .filter(it -> ResultReach.shapes(it) || it.kind().equals("trigger"))
                .map(Definition::name)
                .toList());
    List<String> before = production.eventTriggers();
    List<String> after = test.eventTriggers();
    return new DefiningCode(
        definers,
        changed,
        Stream.concat(before.stream(), after.stream())
            .filter(definers::contains)
            .filter(it -> changed.contains(it) || before.contains(it) != after.contains(it))
            .findFirst()
            .orElse(null),
        test.relations().stream().anyMatch(it -> it.kind().equals("m"))
            ? leads.withUsers(List.of(REFRESH))
            : Set.of());
  }

  /** The changed code that may shape the definitions which a statement makes. */
  Optional<String> changeBehind(String statement, boolean isBlock) {
    if (eventTrigger == null && changed.isEmpty()) {
      return Optional.empty();
    }
    boolean inCode =
        definerIn(statement, isBlock).isPresent() || (eventTrigger != null && defines(statement));
    return inCode
        ? Optional.ofNullable(eventTrigger).or(() -> ChangedCode.usedBy(statement, changed))
        : Optional.empty();
  }

  /** The code by which a statement may change the schema, or the table that leads to it. */
  Optional<String> definerIn(String statement, boolean isBlock) {
    return ChangedCode.usedBy(statement, definers)
        .or(() -> Optional.of("a DO block").filter(_ -> isBlock && defines(statement)));
  }

  /** The view that a statement may refresh. */
  public Optional<String> refreshedBy(String statement) {
    if (ChangedCode.usedBy(statement, refreshers).isEmpty()) {
      return Optional.empty();
    }
    Tokens sql = Tokens.of(statement);
    return Optional.of(
        sql.is(0, REFRESH) ? sql.name(sql.find(0, Set.of("with", ";")) - 1) : ANY_VIEW);
  }

  /** The note that a run has once a step may have refreshed the view. */
  public static String noteOfRefresh(String view) {
    return "refreshed-%016x".formatted(Hashes.of(view));
  }

  /** Commands in strings count too, since dynamic SQL may run those. */
  private static boolean defines(String code) {
    Set<String> temporary =
        Stream.concat(
                Stream.of("pg_temp"), TEMPORARY.matcher(code).results().map(it -> it.group(1)))
            .collect(Collectors.toSet());
    return COMMAND
        .matcher(code)
        .results()
        .anyMatch(it -> !new Definition("", "", "", it.group()).mayUse(temporary));
  }
}
