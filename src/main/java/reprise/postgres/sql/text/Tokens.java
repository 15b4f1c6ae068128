package reprise.postgres.sql.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import reprise.sqltext.Lexer;
import reprise.sqltext.StringLiterals;
import reprise.sqltext.Token;

/** A run of tokens, with the searches that reading SQL by its shape needs. Any index is safe. */
public record Tokens(List<Token> list) {
  /** What a command follows in PL/pgSQL. */
  public static final Set<String> BEFORE_COMMAND = words("; begin then else loop");

  private static final Set<String> AFTER_EXPRESSION = words("; loop");

  /** The built-in functions and schemas that are looked for. No keyword is among them. */
  private static final Pattern QUOTABLE =
      Pattern.compile("now|(next|set|curr|last)val|format|current_setting|(pg|lo|has|set)_\\w+");

  public static final int MAX_NAME = 63;
  private static final int MAX_WRAPS = 64;

  /** The keywords that can go on from an AS, as in PREPARE and CREATE TABLE. */
  private static final Set<String> FOLLOW_AS =
      words("select insert update delete merge with values table execute on not");

  /** What can follow an item of a select list. None of it can be a label without an AS. */
  private static final Set<String> AFTER_ITEM =
      words(
          ", ) ; from into where group having window order limit offset fetch for union intersect"
              + " except on returning");

  /** The keywords that an operand can follow at the end of an item of a select list. */
  private static final Set<String> BEFORE_OPERAND =
      words("select distinct all returning perform and or not from like ilike to escape");

  private static final Set<String> BEFORE_RELATION = words("as into table references");

  /** Empty statements at the start are left out, as the server does. */
  public static Tokens of(String sql) {
    var tokens = new Tokens(Lexer.tokens(sql));
    int first = 0;
    while (tokens.is(first, ";")) {
      first++;
    }
    return first == 0 ? tokens : tokens.from(first);
  }

  /** A set from words with spaces between them. */
  public static Set<String> words(String words) {
    return Set.of(words.split(" "));
  }

  public int size() {
    return list.size();
  }

  public Token get(int index) {
    return list.get(index);
  }

  public boolean is(int index, Token.Kind kind) {
    return index >= 0 && index < size() && get(index).kind() == kind;
  }

  /** Whether these keywords or symbols start at the index. */
  public boolean is(int index, String... words) {
    for (int i = 0; i < words.length; i++) {
      if (index < 0 || index + i >= size() || !spells(get(index + i), words[i])) {
        return false;
      }
    }
    return true;
  }

  /** Quotes change nothing about a name that is no keyword. */
  private static boolean spells(Token token, String word) {
    return token.is(word)
        || (token.kind() == Token.Kind.QUOTED_NAME
            && token.end() - token.start() == word.length() + 2
            && token.name().equals(word)
            && QUOTABLE.matcher(word).matches());
  }

  public boolean isAny(int index, Set<String> words) {
    if (is(index, Token.Kind.QUOTED_NAME)) {
      String name = get(index).name();
      return words.contains(name) && QUOTABLE.matcher(name).matches();
    }
    return (is(index, Token.Kind.WORD) || is(index, Token.Kind.SYMBOL))
        && words.contains(get(index).name());
  }

  /** The keyword or name at the index, cut as the server cuts it, or empty if it is neither. */
  public String name(int index) {
    String name = index >= 0 && index < size() && get(index).isName() ? get(index).name() : "";
    return name.substring(0, Math.min(name.length(), MAX_NAME));
  }

  /** Whether the words occur in a row, at any depth. */
  public boolean has(String... words) {
    for (int i = 0; i < size(); i++) {
      if (is(i, words)) {
        return true;
      }
    }
    return false;
  }

  public boolean hasAny(Set<String> words) {
    for (int i = 0; i < size(); i++) {
      if (isAny(i, words)) {
        return true;
      }
    }
    return false;
  }

  public Tokens slice(int from, int to) {
    int end = Math.clamp(to, 0, size());
    return new Tokens(list.subList(Math.clamp(from, 0, end), end));
  }

  public Tokens from(int from) {
    return slice(from, size());
  }

  /**
   * The first of the words from an index on, outside brackets and CASE. If there is none, the end
   * of the brackets that the index is in, or of the tokens.
   */
  public int find(int from, Set<String> words) {
    int depth = 0;
    for (int i = from; i < size(); i++) {
      if (isLabel(i)) {
        continue;
      }
      if (depth == 0 && isAny(i, words)) {
        return i;
      }
      Token token = get(i);
      depth += token.is("(") || token.is("[") || token.is("case") ? 1 : 0;
      depth -= token.is(")") || token.is("]") || token.is("end") ? 1 : 0;
      if (depth < 0) {
        return i;
      }
    }
    return size();
  }

  /** Whether brackets or an expression's CASE close behind a word before its command ends. */
  boolean isInExpression(int index) {
    int end = find(index, AFTER_EXPRESSION);
    return end < size() && !isAny(end, AFTER_EXPRESSION);
  }

  /**
   * Whether a word is a name even if it is reserved, as in {@code t.order}, {@code AS end} and
   * {@code SELECT 1 end}.
   */
  public boolean isLabel(int index) {
    if (index < 1 || !is(index, Token.Kind.WORD)) {
      return false;
    }
    return isNamed(index)
        || (get(index).is("case") && endsItem(index))
        || (get(index).is("end") && endsItem(index) && !endsCase(index));
  }

  /** Whether a word labels an item of a select list with no AS, as in {@code SELECT a user}. */
  public boolean isBareLabel(int index) {
    if (!endsItem(index) || !endsOperand(index - 1)) {
      return false;
    }
    for (int i = index - 1, depth = 0; i >= 0 && depth >= 0; i--) {
      if (depth == 0 && !isNamed(i)) {
        if (is(i, "select") || is(i, "returning") || is(i, "perform")) {
          return true;
        }
        if (is(i, "loop") || (isAny(i, AFTER_ITEM) && !is(i, ",") && !is(i, ")") && !isInItem(i))) {
          return false;
        }
      }
      depth += is(i, ")") || is(i, "]") ? 1 : is(i, "(") || is(i, "[") ? -1 : 0;
    }
    return false;
  }

  /** Whether a name before a bracket is a table's, an alias or a WITH query's, and is no call. */
  public boolean namesRelation(int index) {
    int after = index + inside(index + 1).size() + 3;
    return isAny(index - 1, BEFORE_RELATION)
        || (is(index - 1, ")") && endsOperand(index - 1))
        || is(after, "as", "(")
        || is(after, "as", "materialized", "(");
  }

  /** Whether a word that can start a clause does not. */
  private boolean isInItem(int index) {
    return isComparison(index)
        || is(index - 1, "distinct", "on")
        || is(index - 1, "within", "group")
        || is(index - 1, "collation", "for");
  }

  private boolean endsOperand(int index) {
    if (is(index, ")")) {
      int open = index;
      for (int depth = 1; depth > 0 && --open >= 0; ) {
        depth += is(open, ")") ? 1 : is(open, "(") ? -1 : 0;
      }
      return !is(open - 1, "operator") && !is(open - 2, "distinct", "on");
    }
    return is(index, Token.Kind.SYMBOL)
        ? is(index, "]")
        : isNamed(index) || !(isAny(index, BEFORE_OPERAND) || is(index - 2, "at", "time", "zone"));
  }

  private boolean isNamed(int index) {
    if (is(index - 1, ".")) {
      return !is(index - 2, ".");
    }
    return is(index - 1, "as")
        && (!isAny(index, FOLLOW_AS) || (endsItem(index) && slice(0, index).has("select")));
  }

  private boolean endsItem(int index) {
    return index == size() - 1 || isAny(index + 1, AFTER_ITEM);
  }

  /** Whether an END has a CASE in its own item of a list, or follows PL/pgSQL's statements. */
  private boolean endsCase(int end) {
    for (int i = end - 1, depth = 0, open = 1; i >= 0; i--) {
      depth += is(i, ")") || is(i, "]") ? 1 : is(i, "(") || is(i, "[") ? -1 : 0;
      if (depth < 0 || (depth == 0 && is(i, ","))) {
        return false;
      }
      if (depth == 0 && !isNamed(i)) {
        open += is(i, "end") ? 1 : is(i, "case") ? -1 : 0;
        if (open == 0 || is(i, "select") || is(i, ";")) {
          return open == 0 || is(end - 1, ";");
        }
      }
    }
    return false;
  }

  /** Whether the word is the FROM of IS DISTINCT FROM, which starts no clause. */
  public boolean isComparison(int from) {
    return is(from - 2, "is", "distinct", "from") || is(from - 2, "not", "distinct", "from");
  }

  /** The index of the word that introduces a name, past its schema and ONLY. */
  public int lead(int index) {
    int lead = index - 1;
    while (is(lead, ".")) {
      lead -= 2;
    }
    return is(lead, "only") ? lead - 1 : is(lead - 1, "only", "(") ? lead - 2 : lead;
  }

  /** What the bracket at the index encloses. */
  public Tokens inside(int open) {
    return slice(open + 1, find(open + 1, Set.of()));
  }

  /** Without the brackets that enclose all of it, up to a number that no real statement has. */
  public Tokens unwrapped() {
    Tokens inner = this;
    for (int left = MAX_WRAPS; left > 0 && inner.is(0, "("); left--) {
      Tokens next = inner.inside(0);
      if (next.size() != inner.size() - 2) {
        break;
      }
      inner = next;
    }
    return inner;
  }

  /** The name that a command ends with. */
  public String lastName() {
    return name(size() - (is(size() - 1, ";") ? 2 : 1));
  }

  /** The source, from the first token to the last. */
  public String text() {
    return list.isEmpty() ? "" : get(0).sql().substring(get(0).start(), list.getLast().end());
  }

  /** The parts between a separator, outside brackets. */
  public List<Tokens> split(String separator) {
    var parts = new ArrayList<Tokens>();
    for (int from = 0; from < size(); ) {
      int end = find(from, Set.of(separator));
      parts.add(slice(from, end));
      from = end + 1;
    }
    return parts;
  }

  /** Whether there is a FOR UPDATE or FOR SHARE, of any strength. */
  public boolean locksRows() {
    return has("for", "update")
        || has("for", "share")
        || has("for", "no", "key")
        || has("for", "key");
  }

  /** The value of the string at the index, or empty if there is none. */
  public String string(int index) {
    return is(index, Token.Kind.STRING)
        ? StringLiterals.value(get(index).text()).map(v -> new String(v, UTF_8)).orElse("")
        : "";
  }

  /** The name, without its schema, in the string at the index. Empty if there is none. */
  public String sequenceAt(int index) {
    Tokens name = of(string(index));
    return name.name(name.size() - 1);
  }

  /** The numbers of the parameters that occur more than once. */
  public Set<Integer> repeatedParameters() {
    var seen = new HashSet<Integer>();
    return list.stream()
        .filter(token -> token.kind() == Token.Kind.PARAMETER)
        .map(Token::parameterNumber)
        .filter(number -> !seen.add(number))
        .collect(Collectors.toSet());
  }

  /** The tokens in a form that ignores case and spacing. */
  public String canonical() {
    return list.stream()
        .map(token -> token.isName() ? token.name() : token.text())
        .collect(Collectors.joining(" "));
  }
}
