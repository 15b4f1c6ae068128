package reprise.postgres.analysis.effects;

/** What a statement's code may do about errors. */
public final class ErrorHandlers {
  /** It sets a savepoint, or has a block that catches errors. */
  public boolean maySubcommit;

  public boolean catchesConflicts;

  public boolean catchesDeadlocks;

  /** It may raise the text of a caught error, which may be that of any of several bad rows. */
  public boolean raisesCaughtError;

  /** It may use the detail of a caught error, for a row that had got generated values. */
  public boolean showsRefusedRow;
}
