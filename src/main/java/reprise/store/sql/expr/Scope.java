package reprise.store.sql.expr;

import org.jspecify.annotations.Nullable;
import reprise.store.sql.table.Table;

/**
 * What the expressions of a clause may use.
 *
 * @param clause its name, for messages
 * @param alias the name that the table goes by
 * @param excluded whether ON CONFLICT's proposed row is in view
 * @param aggregates null where they are not allowed
 * @param draws null where nextval is not allowed
 */
public record Scope(
    String clause,
    @Nullable Table table,
    String alias,
    boolean excluded,
    @Nullable Aggregates aggregates,
    @Nullable Draws draws) {

  public static Scope of(String clause, @Nullable Table table, String alias) {
    return new Scope(clause, table, alias, false, null, null);
  }

  public Scope withExcluded() {
    return new Scope(clause, table, alias, true, aggregates, draws);
  }

  public Scope with(Aggregates collected) {
    return new Scope(clause, table, alias, excluded, collected, draws);
  }

  Scope withoutDraws() {
    return new Scope(clause, table, alias, excluded, aggregates, null);
  }

  public Scope with(Draws collected) {
    return new Scope(clause, table, alias, excluded, aggregates, collected);
  }
}
