package reprise.postgres.sql.text;

import java.util.Optional;
import java.util.Set;

/** Whether a transaction may write, as its client put it. Stored by their places. */
public enum AccessMode {
  /** The client left it to the session's default. */
  DEFAULT(""),
  READ_ONLY("READ ONLY"),
  READ_WRITE("READ WRITE");

  private static final String SETTING = "transaction_read_only";
  private static final Set<String> OFF = Tokens.words("off false no 0");

  /** As BEGIN and SET TRANSACTION take it. */
  public final String sql;

  AccessMode(String sql) {
    this.sql = sql;
  }

  /** The mode that a BEGIN or SET TRANSACTION states. The last one counts. */
  public static Optional<AccessMode> statedBy(Tokens sql) {
    for (int i = sql.size() - 2; i > 0; i--) {
      if (sql.is(i, "read", "only") || sql.is(i, "read", "write")) {
        return Optional.of(sql.is(i + 1, "only") ? READ_ONLY : READ_WRITE);
      }
    }
    return Optional.empty();
  }

  /** Whether it is SET TRANSACTION READ ONLY in the spelling of a setting. */
  public static boolean forbidsWrites(SettingChange change, SettingChange.Evaluator arguments) {
    return change.name(arguments).filter(SETTING::equals).isPresent()
        && change.value(arguments).filter(it -> it.matches("(?i)on|t.*|y.*|1")).isPresent();
  }

  /** Whether it is SET TRANSACTION READ WRITE in the spelling of a setting. */
  public static boolean allowsWrites(Tokens sql) {
    return SetCommand.of(sql)
        .filter(set -> set.name().equals(SETTING))
        .flatMap(SetCommand::value)
        .filter(OFF::contains)
        .isPresent();
  }
}
