package reprise.store.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.Supplier;
import reprise.pgtypes.PgType;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Draws;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.syntax.Literal;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Column;
import reprise.store.sql.table.StoreCatalog;

/** What a column's DEFAULT means. It is stored as text, and bound anew by each statement. */
final class Defaults {
  private Defaults() {}

  static void bind(Binder binder, Column column) {
    binder.stored(
        new SyntaxNode.Default(), column, NameScope.of("DEFAULT", null, "").with(new Draws()));
  }

  static boolean uses(Column column, String sequence, StoreCatalog catalog) {
    var binder = new Binder(catalog, List.of(), false);
    try {
      bind(binder, column);
    } catch (SqlError _) {
      // It names a sequence that has been dropped.
    }
    return binder.namesUsed().contains(sequence);
  }

  /** Rewrites each timestamptz literal in UTC, so that it keeps the meaning it has in this zone. */
  static Column withFixedInstants(Column column, StoreCatalog catalog, Supplier<ZoneId> zone) {
    String sql = column.defaultSql();
    if (sql == null) {
      return column;
    }
    for (Token token : Lexer.tokens(sql).reversed()) {
      if (token.kind() == Token.Kind.STRING
          && Literal.of(token.sql().substring(token.start(), token.end()).getBytes(UTF_8)).value()
              instanceof byte[] text
          && isInstant(text, withDefault(column, replace(sql, token, " $1 ")), catalog)) {
        PgType type = PgType.TIMESTAMPTZ;
        byte[] inUtc = type.toText(type.fromText(text, zone), () -> ZoneOffset.UTC);
        sql = replace(sql, token, "'" + new String(inUtc, UTF_8) + "'");
      }
    }
    return withDefault(column, sql);
  }

  /** A parameter in a literal's place gets the type that the literal has there. */
  private static boolean isInstant(byte[] text, Column withParameter, StoreCatalog catalog) {
    var binder = new Binder(catalog, List.of(), false);
    try {
      PgType.TIMESTAMPTZ.fromText(text, () -> ZoneOffset.UTC);
      bind(binder, withParameter);
      return binder.parameterTypes().equals(List.of(PgType.TIMESTAMPTZ));
    } catch (SqlError _) {
      return false;
    }
  }

  private static String replace(String sql, Token token, String text) {
    return sql.substring(0, token.start()) + text + sql.substring(token.end());
  }

  private static Column withDefault(Column column, String sql) {
    return new Column(column.name(), column.declared(), column.notNull(), sql);
  }
}
