package reprise.sqltext;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a query's statements. A semicolon ends none inside brackets, or in a routine's {@code BEGIN
 * ATOMIC ... END}. Those words can also be names, so only their place in the grammar tells.
 */
public final class Splitter {
  /** From a statement's first token to its last. */
  public record Span(int start, int end) {}

  /** What the words so far make of the innermost statement. */
  private enum Head {
    NONE,
    CREATE,
    ROUTINE,
    OTHER
  }

  private final List<Span> spans = new ArrayList<>(1);
  private Head head = Head.NONE;
  private @Nullable Token previous;
  private int start;
  private int parentheses;
  private int bodies;

  private Splitter() {}

  public static List<Span> spans(String query) {
    var splitter = new Splitter();
    Lexer.forEach(query, splitter::take);
    splitter.endStatement();
    return splitter.spans;
  }

  private void take(Token token) {
    if (parentheses <= 0 && token.is(";")) {
      head = Head.NONE;
      parentheses = 0;
      if (bodies == 0) {
        endStatement();
        return;
      }
    } else {
      follow(token);
    }
    start = previous == null ? token.start() : start;
    previous = token;
  }

  private void follow(Token token) {
    parentheses += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    if (head == Head.NONE) {
      // No statement of a body begins with END.
      bodies -= bodies > 0 && token.is("end") ? 1 : 0;
      head = token.is("create") ? Head.CREATE : Head.OTHER;
    } else if (head == Head.CREATE && !token.is("or") && !token.is("replace")) {
      head = token.is("function") || token.is("procedure") ? Head.ROUTINE : Head.OTHER;
    } else if (head == Head.ROUTINE
        && parentheses == 0
        && token.is("atomic")
        && previous != null
        && previous.is("begin")) {
      bodies++;
      head = Head.NONE;
    }
  }

  private void endStatement() {
    if (previous != null) {
      spans.add(new Span(start, previous.end()));
      previous = null;
    }
  }
}
