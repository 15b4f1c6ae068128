package reprise.postgres.state.base;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reprise.postgres.connection.Database;
import reprise.postgres.sql.text.Tokens;

/** The code of a restored database, and which of it may run which. */
public record RestoredCode(List<Definition> all) {
  private static final Pattern WORD = Pattern.compile("[\\w$\\P{ASCII}]+");

  /** What a cast goes by. Any routine may run one with no word of it. */
  private static final String CAST = "::";

  /**
   * @param id tells it from the others of its kind
   * @param name the word by which other code comes to run it, or empty
   */
  public record Definition(String kind, String id, String name, String text) {
    /** Its name, or else that of the table, sequence or routine which it belongs to, or empty. */
    public String subject() {
      return switch (kind) {
        case "constraint", "not null", "index", "right" -> id.substring(0, id.indexOf('.'));
        case "default", "identity" -> lastName(id.substring(0, id.lastIndexOf('.')));
        case "sequence" -> lastName(id);
        default -> name;
      };
    }

    /** A constraint's, index's or NOT NULL's, as TABLE.NAME, which other schemas may have too. */
    public String bareId() {
      return id.replaceFirst(" in the schema .*", "");
    }

    public String inWords() {
      return "the %s %s".formatted(kind.replace("right within", "rights"), id);
    }

    private static String lastName(String qualified) {
      Tokens parts = Tokens.of(qualified);
      return parts.name(parts.size() - 1);
    }

    /** Names in strings count too, since dynamic SQL may run those. */
    public boolean mayUse(Set<String> names) {
      return firstOf(names).isPresent();
    }

    /** One of the names that it may use. */
    public Optional<String> firstOf(Set<String> names) {
      if (names.isEmpty()) {
        return Optional.empty();
      }
      String lower = text.toLowerCase(Locale.ROOT);
      Set<String> words =
          WORD.matcher(lower).results().map(MatchResult::group).collect(Collectors.toSet());
      return names.stream()
          .filter(
              name -> {
                String it = name.toLowerCase(Locale.ROOT);
                return it.equals(CAST)
                    ? kind.equals("routine")
                    : WORD.matcher(it).matches() ? words.contains(it) : lower.contains(it);
              })
          .min(Comparator.naturalOrder());
    }
  }

  public static RestoredCode of(Database database) {
    return read(database, Database.script(RestoredCode.class, "definitions.sql"));
  }

  public static RestoredCode stored(Database database, String table) {
    return read(database, "TABLE " + table);
  }

  private static RestoredCode read(Database database, String query) {
    return new RestoredCode(
        database.rows(query).stream()
            .map(row -> new Definition(row.get(0), row.get(1), row.get(2), row.get(3)))
            .toList());
  }

  public void storeIn(Database database, String table) {
    database.rows(
        "INSERT INTO %s SELECT * FROM unnest(?, ?, ?, ?) RETURNING 1".formatted(table),
        all.stream().map(Definition::kind).toArray(String[]::new),
        all.stream().map(Definition::id).toArray(String[]::new),
        all.stream().map(Definition::name).toArray(String[]::new),
        all.stream().map(Definition::text).toArray(String[]::new));
  }

  public List<Definition> without(RestoredCode others) {
    var known = new HashSet<>(others.all);
    return all.stream().filter(it -> !known.contains(it)).toList();
  }

  /** The names, and those of all that may use them. */
  public Set<String> withUsers(Collection<String> names) {
    var found = new TreeSet<String>();
    Set<String> latest = names.stream().filter(it -> !it.isEmpty()).collect(Collectors.toSet());
    while (found.addAll(latest)) {
      Set<String> used = latest;
      latest =
          all.stream()
              .filter(it -> !it.name.isEmpty() && !found.contains(it.name) && it.mayUse(used))
              .map(Definition::name)
              .collect(Collectors.toSet());
    }
    return found;
  }

  /** {@code kinds} is a pattern. */
  public RestoredCode only(String kinds) {
    return new RestoredCode(all.stream().filter(it -> it.kind.matches(kinds)).toList());
  }
}
