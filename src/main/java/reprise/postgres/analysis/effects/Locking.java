package reprise.postgres.analysis.effects;

import java.util.LinkedHashSet;
import java.util.Set;
import reprise.postgres.analysis.tables.Table;

/** What a statement's accesses do not say about its locks on rows and tables. */
public final class Locking {
  /** It may wait for a lock and then not keep it. */
  public boolean mayWaitWithoutKeeping;

  /** It locks rows FOR UPDATE, which keeps out even a foreign key's check. */
  public boolean forUpdate;

  /** The tables in which it skips locked rows. */
  public final Set<Table> skipping = new LinkedHashSet<>(0);

  /** It takes table locks that keep readers out. */
  public boolean exclusive;

  /** Its code analyzes a table, which keeps only others that do so waiting. */
  public boolean analyzes;

  /** It takes those only to replace the rows that it is known to change. */
  public boolean keepsDefinitions;
}
