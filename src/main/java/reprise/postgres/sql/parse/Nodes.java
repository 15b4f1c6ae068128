package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import reprise.sqltext.Token;

/** Searches in the grammar's trees. A node that is missing counts as empty. */
final class Nodes {
  private Nodes() {}

  /** The outermost nodes of a type, below this one. */
  static <T> List<T> below(@Nullable ParseTree node, Class<T> type) {
    return below(node, type::isInstance).stream().map(type::cast).toList();
  }

  /** The outermost nodes that pass a test, below this one. */
  static List<ParseTree> below(@Nullable ParseTree node, Predicate<ParseTree> test) {
    var found = new ArrayList<ParseTree>();
    collect(node, test, found);
    return found;
  }

  /** The text of each of its tokens. */
  static List<String> words(@Nullable ParseTree node) {
    return below(node, TerminalNode.class).stream().map(ParseTree::getText).toList();
  }

  /** A name without its schema. */
  static String name(@Nullable ParserRuleContext qualified) {
    return qualified == null ? "" : qualified.getStop().getText();
  }

  static List<String> names(List<? extends ParserRuleContext> qualified) {
    return qualified.stream().map(Nodes::name).toList();
  }

  /** What the node stands in for, if it is one of {@link Grammar}'s stand-ins. */
  static @Nullable Object parsed(ParserRuleContext name) {
    return ((GrammarToken) name.getStart()).parsed;
  }

  /** The node as the client wrote it. */
  static String source(ParserRuleContext node) {
    Token first = ((GrammarToken) node.getStart()).origin;
    Token last = ((GrammarToken) Objects.requireNonNull(node.getStop())).origin;
    return first.sql().substring(first.start(), last.end());
  }

  private static void collect(
      @Nullable ParseTree node, Predicate<ParseTree> test, List<ParseTree> found) {
    for (int i = 0; node != null && i < node.getChildCount(); i++) {
      ParseTree child = node.getChild(i);
      if (test.test(child)) {
        found.add(child);
      } else {
        collect(child, test, found);
      }
    }
  }
}
