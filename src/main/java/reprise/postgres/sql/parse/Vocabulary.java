package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLLexer;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Gives the grammar the tokens of Reprise's own lexer, with the keywords of production's version.
 * As PostgreSQL's parser does, it reads some words by their neighbours. That also respells what the
 * grammar lacks, and what it could tell apart only by looking far ahead.
 */
final class Vocabulary {
  private static final Map<String, Integer> TYPES = types();

  /** The keywords that restrict names only since version 16, and those that do since 17. */
  private static final Set<String> SINCE_16 =
      Tokens.words("json_array json_arrayagg json_object json_objectagg system_user");

  private static final Set<String> SINCE_17 =
      Tokens.words(
          "json_exists json_query json_scalar json_serialize json_table json_value merge_action");

  private static final Map<String, String> PATTERNS =
      Map.of("like", "~~", "ilike", "~~*", "similar", "~");
  private static final Set<String> BEFORE_OPERAND = Tokens.words("( , . as");
  private static final Set<String> NORMAL_FORMS = Tokens.words("nfc nfd nfkc nfkd");
  private static final Set<String> AFTER_VARIABLE = Tokens.words("[ .");
  private static final Set<String> TAKE_PRECISION = Tokens.words("current_time localtime second");

  private final int version;

  Vocabulary(int version) {
    this.version = version;
  }

  List<GrammarToken> translate(Tokens sql) {
    var out = new ArrayList<GrammarToken>(sql.size());
    boolean inPattern = false;
    boolean lateral = false;
    for (int i = 0; i < sql.size(); i++) {
      Token token = sql.get(i);
      lateral = sql.is(i - 1, "lateral") || (lateral && sql.is(i - 1, "("));
      if (startsPattern(sql, i)) {
        // The server makes these operators too. The grammar would search ahead for an ESCAPE.
        boolean negated = token.is("not");
        i += negated ? 1 : 0;
        String symbol = (negated ? "!" : "") + PATTERNS.get(sql.name(i));
        i += sql.is(i, "similar") ? 1 : 0;
        out.add(new GrammarToken(SQLLexer.LTH, symbol, token));
        inPattern = true;
      } else if (inPattern && token.is("escape") && isValue(sql, i + 1)) {
        out.add(new GrammarToken(SQLLexer.LTH, "escape", token));
      } else if (sql.is(i, ":", "=")) {
        out.add(new GrammarToken(SQLLexer.COLON_EQUAL, ":=", sql.get(i++)));
      } else if (sql.is(i, "at", "local")) {
        out.add(new GrammarToken(SQLLexer.OP_CHARS, "at local", token));
        out.add(new GrammarToken(SQLLexer.NULL, "null", sql.get(++i)));
      } else if (sql.is(i, "normalized") && isTest(sql, i)) {
        out.add(new GrammarToken(SQLLexer.DOCUMENT, sql.name(i - 1) + " normalized", token));
      } else if (sql.is(i, "only", "(")) {
        Tokens name = sql.inside(i + 1);
        out.addAll(translate(name));
        i += name.size() + 2;
      } else if (sql.is(i - 1, "language") && sql.is(0, "create") && sql.is(i, Token.Kind.STRING)) {
        out.add(new GrammarToken(SQLLexer.Identifier, sql.string(i), token));
      } else if (sql.is(i, "%", "type") && sql.is(0, "create")) {
        i++;
      } else if (!isNoise(sql, i)) {
        out.add(new GrammarToken(typeOf(sql, i), textOf(sql, i), token));
        out.getLast().followsLateral = lateral;
      }
    }
    return out;
  }

  /** A word that the grammar does not know there, and that changes nothing of what is touched. */
  private static boolean isNoise(Tokens sql, int index) {
    return (sql.is(index, "lateral") && !sql.isLabel(index))
        || sql.is(index - 2, "group", "by", "distinct")
        || sql.is(index - 2, "group", "by", "all")
        || sql.is(index - 2, "merge", "into", "only")
        || (sql.isAny(index, NORMAL_FORMS) && sql.is(index + 1, "normalized"));
  }

  private static boolean isTest(Tokens sql, int index) {
    return sql.is(index - 1, "is") || sql.is(index - 1, "not") || isNoise(sql, index - 1);
  }

  private static boolean startsPattern(Tokens sql, int index) {
    int word = sql.is(index, "not") ? index + 1 : index;
    return sql.isAny(word, PATTERNS.keySet())
        && sql.is(word, "similar") == sql.is(word + 1, "to")
        && !sql.isAny(index - 1, BEFORE_OPERAND);
  }

  private static boolean isValue(Tokens sql, int index) {
    return sql.is(index, Token.Kind.STRING) || sql.is(index, Token.Kind.PARAMETER);
  }

  private static String textOf(Tokens sql, int index) {
    Token token = sql.get(index);
    return token.isName() ? sql.name(index) : token.is("!=") ? "<>" : token.text();
  }

  private int typeOf(Tokens sql, int index) {
    Token token = sql.get(index);
    return switch (token.kind()) {
      case WORD -> wordType(sql, index);
      case QUOTED_NAME -> SQLLexer.QuotedIdentifier;
      case NUMBER ->
          token.text().chars().allMatch(Character::isDigit) ? SQLLexer.Integer : SQLLexer.Numeric;
      case STRING -> SQLLexer.StringConstant;
      // A name with Unicode escapes is not decoded.
      case PREFIXED ->
          token.text().endsWith("'") ? SQLLexer.UnicodeEscapeStringConstant : SQLLexer.BAD;
      // A shape has parameters wherever its executions have literals, as in `interval $1`.
      case PARAMETER ->
          sql.isAny(index + 1, AFTER_VARIABLE)
              ? SQLLexer.DOLLAR_NUMBER
              : sql.is(index - 1, "(") && sql.isAny(index - 2, TAKE_PRECISION)
                  ? SQLLexer.Integer
                  : SQLLexer.StringConstant;
      case SYMBOL -> TYPES.getOrDefault(token.text(), SQLLexer.OP_CHARS);
      case UNTERMINATED -> SQLLexer.BAD;
    };
  }

  private int wordType(Tokens sql, int index) {
    String word = sql.name(index);
    if (sql.is(index - 1, ".")
        || sql.is(index + 1, ".")
        || (version < 16 && SINCE_16.contains(word))
        || (version < 17 && SINCE_17.contains(word))
        || (word.equals("normalize") && sql.is(index + 1, "("))
        || sql.is(index, "current_schema", "(")) {
      return SQLLexer.Identifier;
    }
    return word.equals("system_user")
        ? SQLLexer.SESSION_USER
        : TYPES.getOrDefault(word, SQLLexer.Identifier);
  }

  private static Map<String, Integer> types() {
    var types = new HashMap<String, Integer>();
    for (int type = 1; type <= SQLLexer.VOCABULARY.getMaxTokenType(); type++) {
      String quoted = SQLLexer.VOCABULARY.getLiteralName(type);
      if (quoted != null) {
        types.put(quoted.substring(1, quoted.length() - 1).toLowerCase(Locale.ROOT), type);
      }
    }
    types.put("::", SQLLexer.CAST_EXPRESSION);
    types.put("<>", SQLLexer.NOT_EQUAL);
    types.put("!=", SQLLexer.NOT_EQUAL);
    return types;
  }
}
