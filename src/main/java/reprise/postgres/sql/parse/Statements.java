package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;
import reprise.sqltext.Token;

/**
 * Parses the statements of one text. Those that only wrap a query or an expression, such as EXPLAIN
 * and COPY, are unwrapped here, since their options change with every version.
 */
final class Statements {
  private static final Token SELECT = Lexer.tokens("SELECT").getFirst();
  private static final Set<String> ON_ROWS =
      Tokens.words("( select values table with insert update delete merge");
  private static final Set<String> DEFINE = Tokens.words("create alter drop truncate");
  private static final Set<String> UTILITIES =
      Tokens.words(
          "abort analyse analyze begin checkpoint close cluster comment commit deallocate discard"
              + " end fetch grant import listen load lock move notify prepare reassign refresh"
              + " reindex release repack reset revoke rollback savepoint security set show start"
              + " unlisten vacuum");
  private static final Set<String> WRAPPERS = Tokens.words("call copy declare do execute explain");
  private static final Set<String> HAVE_ROWS = Tokens.words("table view");
  private static final Set<String> ANALYZE = Tokens.words("analyze analyse");

  private final Vocabulary vocabulary;
  private final QueryTrees queries = new QueryTrees();

  Statements(Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
  }

  /** Every name and constant so far. */
  List<Expr> leaves() {
    return queries.expressions.leaves;
  }

  /** A bracket does not count, since it may also start an expression. */
  static boolean startsStatement(Tokens sql) {
    return !sql.is(0, "(")
        && Stream.of(ON_ROWS, DEFINE, UTILITIES, WRAPPERS).anyMatch(it -> sql.isAny(0, it));
  }

  Command statement(Tokens sql) {
    return parse(sql).orElseGet(() -> new Command.Unknown(sql));
  }

  /** Expressions, as the query that selects them. In PL/pgSQL they may go on with a FROM. */
  Command expressions(Tokens sql) {
    var query = new ArrayList<>(List.of(SELECT));
    query.addAll(sql.list());
    return statement(new Tokens(query));
  }

  /** Empty if it is not a list of expressions. */
  Optional<List<Expr>> list(Tokens sql) {
    return sql.size() == 0
        ? Optional.of(List.of())
        : grammar(sql).parse(SQLParser::vex_eof).map(it -> queries.expressions.all(it.vex()));
  }

  private Optional<Command> parse(Tokens sql) {
    if (sql.isAny(0, ON_ROWS)) {
      return grammar(sql).parse(SQLParser::data_statement).map(queries::statement);
    }
    if (sql.is(0, "drop") && !sql.slice(1, 3).hasAny(HAVE_ROWS)) {
      return Optional.of(new Command.Utility(sql));
    }
    if (sql.isAny(0, DEFINE)) {
      return grammar(sql)
          .parse(SQLParser::statement)
          .map(it -> new DefinitionTrees(queries).of(sql, it));
    }
    if (sql.isAny(0, UTILITIES)) {
      return Optional.of(new Command.Utility(sql));
    }
    return switch (sql.name(0)) {
      case "call" -> Optional.of(new Command.Wrapped(expressions(sql.from(1))));
      case "copy" -> copy(sql.from(sql.is(1, "binary") ? 2 : 1));
      case "declare" -> parse(sql.from(sql.find(0, Set.of("for")) + 1)).map(Command.Wrapped::new);
      case "do" -> Optional.of(block(sql));
      case "execute" -> list(sql.inside(2)).map(Command.Execute::new);
      case "explain" -> explain(sql);
      default -> Optional.empty();
    };
  }

  private Optional<Command> explain(Tokens sql) {
    int start = 1;
    if (sql.is(1, "(") && !sql.isAny(2, ON_ROWS)) {
      start += sql.inside(1).size() + 2;
    }
    while (sql.isAny(start, ANALYZE) || sql.is(start, "verbose")) {
      start++;
    }
    return sql.slice(0, start).hasAny(ANALYZE)
        ? parse(sql.from(start)).map(Command.Wrapped::new)
        : Optional.of(new Command.Utility(sql));
  }

  private static Command block(Tokens sql) {
    int language = sql.find(0, Set.of("language")) + 1;
    return new Command.Block(
        language > sql.size() ? "plpgsql" : sql.name(language) + sql.string(language),
        sql.string(language == 2 ? 3 : 1));
  }

  private Optional<Command> copy(Tokens sql) {
    if (sql.is(0, "(")) {
      return parse(sql.inside(0));
    }
    int direction = sql.find(0, Set.of("from", "to"));
    int name = sql.slice(0, direction).find(0, Set.of("(")) - 1;
    if (sql.name(name).isEmpty()) {
      return Optional.empty();
    }
    var table = new From.Relation(sql.name(name - 2), sql.name(name), From.Alias.NONE, false);
    if (sql.is(direction, "to")) {
      List<Expr> star = List.of(new Expr.Name(List.of(), true));
      return Optional.of(new Command.Query(Command.Select.of(star, List.of(table))));
    }
    List<String> columns =
        IntStream.range(name + 1, direction)
            .mapToObj(sql::name)
            .filter(it -> !it.isEmpty())
            .toList();
    return list(sql.from(sql.find(direction, Set.of("where")) + 1))
        .map(
            conditions ->
                new Command.Insert(
                    Command.With.NONE,
                    table,
                    columns,
                    sql.from(direction).has("default"),
                    false,
                    false,
                    null,
                    Command.OnConflict.FAIL,
                    List.of(),
                    conditions,
                    false,
                    Command.Returning.NONE));
  }

  private Grammar grammar(Tokens sql) {
    return new Grammar(vocabulary.translate(sql), queries);
  }
}
