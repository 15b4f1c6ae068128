package reprise.postgres.analysis.catalog;

import reprise.postgres.sql.text.Tokens;

/** Reads the defaults of a catalog's columns. */
public final class ColumnFills {
  private ColumnFills() {}

  /** The sequence that a default is just the next value of, or empty. */
  public static String sequenceOf(String fill) {
    Tokens sql = Tokens.of(fill);
    return sql.is(0, "nextval", "(") && sql.inside(1).size() == sql.size() - 3
        ? sql.sequenceAt(2)
        : "";
  }

  /** Of a catalog's fills, only that of an identity has no cast. */
  public static boolean isIdentity(Catalog.Column column) {
    return column.number() > 0 && column.fill().matches("nextval\\('.*'\\)");
  }
}
