package reprise.postgres.base;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import reprise.postgres.server.Database;

/**
 * A line of {@code pg_hba.conf} for logins over the network. Its addresses belong to its site, and
 * its options may hold secrets, so neither is kept.
 *
 * @param type such as {@code hostssl}
 */
public record LoginRule(String type, List<String> databases, List<String> users, String method) {
  /** Empty unless the user is a superuser. */
  public static Optional<List<LoginRule>> all(Database database) {
    if (!database.isSuperuser()) {
      return Optional.empty();
    }
    return Optional.of(
        database
            .rows(
                """
                SELECT type, array_to_string(database, chr(31)), array_to_string(user_name, chr(31)), auth_method
                FROM pg_hba_file_rules WHERE type <> 'local' AND error IS NULL
                """)
            .stream()
            .map(row -> new LoginRule(row.get(0), items(row.get(1)), items(row.get(2)), row.get(3)))
            .toList());
  }

  /** Whether it may decide a login of the user to a database with one of the names. */
  public boolean mayApply(Role user, List<String> names) {
    return databases.stream()
            .anyMatch(it -> names.contains(it) || it.matches("all|same(user|role|group)|/.*"))
        && users.stream()
            .anyMatch(
                it ->
                    it.matches("all|/.*")
                        || it.equals(user.name())
                        || Stream.concat(Stream.of(user.name()), user.memberOf().stream())
                            .anyMatch(role -> it.equals("+" + role)));
  }

  /** Whether it lets in any client whom one of the others does. */
  public boolean asksNoMoreThan(List<LoginRule> others) {
    boolean anyConnection = type.equals("host");
    return (anyConnection && method.equals("trust"))
        || others.stream()
            .anyMatch(it -> it.method.equals(method) && (anyConnection || it.type.equals(type)));
  }

  private static List<String> items(String list) {
    return List.of(list.split("\u001F", -1));
  }
}
