package reprise.postgres.replay.change;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.postgres.state.describe.ServerSettings;

/**
 * A setting, a user or a version that the test server has otherwise than production.
 *
 * @param name the setting's, the user's or the extension's
 * @param detail for people only
 * @param user for a role's own setting, that user as a session names it. Never before version 10.
 */
public record Deviation(
    Kind kind,
    String name,
    String detail,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String user) {
  private static final Set<String> OF_NAMES = Set.of("search_path", "role");
  private static final Set<String> OF_ACCESS =
      Set.of("row_security", "default_transaction_read_only", "session_replication_role");
  private static final Set<String> OF_TIMES = Set.of("timezone", "datestyle");

  enum Kind {
    SETTING,
    /** A user's roles, or an attribute that decides what it may do. */
    RIGHTS,
    /** Whether a user may log in. */
    LOGIN,
    /** The server's major version, or an extension's version. */
    VERSION
  }

  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  public Deviation {}

  public Deviation(Kind kind, String name, String detail) {
    this(kind, name, detail, null);
  }

  /** Runs before version 6 have only the words, so each counts as the widest kind. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Deviation ofEarlierRun(String detail) {
    return new Deviation(Kind.RIGHTS, "", detail);
  }

  /** {@code how} follows the name in words. */
  static Deviation ofSetting(String name, String how) {
    return new Deviation(Kind.SETTING, name, name + how);
  }

  Deviation ofUser(String own) {
    return new Deviation(kind, name, detail, own);
  }

  /** Whether it changes what a user gets for a setting, who may have a default of its own. */
  public boolean changesDefault(String setting, String of, boolean hasOwn) {
    return kind == Kind.SETTING
        && name.equalsIgnoreCase(setting)
        && (user == null ? !hasOwn : user.equals(of));
  }

  /** The other versions among them, in words. */
  public static Optional<String> upgradeIn(List<Deviation> all) {
    return all.stream()
        .filter(it -> it.kind == Kind.VERSION)
        .map(Deviation::detail)
        .reduce((a, b) -> a + " and " + b);
  }

  /** All but the versions. */
  public static List<String> inWords(List<Deviation> all) {
    return all.stream().filter(it -> it.kind != Kind.VERSION).map(Deviation::detail).toList();
  }

  /**
   * The same for two servers just if they differ from production alike, in all that may alter a
   * result.
   */
  public static String fingerprint(List<Deviation> all) {
    List<String> telling =
        all.stream().filter(it -> !it.onlyTunes()).map(Deviation::detail).sorted().toList();
    return HexFormat.of().toHexDigits(Hashes.of(telling.toString()));
  }

  public boolean isSetting(String setting) {
    return isOneOf(Set.of(setting));
  }

  /** Whether it is a setting that can alter a computed value. */
  public boolean altersResults() {
    return kind == Kind.SETTING
        && (DefaultSettings.ALTER_RESULTS.contains(name) || altersMeaning());
  }

  boolean onlyTunes() {
    return kind == Kind.SETTING && ServerSettings.onlyTunes(name);
  }

  /** Whether it may decide what a name means, or who may do what. */
  boolean altersAccess() {
    return altersMeaning() || isOneOf(OF_ACCESS);
  }

  public boolean altersSortKeys() {
    return altersMeaning() || isOneOf(OF_TIMES);
  }

  /** A view or a policy may read a custom setting. */
  private boolean altersMeaning() {
    return kind == Kind.RIGHTS || isOneOf(OF_NAMES) || (kind == Kind.SETTING && name.contains("."));
  }

  private boolean isOneOf(Set<String> settings) {
    return kind == Kind.SETTING && settings.contains(name.toLowerCase(Locale.ROOT));
  }
}
