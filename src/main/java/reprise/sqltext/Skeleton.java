package reprise.sqltext;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.sqltext.Token.Kind;

/**
 * A statement's tokens, without all that varies between executions of one line of an application:
 * values, comments, layout, case, the lengths of lists, and the counters in the names of cursors,
 * savepoints and prepared statements.
 */
public final class Skeleton {
  private static final String VALUE = "$";
  private static final Set<String> CONSTANTS = Set.of("null", "true", "false");
  private static final Set<String> BEFORE_SIGN =
      Set.of("(", "[", ",", "=", "<", ">", "<=", ">=", "<>");
  private static final Set<String> BEFORE_LIST = Set.of("in", "array");
  private static final Set<String> HAVE_ORIGINS = Set.of("fetch", "move", "execute");

  /** Statements whose only names are a session's own. */
  private static final Set<String> ON_SESSION_NAMES =
      Set.of("fetch", "move", "close", "savepoint", "release", "rollback", "deallocate");

  /** A part of a name that has a digit, or could be a hexadecimal number. */
  private static final Pattern COUNTER =
      Pattern.compile("(?<![a-zA-Z\\d])(?:[a-zA-Z]*+\\d[a-zA-Z\\d]*+|[a-f]++(?![a-zA-Z]))");

  /** Code in a string, and dynamic SQL in that. */
  private static final int DEEPEST_CODE = 2;

  private final List<String> out = new ArrayList<>();
  private final ArrayDeque<Bracket> open = new ArrayDeque<>();

  /** An open bracket, and where it and its current item begin in the output. */
  private static final class Bracket {
    final int start;
    final boolean isList;
    int item;

    Bracket(int start, boolean isList) {
      this.start = start;
      this.isList = isList;
      item = start + 1;
    }
  }

  private Skeleton() {}

  public static List<String> of(String sql) {
    var skeleton = new Skeleton();
    List<Token> tokens = Lexer.tokens(sql);
    int origin = originIn(tokens);
    skeleton.addAll(tokens.subList(0, origin), 0);
    skeleton.addAll(tokens.subList(origin, tokens.size()), 0);
    return skeleton.out;
  }

  /** Where the origin in a statement's label begins, which is a statement of its own, or 0. */
  private static int originIn(List<Token> tokens) {
    if (tokens.isEmpty() || !HAVE_ORIGINS.contains(tokens.getFirst().name())) {
      return 0;
    }
    for (int i = 0, depth = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
      if (depth == 0 && token.is("for")) {
        return i + 1;
      }
    }
    return 0;
  }

  private void addAll(List<Token> tokens, int depth) {
    for (int i = 0; i < tokens.size(); i++) {
      Token token = tokens.get(i);
      switch (token.kind()) {
        case STRING -> {
          if (depth < DEEPEST_CODE
              && (tokens.getFirst().is("do") || follows("as") || follows("execute"))) {
            addAll(Lexer.tokens(contents(token)), depth + 1);
          } else {
            addValue();
          }
        }
        case NUMBER, PARAMETER, PREFIXED, UNTERMINATED -> addValue();
        case WORD, QUOTED_NAME -> addName(token, isSessionName(tokens, i));
        case SYMBOL -> addSymbol(token.text());
      }
    }
  }

  private static String contents(Token string) {
    String text = string.text();
    if (text.startsWith("$")) {
      int tag = text.indexOf('$', 1) + 1;
      return text.substring(tag, text.length() - tag);
    }
    return text.substring(text.indexOf('\'') + 1, text.length() - 1).replace("''", "'");
  }

  private static boolean isSessionName(List<Token> tokens, int index) {
    Token first = tokens.getFirst();
    return ON_SESSION_NAMES.contains(first.name())
        || (index == 1 && (first.is("declare") || first.is("prepare")))
        || (index > 1 && tokens.get(index - 2).is("current") && tokens.get(index - 1).is("of"));
  }

  private void addValue() {
    if (follows("-") && out.size() > 1 && BEFORE_SIGN.contains(out.get(out.size() - 2))) {
      out.removeLast();
    }
    out.add(VALUE);
  }

  private void addName(Token token, boolean isSessionName) {
    String name = token.name();
    if (token.kind() == Kind.WORD
        && CONSTANTS.contains(name)
        && !follows("is")
        && !follows("not")) {
      addValue();
    } else {
      out.add(isSessionName ? COUNTER.matcher(name).replaceAll("#") : name);
    }
  }

  private void addSymbol(String symbol) {
    Bracket inner = open.peek();
    boolean closes = symbol.equals(")") || symbol.equals("]");
    if (inner != null && inner.isList && (closes || symbol.equals(","))) {
      dropIfRepeated(inner.item);
      inner.item = out.size() + 1;
    }
    if (symbol.equals("(") || symbol.equals("[")) {
      open.push(new Bracket(out.size(), BEFORE_LIST.stream().anyMatch(this::follows)));
    }
    if (!symbol.equals(";")) {
      out.add(symbol);
    }
    if (inner != null && closes) {
      open.pop();
      Bracket outer = open.peek();
      // The rows of a VALUES clause. In a list, the end of each item does this.
      if (outer == null || !outer.isList) {
        dropIfRepeated(inner.start);
      }
    }
  }

  /** Drops the output from {@code start} on, if the same stands before it with a comma between. */
  private void dropIfRepeated(int start) {
    int comma = start - 1;
    int earlier = comma - (out.size() - start);
    if (earlier >= 0
        && out.get(comma).equals(",")
        && out.subList(earlier, comma).equals(out.subList(start, out.size()))) {
      out.subList(comma, out.size()).clear();
    }
  }

  private boolean follows(String token) {
    return !out.isEmpty() && out.getLast().equals(token);
  }
}
