package reprise.store.sql;

import reprise.store.sql.table.StoreTable;

/** A plan that reads or changes the rows of one table. */
interface TablePlan extends StatementPlan {
  /** The same plan for another table with equal columns and key. */
  StatementPlan on(StoreTable other);
}
