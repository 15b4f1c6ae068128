package reprise.postgres.analysis.effects;

import reprise.postgres.sql.parse.Expr;

/**
 * An expression for which each server has a value of its own: a time, or an identifier.
 *
 * @param source the name of its function, or of its variable
 */
public record MadeValue(Expr origin, String source, Kind kind) {
  /** How a replay can tell that a row has such a value. */
  public enum Kind {
    /** It lies within the statement's time. */
    TIME,
    /** The function gives the same again until the statement ends. */
    STEADY,
    /** It is not null, and nothing else shows where it came from. */
    OPAQUE,
    /** It is a part or another form of a steady value, and may be anything. */
    DERIVED
  }

  public boolean isUnchecked() {
    return kind == Kind.OPAQUE || kind == Kind.DERIVED;
  }
}
