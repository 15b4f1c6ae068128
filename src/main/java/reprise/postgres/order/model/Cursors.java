package reprise.postgres.order.model;

import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.sql.text.Tokens;

/** Tells the statements that use cursors. */
public final class Cursors {
  private Cursors() {}

  public static boolean isFetch(Tokens sql) {
    return sql.is(0, "fetch") || sql.is(0, "move");
  }

  public static boolean mayBeUsedByCode(Tokens sql, Effects effects) {
    return !effects.routines().isEmpty() || effects.isOpaque() || sql.is(0, "do");
  }
}
