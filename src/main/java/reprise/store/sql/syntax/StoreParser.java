package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Token.Kind;
import reprise.store.sql.syntax.StoreCommand.Output;
import reprise.store.sql.syntax.StoreCommand.Source;

/** Parses one statement. This class has those that read and write rows. */
public final class StoreParser {
  /** Longer names are cut. */
  public static final int MAX_NAME_BYTES = 63;

  private static final String[] RELATION_KIND =
      "select relkind from pg_catalog . pg_class where oid =".split(" ");
  private static final Set<String> OTHER_STATEMENTS =
      TokenCursor.words(
          """
          call checkpoint close cluster comment declare do execute explain fetch grant import listen
          load lock merge move notify prepare reassign refresh reindex release revoke savepoint
          security table unlisten values with\
          """);

  private final TokenCursor in;
  private final ExpressionParser expressions;

  private StoreParser(String sql) {
    in = new TokenCursor(sql);
    expressions = new ExpressionParser(in);
  }

  public static StoreCommand statement(String sql) {
    var parser = new StoreParser(sql);
    StoreCommand command = parser.command();
    parser.in.expectEnd();
    return command;
  }

  /** A column's default, as the catalog keeps it. */
  public static SyntaxNode expression(String sql) {
    return new StoreParser(sql).expressions.expression();
  }

  /** A relation's name that was given as a string, as to nextval. */
  public static String relation(byte[] text) {
    var in = new TokenCursor(new String(text, UTF_8));
    if (!in.peek().isName()) {
      throw new SqlError("42602", "invalid name syntax");
    }
    String name = in.seesName() ? in.relation() : in.label();
    in.expectEnd();
    return name;
  }

  private StoreCommand command() {
    if (in.sees(RELATION_KIND) && in.peek(RELATION_KIND.length).text().equals("$1")) {
      in.expect(RELATION_KIND);
      in.next();
      in.expect("::", "pg_catalog", ".", "regclass");
      return new StoreCommand.RelationKind();
    }
    String keyword = in.peek().kind() == Kind.WORD ? in.peek().name() : "";
    if (OTHER_STATEMENTS.contains(keyword)) {
      throw in.unsupportedAfter("");
    }
    if (in.sees("(")) {
      throw SqlError.unsupported("a query in parentheses");
    }
    return switch (keyword) {
      case "select" -> select();
      case "insert" -> insert();
      case "update" -> update();
      case "delete" -> delete();
      case "copy" -> new CopyParser(in).copy(this::select);
      case "create", "drop", "truncate", "alter" -> new DdlParser(in, expressions).ddl();
      default -> new StoreCommand.Session(new SessionParser(in).statement());
    };
  }

  private StoreCommand.Select select() {
    in.expect("select");
    in.take("all");
    if (in.atEnd() || in.sees("from")) {
      throw SqlError.unsupported("an empty select list");
    }
    List<Output> outputs = in.list(this::output);
    Source from = in.take("from") ? from() : null;
    SyntaxNode where = where();
    List<StoreCommand.Ordering> orderBy =
        in.take("order", "by") ? in.list(this::ordering) : List.of();
    SyntaxNode offset = offset();
    SyntaxNode limit = in.take("limit") && !in.take("all") ? expressions.expression() : null;
    return new StoreCommand.Select(
        outputs, from, where, orderBy, limit, offset != null ? offset : offset());
  }

  private Source from() {
    if (in.sees("(")) {
      throw SqlError.unsupported("a subquery");
    }
    Source source = source();
    if (in.sees(",")) {
      throw SqlError.unsupported("a join");
    }
    if (in.sees("(")) {
      throw SqlError.unsupported("a function or column list in FROM");
    }
    return source;
  }

  private Source source() {
    String table = in.relation();
    boolean aliased = in.take("as") || (in.seesName() && !in.sees("set"));
    return new Source(table, aliased ? in.name() : table);
  }

  private Output output() {
    if (in.take("*")) {
      return new Output(new SyntaxNode.Star(null), null);
    }
    SyntaxNode value = expressions.expression();
    if (in.sees("at", "time")) {
      throw SqlError.unsupported("AT TIME ZONE");
    }
    return new Output(value, in.take("as") || in.seesName() ? in.label() : null);
  }

  private StoreCommand.Ordering ordering() {
    SyntaxNode value = expressions.expression();
    boolean descending = !in.take("asc") && in.take("desc");
    boolean nullsFirst = in.take("nulls", "first") || (!in.take("nulls", "last") && descending);
    return new StoreCommand.Ordering(value, descending, nullsFirst);
  }

  private @Nullable SyntaxNode offset() {
    return in.take("offset") ? expressions.expression() : null;
  }

  private @Nullable SyntaxNode where() {
    if (in.sees("where", "current", "of")) {
      throw SqlError.unsupported("WHERE CURRENT OF");
    }
    return in.take("where") ? expressions.expression() : null;
  }

  private List<Output> returning() {
    return in.take("returning") ? in.list(this::output) : List.of();
  }

  private StoreCommand insert() {
    in.expect("insert", "into");
    String table = in.relation();
    var into = new Source(table, in.take("as") ? in.name() : table);
    List<String> columns = in.sees("(") ? in.parenthesized(in::name) : List.of();
    if (in.sees("select")) {
      throw SqlError.unsupported("INSERT with SELECT");
    }
    List<List<SyntaxNode>> rows = List.of(List.of());
    if (!columns.isEmpty() || !in.take("default", "values")) {
      in.expect("values");
      rows = in.list(() -> in.parenthesized(expressions::expression));
    }
    StoreCommand.OnConflict onConflict = in.take("on", "conflict") ? onConflict() : null;
    return new StoreCommand.Insert(into, columns, rows, onConflict, returning());
  }

  private StoreCommand.OnConflict onConflict() {
    List<String> target = in.sees("(") ? in.parenthesized(in::name) : List.of();
    if (in.sees("on", "constraint") || in.sees("where")) {
      throw SqlError.unsupported("ON CONFLICT with a constraint name or an index predicate");
    }
    in.expect("do");
    if (in.take("nothing")) {
      return new StoreCommand.OnConflict(target, List.of(), null);
    }
    in.expect("update");
    return new StoreCommand.OnConflict(target, set(), where());
  }

  private StoreCommand update() {
    in.expect("update");
    Source table = source();
    List<StoreCommand.SetColumn> set = set();
    if (in.sees("from")) {
      throw SqlError.unsupported("UPDATE with FROM");
    }
    return new StoreCommand.Update(table, set, where(), returning());
  }

  private List<StoreCommand.SetColumn> set() {
    in.expect("set");
    return in.list(
        () -> {
          if (in.sees("(")) {
            throw SqlError.unsupported("SET with a list of columns");
          }
          String column = in.name();
          in.expect("=");
          return new StoreCommand.SetColumn(column, expressions.expression());
        });
  }

  private StoreCommand delete() {
    in.expect("delete", "from");
    return new StoreCommand.Delete(source(), where(), returning());
  }
}
