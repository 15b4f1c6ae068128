package reprise.postgres.sql.parse;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ListTokenSource;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLLexer;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;

/**
 * Runs the library's grammar on one statement, in time linear in its length.
 *
 * <p>At each bracket the grammar looks ahead to the closing one, which is quadratic where they
 * nest. So subqueries and deep brackets are parsed first, from the inside out, and one token then
 * stands in for each. A budget of steps ends any other long search, as a syntax error.
 */
final class Grammar {
  private static final int MAX_NESTING = 6;
  private static final int STEPS_PER_TOKEN = 200;
  private static final Set<Integer> START_QUERY =
      Set.of(SQLLexer.SELECT, SQLLexer.WITH, SQLLexer.TABLE);
  private static final Set<Integer> SET_OPERATORS =
      Set.of(SQLLexer.UNION, SQLLexer.INTERSECT, SQLLexer.EXCEPT);
  private static final Set<Integer> BEFORE_FROM_ITEM =
      Set.of(SQLLexer.FROM, SQLLexer.JOIN, SQLLexer.USING, SQLLexer.COMMA);

  /** A bracket whose end has not been seen yet. */
  private static final class Bracket {
    final int start;
    int nesting = 1;

    Bracket(int start) {
      this.start = start;
    }
  }

  private final QueryTrees queries;
  private final List<GrammarToken> tokens = new ArrayList<>();
  private long steps;

  Grammar(List<GrammarToken> statement, QueryTrees queries) {
    this.queries = queries;
    steps = (long) STEPS_PER_TOKEN * statement.size();
    var open = new ArrayDeque<Bracket>();
    for (GrammarToken token : statement) {
      if (token.getType() == SQLLexer.RIGHT_PAREN && !open.isEmpty()) {
        Bracket closed = open.pop();
        int nesting = shorten(closed) ? 1 : closed.nesting;
        if (!open.isEmpty()) {
          open.peek().nesting = Math.max(open.peek().nesting, nesting + 1);
        }
      }
      tokens.add(token);
      if (token.getType() == SQLLexer.LEFT_PAREN) {
        open.push(new Bracket(tokens.size()));
      }
    }
  }

  /** Empty unless the rule takes the whole statement. */
  <T> Optional<T> parse(Function<SQLParser, T> rule) {
    return parse(tokens, rule);
  }

  /** Puts stand-ins in the place of what a bracket holds, if that is due and can be done. */
  private boolean shorten(Bracket bracket) {
    List<GrammarToken> inside = tokens.subList(bracket.start, tokens.size());
    Optional<? extends List<?>> items = Optional.empty();
    if (isQuery(inside)) {
      items = parse(inside, SQLParser::data_statement).map(it -> List.of(queries.statement(it)));
    } else if (bracket.nesting >= MAX_NESTING) {
      items =
          parse(inside, SQLParser::vex_eof)
              .<List<?>>map(it -> queries.expressions.all(it.vex()))
              .or(() -> parse(inside, SQLParser::from_item).map(it -> List.of(queries.from(it))));
    }
    items.ifPresent(parsed -> replace(bracket, parsed));
    return items.isPresent();
  }

  /** In a FROM clause a bare name stands in for a query, since the grammar wants an alias there. */
  private void replace(Bracket bracket, List<?> items) {
    GrammarToken first = tokens.get(bracket.start);
    var at = first.origin;
    tokens.subList(bracket.start, tokens.size()).clear();
    if (items.getFirst() instanceof Command
        && !BEFORE_FROM_ITEM.contains(typeAt(tokens, bracket.start - 2))) {
      tokens.add(new GrammarToken(SQLLexer.TABLE, "table", at));
    }
    for (Object item : items) {
      tokens.add(new GrammarToken(SQLLexer.Identifier, item, at));
      tokens.add(new GrammarToken(SQLLexer.COMMA, ",", at));
    }
    tokens.removeLast();
    tokens.get(bracket.start).followsLateral = first.followsLateral;
  }

  private static boolean isQuery(List<GrammarToken> inside) {
    return START_QUERY.contains(typeAt(inside, 0))
        || (typeAt(inside, 0) == SQLLexer.VALUES && typeAt(inside, 1) == SQLLexer.LEFT_PAREN)
        || (typeAt(inside, 1) == SQLLexer.TABLE && SET_OPERATORS.contains(typeAt(inside, 4)));
  }

  private static int typeAt(List<GrammarToken> tokens, int index) {
    return index >= 0 && index < tokens.size() ? tokens.get(index).getType() : SQLLexer.EOF;
  }

  /** The quick way of looking ahead ignores a rule's callers, and is wrong for a few statements. */
  private <T> Optional<T> parse(List<GrammarToken> input, Function<SQLParser, T> rule) {
    return parse(input, rule, PredictionMode.SLL).or(() -> parse(input, rule, PredictionMode.LL));
  }

  private <T> Optional<T> parse(
      List<GrammarToken> input, Function<SQLParser, T> rule, PredictionMode mode) {
    if (input.isEmpty()) {
      return Optional.empty();
    }
    var stream =
        new CommonTokenStream(new ListTokenSource(input, "")) {
          @Override
          public void consume() {
            if (--steps < 0) {
              throw new ParseCancellationException();
            }
            super.consume();
          }
        };
    var parser = new SQLParser(stream);
    parser.removeErrorListeners();
    parser.setErrorHandler(new BailErrorStrategy());
    parser.getInterpreter().setPredictionMode(mode);
    try {
      return Optional.of(rule.apply(parser)).filter(_ -> stream.LA(1) == SQLLexer.EOF);
    } catch (ParseCancellationException rejected) {
      return Optional.empty();
    }
  }
}
