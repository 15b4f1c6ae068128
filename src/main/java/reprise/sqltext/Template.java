package reprise.sqltext;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import reprise.model.Statement;
import reprise.sqltext.Token.Kind;

/**
 * SQL with its literals taken out, so that executions which differ only in values share a shape.
 * Literals that are part of the shape stay: positions in ORDER BY and GROUP BY, type modifiers and
 * sequence names.
 *
 * @param arguments each literal's source text in UTF-8, with its quotes or its minus sign
 */
public record Template(Statement statement, List<byte @Nullable []> arguments) {
  private static final Set<String> DATA_STATEMENTS =
      Set.of("select insert update delete merge with values call execute (".split(" "));
  private static final Set<String> TAKE_FIXED_LITERALS =
      Set.of(
          ("numeric decimal dec float char character bpchar varchar varying bit varbit time timetz"
                  + " timestamp timestamptz interval current_timestamp localtimestamp nextval"
                  + " currval setval pg_get_serial_sequence")
              .split(" "));
  private static final Set<String> BEFORE_OPERAND =
      Set.of("select", "where", "and", "or", "not", "between", "limit", "offset", "returning");

  /**
   * Text that has parameters of its own or {@link EscapedQuotes}, or that reads and writes no rows,
   * is left whole.
   */
  public static Template of(String sql) {
    List<Token> tokens = Lexer.tokens(sql);
    if (tokens.isEmpty()
        || !DATA_STATEMENTS.contains(tokens.getFirst().name())
        || EscapedQuotes.mayBeIn(sql)) {
      return whole(sql);
    }
    var text = new StringBuilder(sql.length() + 16);
    var arguments = new ArrayList<byte @Nullable []>();
    int copied = 0;
    boolean afterBy = false;
    boolean fixed = false;
    for (int i = 1; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      Token previous = tokens.get(i - 1);
      switch (token.kind()) {
        case PARAMETER, UNTERMINATED -> {
          return whole(sql);
        }
        case WORD -> afterBy |= token.is("by");
        case SYMBOL ->
            fixed =
                token.is("(")
                    ? previous.kind() == Kind.WORD && TAKE_FIXED_LITERALS.contains(previous.name())
                    : fixed && !token.is(")");
        case NUMBER, STRING -> {
          int start = hasSign(tokens, i) ? previous.start() : token.start();
          boolean position = afterBy && startsItem(tokens.get(previous.is("-") ? i - 2 : i - 1));
          if (!fixed
              && !position
              && !typeDependsOnSign(token)
              && standsApart(sql, start, token.end())) {
            arguments.add(sql.substring(start, token.end()).getBytes(UTF_8));
            text.append(sql, copied, start).append('$').append(arguments.size());
            copied = token.end();
          }
        }
        case QUOTED_NAME, PREFIXED -> {}
      }
    }
    if (arguments.isEmpty()) {
      return whole(sql);
    }
    String shape = text.append(sql, copied, sql.length()).toString();
    return new Template(
        new Statement(shape, true, List.of(), List.of(), List.of(), List.of()), arguments);
  }

  /** The text that the client sent: an inline statement gets its literals back. */
  public static String splice(Statement statement, List<byte @Nullable []> arguments) {
    return statement.inline() ? splicer(statement.text()).apply(arguments) : statement.text();
  }

  /** Splices many executions of an inline statement, and reads its text only once. */
  public static Function<List<byte @Nullable []>, String> splicer(String shape) {
    List<Token> parameters =
        Lexer.tokens(shape).stream().filter(token -> token.kind() == Kind.PARAMETER).toList();
    return arguments -> {
      var sql = new StringBuilder(shape.length() + 8 * arguments.size());
      int copied = 0;
      for (Token token : parameters) {
        byte[] literal = Objects.requireNonNull(arguments.get(token.parameterNumber() - 1));
        sql.append(shape, copied, token.start()).append(new String(literal, UTF_8));
        copied = token.end();
      }
      return sql.append(shape, copied, shape.length()).toString();
    };
  }

  private static Template whole(String sql) {
    return new Template(Statement.plain(sql), List.of());
  }

  /** These are of a narrower type when negative, and signs may reach them through parentheses. */
  private static boolean typeDependsOnSign(Token number) {
    return number.sql().startsWith("2147483648", number.start())
        || number.sql().startsWith("9223372036854775808", number.start());
  }

  private static boolean startsItem(Token before) {
    return before.is("by") || before.is(",") || before.is("(");
  }

  /** Whether the number at {@code index} has a minus sign that is no subtraction. */
  private static boolean hasSign(List<Token> tokens, int index) {
    Token number = tokens.get(index);
    Token sign = tokens.get(index - 1);
    if (number.kind() != Kind.NUMBER
        || !sign.is("-")
        || sign.end() != number.start()
        || (index + 1 < tokens.size() && tokens.get(index + 1).is("::"))) {
      return false;
    }
    Token before = tokens.get(index - 2);
    return before.kind() == Kind.SYMBOL
        ? !before.is(")") && !before.is("]")
        : before.kind() == Kind.WORD && BEFORE_OPERAND.contains(before.name());
  }

  /** Whether a parameter in this place would be a token of its own. */
  private static boolean standsApart(String sql, int start, int end) {
    return !Lexer.continuesWord(sql.charAt(start - 1))
        && (end == sql.length() || !Lexer.continuesWord(sql.charAt(end)));
  }
}
