package reprise.postgres.objects;

import java.util.Set;
import reprise.postgres.text.Tokens;

/**
 * The routines, types, views and tables that a test database has otherwise than it was restored.
 */
public final class ChangedCode {
  private ChangedCode() {}

  /** {@code changed} has their names, and those of all that uses them. */
  public static boolean isUsedBy(Tokens sql, Set<String> changed) {
    return sql.list().stream().anyMatch(token -> changed.contains(token.name()));
  }
}
