package reprise.store.sql.expr;

import org.jspecify.annotations.Nullable;
import reprise.store.sql.table.StoreTable;

/**
 * What the expressions of a clause may use.
 *
 * @param clause its name, for messages
 * @param alias the name that the table goes by
 * @param excluded whether ON CONFLICT's proposed row is in view
 * @param aggregates null where they are not allowed
 * @param draws null where nextval is not allowed
 */
public record NameScope(
    String clause,
    @Nullable StoreTable table,
    String alias,
    boolean excluded,
    @Nullable Aggregates aggregates,
    @Nullable Draws draws) {

  public static NameScope of(String clause, @Nullable StoreTable table, String alias) {
    return new NameScope(clause, table, alias, false, null, null);
  }

  public NameScope withExcluded() {
    return new NameScope(clause, table, alias, true, aggregates, draws);
  }

  public NameScope with(Aggregates collected) {
    return new NameScope(clause, table, alias, excluded, collected, draws);
  }

  NameScope withoutDraws() {
    return new NameScope(clause, table, alias, excluded, aggregates, null);
  }

  public NameScope with(Draws collected) {
    return new NameScope(clause, table, alias, excluded, aggregates, collected);
  }
}
