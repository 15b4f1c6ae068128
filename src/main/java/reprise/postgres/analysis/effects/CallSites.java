package reprise.postgres.analysis.effects;

import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.parse.Expr;

/**
 * The calls of a write, and of its triggers, that each give a column its whole value.
 *
 * @param write null if it has none of its own, nor in the triggers that set its rows
 * @param inserted those whose values its code inserts
 * @param known the statement's effects, where the calls' values are known
 */
public record CallSites(
    @Nullable OwnWrite write,
    List<Site> own,
    List<Site> inTriggers,
    @Nullable InsertedColumns inserted,
    Effects known) {
  /** The type of a time with no zone. */
  public static final long TIMESTAMP = 1114;

  /** In place of a row of VALUES. */
  public static final int IN_SET = -1;

  public static final int IN_SELECT = -2;

  public record Site(Expr call, String column, long type, int row) {}
}
