package reprise.postgres.analysis.effects;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.text.Tokens;

/** The routines, triggers and dynamic SQL that a statement may run, and what they may do. */
public final class ReachedCode {
  /** The database's own that it may call. */
  public final Set<Catalog.Routine> routines = Collections.newSetFromMap(new IdentityHashMap<>(0));

  /** It runs code that cannot be read, and so may touch anything. */
  public boolean opaque;

  /** It is opaque only for dynamic SQL that is built from parts of plain queries. */
  public boolean opaqueByQueries;

  /** It runs code that cannot be read, but that is stable and so cannot write. */
  public boolean readsAnything;

  /** It calls volatile code, each statement of which takes a snapshot of its own. */
  public boolean manySnapshots;

  /** It fires a trigger that may run at its transaction's commit. */
  public boolean runsAtCommit;

  /** It reaches code that may change the schema. */
  public boolean changesSchema;

  /** It reaches code that makes, empties or drops a temporary table. */
  public boolean definesTemporary;

  /** Such a table may outlast its transaction. */
  public boolean leavesTemporary;

  /** Whether it calls a function that runs the SQL in its arguments. */
  public boolean runsGivenQuery;

  public boolean commandsServer;

  /** The commands that define something or change rights, its own among them. */
  public final List<Tokens> definitions = new ArrayList<>(0);
}
