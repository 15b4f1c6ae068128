package reprise.postgres.gateway.redact;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashSet;
import java.util.Set;
import reprise.postgres.gateway.statement.KeywordPattern;
import reprise.postgres.sql.text.PasswordMask;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/** Finds the passwords that a query gives to user mappings, servers, wrappers and subscriptions. */
public final class NewPasswords {
  private static final KeywordPattern WORTH_A_LOOK =
      new KeywordPattern("", "options|subscription", "");

  private NewPasswords() {}

  /** Each has a character for each byte. */
  public static Set<String> in(Sql query) {
    if (!WORTH_A_LOOK.isIn(query.text())) {
      return Set.of();
    }
    var found = new HashSet<String>();
    for (String statement : Lexer.statements(query.text())) {
      Tokens sql = Tokens.of(statement);
      for (int i = 0; keepsPasswords(sql) && i < sql.size(); i++) {
        String value =
            new String(sql.string(i).getBytes(query.foreign() ? ISO_8859_1 : UTF_8), ISO_8859_1);
        found.addAll(
            PasswordMask.isPassword(sql, i)
                ? Set.of(value)
                : PasswordMask.maskedParts(value, PasswordMask.mask(value)));
      }
    }
    found.remove("");
    return found;
  }

  private static boolean keepsPasswords(Tokens sql) {
    return (sql.is(0, "create") || sql.is(0, "alter"))
        && (sql.is(1, "user", "mapping")
            || sql.is(1, "server")
            || sql.is(1, "foreign", "data")
            || sql.is(1, "subscription"));
  }
}
