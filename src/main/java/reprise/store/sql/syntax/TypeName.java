package reprise.store.sql.syntax;

import reprise.pgtypes.PgType;

/**
 * A type with its modifiers, as in numeric(10, 2).
 *
 * @param limit the length or precision, or -1 for none
 */
public record TypeName(PgType type, int limit, int scale) {
  public static TypeName of(PgType type) {
    return new TypeName(type, -1, 0);
  }

  /** As PostgreSQL packs the modifiers in a RowDescription message. */
  public int modifier() {
    if (limit < 0 || type.family == PgType.Family.TIME) {
      return limit;
    }
    return 4 + (type == PgType.NUMERIC ? limit << 16 | (scale & 0x7FF) : limit);
  }
}
