package reprise.postgres.replay.change;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import reprise.postgres.replay.database.AsRestored;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.state.base.RestoredCode;
import reprise.postgres.state.base.RestoredCode.Definition;
import reprise.postgres.state.describe.ServerSettings;

/**
 * Which changes to a test database a statement may run into. One that a replay does not run as
 * production did vouches for none of them. See journal/postgres-reach.md.
 *
 * @param all the changes to definitions, in words
 * @param names those of all that has changed, and of all that may lead to it
 * @param everywhere the changes that any statement may reach, in words
 */
public record ChangeReach(List<String> all, Set<String> names, List<String> everywhere) {
  static final ChangeReach NONE = new ChangeReach(List.of(), Set.of(), List.of());

  private static final int MOST_NAMED = 5;

  /** The word of dynamic SQL, which may compute any name. */
  static final String EXECUTE = "execute";

  private static final Pattern REFERENCES = Pattern.compile("^FOREIGN KEY .*?\\) REFERENCES (.*)");
  private static final Pattern MAY_WRITE =
      Pattern.compile("^the (routine|trigger|rule|constraint) ");
  private static final Pattern ACTS = Pattern.compile(" ON (UPDATE|DELETE) (CASCADE|SET) ?");

  /**
   * What may alter a write's rows, or turn it away.
   *
   * @param settings the changes to settings and users, in words
   */
  static ChangeReach ofWrites(AsRestored restored, List<String> settings) {
    return of(
        restored,
        it -> !it.text().startsWith("CREATE INDEX "),
        settings.stream().filter(it -> !ServerSettings.onlyTunes(it.split(" ", 2)[0])).toList());
  }

  /** {@code counts} tells which of the changed definitions matter. */
  static ChangeReach of(AsRestored restored, Predicate<Definition> counts, List<String> settings) {
    List<Definition> changes = changes(restored).filter(counts).toList();
    var everywhere = new ArrayList<>(settings);
    var changed = new HashSet<String>();
    for (Definition change : changes) {
      if (change.kind().equals("right within")) {
        everywhere.add("the rights " + change.id());
      }
      changed.add(change.subject());
      changed.add(EXECUTE);
      parentOf(change).ifPresent(changed::add);
    }
    var leads =
        new RestoredCode(restored.definitions.all().stream().flatMap(ChangeReach::leads).toList());
    return new ChangeReach(
        changes.stream().map(it -> "the " + it.kind() + " " + it.id()).distinct().sorted().toList(),
        leads.withUsers(changed),
        everywhere);
  }

  /** A change that the statement may reach, or the name by which it would. */
  public Optional<String> from(String statement) {
    return new Definition("routine", "", "", statement)
        .firstOf(names)
        .map(name -> name.equals(EXECUTE) ? all.getFirst() : name)
        .or(() -> everywhere.stream().findFirst());
  }

  /** Whether an object, in words, has changed or uses something that has. */
  public boolean leadsToChangedDefinition(String object) {
    return new Definition("", "", "", object.replaceFirst("^the \\w+ ", "")).mayUse(names);
  }

  /** The first changes that a statement whose text is unknown may reach, in words. */
  public Optional<String> fromAnywhere() {
    List<String> changes = Stream.concat(all.stream(), everywhere.stream()).distinct().toList();
    return changes.stream()
        .limit(MOST_NAMED)
        .reduce((a, b) -> a + ", " + b)
        .map(named -> changes.size() > MOST_NAMED ? named + " and more" : named);
  }

  /** A change by which some statement may write rows that it did not in production. */
  Optional<String> thatMayWrite() {
    return all.stream().filter(MAY_WRITE.asPredicate()).findFirst();
  }

  /**
   * No statement of production's uses a name that is new, and a new right or role turns nobody
   * away.
   */
  static Stream<Definition> changes(AsRestored restored) {
    Set<String> known = subjects(restored.original.all());
    known.addAll(restored.builtInNames());
    return Stream.concat(
        restored.replaced().all().stream(),
        restored.changed().only("(?!right|role).*").all().stream()
            .filter(
                it ->
                    it.subject().isEmpty()
                        || it.kind().equals("cast")
                        || known.contains(it.subject())
                        || parentOf(it).filter(known::contains).isPresent()));
  }

  /** As definitions whose names lead to all that their texts use. */
  static Stream<Definition> leads(Definition it) {
    Optional<Definition> down =
        parentOf(it).map(parent -> new Definition("", "", parent, it.subject()));
    return switch (it.kind()) {
      case "right", "right within", "role" -> Stream.empty();
      case "constraint" -> down.filter(_ -> ACTS.matcher(it.text()).find()).stream();
      case "parent" -> Stream.concat(down.stream(), Stream.of(it));
      case "trigger" ->
          Stream.of(new Definition("", "", it.name(), it.text().replace(" EXECUTE ", " ")));
      default -> Stream.of(new Definition(it.kind(), "", it.subject(), it.text()));
    };
  }

  /** The table that a foreign key refers to, or that a table inherits from. */
  private static Optional<String> parentOf(Definition it) {
    if (it.kind().equals("parent")) {
      return Optional.of(Tokens.of(it.text()).name(0));
    }
    Matcher key = REFERENCES.matcher(it.text());
    return it.kind().equals("constraint") && key.find()
        ? Optional.of(Tokens.of(key.group(1)).name(2))
        : Optional.empty();
  }

  private static Set<String> subjects(Collection<Definition> definitions) {
    return definitions.stream()
        .map(Definition::subject)
        .collect(Collectors.toCollection(HashSet::new));
  }
}
