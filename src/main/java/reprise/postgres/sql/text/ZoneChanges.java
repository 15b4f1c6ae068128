package reprise.postgres.sql.text;

import java.util.regex.Pattern;

/**
 * Whether a session has changed its time zone after it had read code. The server reads a time in a
 * routine or a prepared statement once, and keeps that value until it happens to plan again.
 */
public final class ZoneChanges {
  private static final Pattern SETS =
      Pattern.compile(
          "(?i)set(?:(?:\\s+(?:session|local))?\\s+\"?time\\s*zone|_config\\s*\\(\\s*'timezone')");

  private String last = "";
  private boolean hasCode;
  private boolean changed;

  public ZoneChanges(boolean hasCode, boolean changed) {
    this.hasCode = hasCode;
    this.changed = changed;
  }

  public static boolean mayBeIn(String code) {
    return (code.contains("one") || code.contains("ONE")) && SETS.matcher(code).find();
  }

  public void noteCode() {
    hasCode = true;
  }

  public boolean hasCode() {
    return hasCode;
  }

  /** Takes a command that sets the zone. The same one again changes nothing, unless it varies. */
  public void set(String command, boolean varies) {
    changed |= hasCode && (varies || !command.equals(last));
    last = command;
  }

  public boolean hasSet() {
    return !last.isEmpty();
  }

  public boolean changed() {
    return changed;
  }
}
