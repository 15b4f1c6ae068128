package reprise.postgres.sql.text;

import java.util.List;

/** The settings by which a client limits how long the server works or waits for it. */
public final class TimeoutSettings {
  public static final String STATEMENT = "statement_timeout";
  public static final String TRANSACTION = "transaction_timeout";
  public static final String LOCK = "lock_timeout";
  public static final List<String> NAMES = List.of(STATEMENT, TRANSACTION, LOCK);

  private TimeoutSettings() {}
}
