package reprise.postgres.sql.parse;

import org.antlr.v4.runtime.CommonToken;
import org.jspecify.annotations.Nullable;
import reprise.sqltext.Token;

/** A token as the grammar takes it. Its text is folded if it is a name or a keyword. */
final class GrammarToken extends CommonToken {
  private static final long serialVersionUID = 1;

  /** The client's token that it stands for. */
  final transient Token origin;

  /** The expression, query or FROM item that it stands in for, once that has been parsed. */
  final transient @Nullable Object parsed;

  /** Whether only brackets lie between it and a LATERAL, which the grammar does not get. */
  boolean followsLateral;

  GrammarToken(int type, String text, Token origin) {
    super(type, text);
    this.origin = origin;
    parsed = null;
  }

  GrammarToken(int type, Object parsed, Token origin) {
    super(type, "");
    this.origin = origin;
    this.parsed = parsed;
  }
}
