package reprise.postgres.state.describe;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.postgres.connection.Database;

/**
 * A line of {@code pg_hba.conf} for logins over the network. Its options may hold secrets, and are
 * not kept.
 *
 * @param type such as {@code hostssl}
 * @param addresses a hash of those that it is for, which captures before version 10 lack
 */
public record LoginRule(
    String type,
    List<String> databases,
    List<String> users,
    String method,
    @Nullable String addresses) {
  /**
   * The server knows its own regular expressions best, so they become the roles that they match.
   */
  private static final String RULES =
      """
      SELECT type, array_to_string(database, chr(31)), array_to_string(ARRAY(
        SELECT item FROM unnest(user_name) AS item WHERE item !~ '^/'
        UNION ALL
        SELECT rolname FROM unnest(user_name) AS item, pg_roles WHERE CASE WHEN item !~ '^/' THEN false
          WHEN current_setting('server_version_num')::int < 160000 THEN rolname = item
          ELSE rolname ~ substr(item, 2) END), chr(31)), auth_method,
        left(encode(sha256(convert_to((address, netmask)::text, 'UTF8')), 'hex'), 16)
      FROM pg_hba_file_rules WHERE type <> 'local' AND error IS NULL
      """;

  /** A host's name, or a word such as {@code samenet}, has no mask. */
  private static final String FROM_HERE =
      """
      AND CASE WHEN netmask IS NULL OR inet_client_addr() IS NULL THEN true
        WHEN family(address::inet) <> family(inet_client_addr()) THEN false
        ELSE (address::inet & netmask::inet) = (inet_client_addr() & netmask::inet) END
      """;

  /** Empty unless the user is a superuser. */
  public static Optional<List<LoginRule>> all(Database database) {
    return database.isSuperuser() ? Optional.of(read(database, RULES)) : Optional.empty();
  }

  /** Those that may apply to the address of this superuser's session. */
  public static List<LoginRule> fromHere(Database database) {
    return read(database, RULES + FROM_HERE);
  }

  private static List<LoginRule> read(Database database, String query) {
    return database.rows(query).stream()
        .map(
            row ->
                new LoginRule(
                    row.get(0), items(row.get(1)), items(row.get(2)), row.get(3), row.get(4)))
        .toList();
  }

  public boolean isForAllUsers() {
    return users.contains("all");
  }

  public boolean rejects() {
    return method.equals("reject");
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

  /** Whether it is known to admit addresses for which none of the others is. */
  public boolean isLostIn(List<LoginRule> others) {
    return addresses != null
        && !rejects()
        && others.stream().noneMatch(it -> !it.rejects() && addresses.equals(it.addresses));
  }

  private static List<String> items(String list) {
    return List.of(list.split("\u001F", -1));
  }
}
