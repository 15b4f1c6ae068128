package reprise.store.sql;

import reprise.store.sql.table.Table;

/** A plan that reads or changes the rows of one table. */
interface TablePlan extends Plan {
  /** The same plan for another table with equal columns and key. */
  Plan on(Table other);
}
