package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * Parses text as one version of the server does. It never fails: what it cannot read becomes a
 * {@link Command.Unknown}. Several threads may use it at once.
 */
public final class Parser {
  private final Vocabulary vocabulary;

  public Parser(int majorVersion) {
    vocabulary = new Vocabulary(majorVersion);
  }

  /** What a client sent. */
  public Code statements(String text) {
    var statements = new Statements(vocabulary);
    List<Code.Step> steps =
        Lexer.statements(text).stream()
            .map(it -> new Code.Step(statements.statement(Tokens.of(it)), Code.Use.RESULT))
            .toList();
    return new Code(steps, statements.leaves());
  }

  /** SQL from the catalog: statements, expressions and CHECKs, with semicolons between them. */
  public Code sql(String text) {
    var statements = new Statements(vocabulary);
    return new Code(pieces(text, statements), statements.leaves());
  }

  /** The block of a DO. */
  public Code plPgSql(String text) {
    return plPgSql(text, "", List.of());
  }

  /** A routine's block, which {@link #sql} may follow. */
  public Code plPgSql(String text, String routine, List<String> parameters) {
    var statements = new Statements(vocabulary);
    var block = new PlPgSql(Tokens.of(text), statements);
    String rest = block.read().text();
    pieces(rest, statements)
        .forEach(it -> block.steps.add(new Code.Step(it.command(), Code.Use.NONE)));
    return new Code(
        block.steps,
        block.catches,
        block.variables(routine, parameters),
        statements.leaves(),
        block.guards.ofErrors,
        block.types,
        block.locals);
  }

  private static List<Code.Step> pieces(String text, Statements statements) {
    var steps = new ArrayList<Code.Step>();
    for (String piece : Lexer.statements(text)) {
      Tokens sql = Tokens.of(piece);
      Tokens body = standardBody(sql);
      if (body.is(0, "begin", "atomic")) {
        steps.addAll(pieces(body.slice(2, body.size() - 1).text(), statements));
      } else if (body.is(0, "return")) {
        steps.add(new Code.Step(statements.expressions(body.from(1)), Code.Use.NONE));
      } else if (sql.is(0, "check")) {
        steps.add(new Code.Step(statements.expressions(sql.inside(1)), Code.Use.NONE));
      } else {
        steps.add(statementOrExpressions(sql, statements));
      }
    }
    return steps;
  }

  /** The catalog gives a routine with a SQL-standard body as its whole definition. */
  private static Tokens standardBody(Tokens sql) {
    return sql.is(0, "create", "or", "replace") && sql.has("language", "sql")
        ? sql.from(sql.find(0, Set.of("return", "begin")))
        : sql;
  }

  /** Brackets may hold either, and only a query's rows are a result. */
  private static Code.Step statementOrExpressions(Tokens sql, Statements statements) {
    if (Statements.startsStatement(sql) || sql.is(0, "(")) {
      Command command = statements.statement(sql);
      if (!(command instanceof Command.Unknown)) {
        return new Code.Step(command, Code.Use.RESULT);
      }
    }
    return new Code.Step(statements.expressions(sql), Code.Use.NONE);
  }
}
