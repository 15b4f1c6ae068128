package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import reprise.pgtypes.SqlError;
import reprise.pgtypes.Utf8;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;
import reprise.sqltext.Token.Kind;

/** The parsers' place in a statement. It tells a syntax error from SQL that the store lacks. */
final class TokenCursor {
  /** PostgreSQL's keywords that cannot name a column. */
  private static final Set<String> RESERVED =
      words(
          """
          all analyse analyze and any array as asc asymmetric authorization binary both case cast
          check collate collation column concurrently constraint create cross current_catalog
          current_date current_role current_schema current_time current_timestamp current_user
          default deferrable desc distinct do else end except false fetch for foreign freeze from
          full grant group having ilike in initially inner intersect into is isnull join lateral
          leading left like limit localtime localtimestamp natural not notnull null offset on only
          or order outer overlaps placing primary references returning right select session_user
          similar some symmetric table tablesample then to trailing true union unique user using
          variadic verbose when where window with\
          """);

  /** Keywords that begin something valid in PostgreSQL. */
  private static final Set<String> LACKING =
      words(
          """
          all any array at case check collate compression current_catalog current_date current_role
          current_schema current_time current_user deferrable distinct except exclude fetch filter
          generated having ilike inherits initially intersect into join lateral like localtime
          localtimestamp of over overlaps overriding references session_user some symmetric
          tablesample tablespace union unique user using values window with within\
          """);

  private static final Map<String, String> CONSTRUCTS =
      Map.ofEntries(
          Map.entry("select", "a subquery"),
          Map.entry("group", "GROUP BY"),
          Map.entry("for", "FOR UPDATE or FOR SHARE"),
          Map.entry("foreign", "FOREIGN KEY"),
          Map.entry("partition", "PARTITION BY"),
          Map.entry("similar", "SIMILAR TO"),
          Map.entry("cross", "CROSS JOIN"),
          Map.entry("full", "FULL JOIN"),
          Map.entry("inner", "INNER JOIN"),
          Map.entry("left", "LEFT JOIN"),
          Map.entry("natural", "NATURAL JOIN"),
          Map.entry("right", "RIGHT JOIN"),
          Map.entry("[", "an array"));

  private final String sql;
  private final List<Token> tokens;
  private final Token end;
  private int at;

  TokenCursor(String sql) {
    this.sql = sql;
    this.tokens = Lexer.tokens(sql);
    this.end = new Token(Kind.SYMBOL, sql, sql.length(), sql.length());
  }

  static Set<String> words(String words) {
    return Set.of(words.split("\\s"));
  }

  Token peek() {
    return peek(0);
  }

  Token peek(int ahead) {
    return at + ahead < tokens.size() ? tokens.get(at + ahead) : end;
  }

  Token next() {
    Token token = peek();
    at++;
    return token;
  }

  boolean atEnd() {
    return at >= tokens.size() || peek().is(";");
  }

  /** Whether these keywords or symbols come next. */
  boolean sees(String... sequence) {
    for (int i = 0; i < sequence.length; i++) {
      if (!peek(i).is(sequence[i])) {
        return false;
      }
    }
    return true;
  }

  /** Passes over these keywords or symbols, if they all come next. */
  boolean take(String... sequence) {
    boolean found = sees(sequence);
    at += found ? sequence.length : 0;
    return found;
  }

  void expect(String... sequence) {
    for (String item : sequence) {
      if (!take(item)) {
        throw unexpected();
      }
    }
  }

  void expectEnd() {
    if (!atEnd()) {
      throw unexpected();
    }
    while (at < tokens.size()) {
      if (!next().is(";")) {
        throw new SqlError(
            SqlError.SYNTAX, "cannot insert multiple commands into a prepared statement");
      }
    }
  }

  boolean seesName() {
    return peek().kind() == Kind.QUOTED_NAME
        || (peek().kind() == Kind.WORD && !RESERVED.contains(peek().name()));
  }

  String name() {
    if (!seesName()) {
      throw unexpected();
    }
    return label();
  }

  /** A name in a place where any keyword will do. */
  String label() {
    if (!peek().isName()) {
      throw unexpected();
    }
    byte[] name = next().name().getBytes(UTF_8);
    if (name.length == 0) {
      throw new SqlError(SqlError.SYNTAX, "zero-length delimited identifier");
    }
    int length = Math.min(name.length, StoreParser.MAX_NAME_BYTES);
    while (length < name.length && !Utf8.startsCharacter(name[length])) {
      length--;
    }
    return new String(name, 0, length, UTF_8);
  }

  /** The name of a table or sequence. The only schema is public. */
  String relation() {
    take("only");
    String name = name();
    if (take(".")) {
      if (!name.equals("public")) {
        throw SqlError.unsupported("the schema \"" + name + "\"");
      }
      name = label();
    }
    if (name.equals("*") || name.startsWith("pg_")) {
      throw SqlError.unsupported("the system name \"" + name + "\"");
    }
    return name;
  }

  byte[] string() {
    if (peek().kind() != Kind.STRING) {
      throw unexpected();
    }
    return (byte[]) Objects.requireNonNull(literal().value());
  }

  long integer() {
    boolean negative = take("-");
    if (peek().kind() == Kind.NUMBER && literal().value() instanceof Long value) {
      return negative ? -value : value;
    }
    throw syntaxError();
  }

  Literal literal() {
    return Literal.of(next().text().getBytes(UTF_8));
  }

  <T> List<T> list(Supplier<T> item) {
    var items = new ArrayList<T>();
    do {
      items.add(item.get());
    } while (take(","));
    return items;
  }

  <T> List<T> parenthesized(Supplier<T> item) {
    expect("(");
    List<T> items = list(item);
    expect(")");
    return items;
  }

  /** The source text that a parser passes over. */
  String sourceOf(Runnable parser) {
    int start = peek().start();
    parser.run();
    return sql.substring(start, peek(-1).end());
  }

  /** For a place where PostgreSQL has more forms than the store: names the one that comes next. */
  SqlError unsupportedAfter(String prefix) {
    return peek().kind() == Kind.WORD
        ? SqlError.unsupported((prefix + " " + peek().text()).trim().toUpperCase(Locale.ROOT))
        : syntaxError();
  }

  SqlError unexpected() {
    Token token = peek();
    String word = token.kind() == Kind.WORD || token.kind() == Kind.SYMBOL ? token.name() : "";
    String construct = CONSTRUCTS.get(word);
    if (construct != null) {
      return SqlError.unsupported(construct);
    }
    if (token.kind() == Kind.PREFIXED) {
      return SqlError.unsupported("a string with the prefix " + sql.charAt(token.start()));
    }
    if (token.kind() == Kind.SYMBOL
        && word.matches("(?![-+*/%<>=]$|<=$|>=$|<>$|!=$|\\|\\|$)[-+*/<>=~!@#%^&|`?]+")) {
      return SqlError.unsupported("the operator " + word);
    }
    return LACKING.contains(word) ? unsupportedAfter("") : syntaxError();
  }

  SqlError syntaxError() {
    String near = at >= tokens.size() ? "end of input" : "or near \"" + peek().text() + "\"";
    return new SqlError(SqlError.SYNTAX, "syntax error at " + near);
  }
}
