package reprise.store.sql.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.pgtypes.SqlError;
import reprise.sqltext.Token.Kind;
import reprise.store.sql.syntax.Command.Output;
import reprise.store.sql.syntax.Command.Source;

/** Parses one statement. This class has those that read and write rows. */
public final class Parser {
  /** Longer names are cut. */
  public static final int MAX_NAME_BYTES = 63;

  private static final String[] RELATION_KIND =
      "select relkind from pg_catalog . pg_class where oid =".split(" ");
  private static final Set<String> OTHER_STATEMENTS =
      Tokens.words(
          """
          call checkpoint close cluster comment declare do execute explain fetch grant import listen
          load lock merge move notify prepare reassign refresh reindex release revoke savepoint
          security table unlisten values with\
          """);

  private final Tokens in;
  private final ExpressionParser expressions;

  private Parser(String sql) {
    in = new Tokens(sql);
    expressions = new ExpressionParser(in);
  }

  public static Command statement(String sql) {
    var parser = new Parser(sql);
    Command command = parser.command();
    parser.in.expectEnd();
    return command;
  }

  /** A column's default, as the catalog keeps it. */
  public static Node expression(String sql) {
    return new Parser(sql).expressions.expression();
  }

  /** A relation's name that was given as a string, as to nextval. */
  public static String relation(byte[] text) {
    var in = new Tokens(new String(text, UTF_8));
    if (!in.peek().isName()) {
      throw new SqlError("42602", "invalid name syntax");
    }
    String name = in.seesName() ? in.relation() : in.label();
    in.expectEnd();
    return name;
  }

  private Command command() {
    if (in.sees(RELATION_KIND) && in.peek(RELATION_KIND.length).text().equals("$1")) {
      in.expect(RELATION_KIND);
      in.next();
      in.expect("::", "pg_catalog", ".", "regclass");
      return new Command.RelationKind();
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
      default -> new Command.Session(new SessionParser(in).statement());
    };
  }

  private Command.Select select() {
    in.expect("select");
    in.take("all");
    if (in.atEnd() || in.sees("from")) {
      throw SqlError.unsupported("an empty select list");
    }
    List<Output> outputs = in.list(this::output);
    Source from = in.take("from") ? from() : null;
    Node where = where();
    List<Command.Ordering> orderBy = in.take("order", "by") ? in.list(this::ordering) : List.of();
    Node offset = offset();
    Node limit = in.take("limit") && !in.take("all") ? expressions.expression() : null;
    return new Command.Select(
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
      return new Output(new Node.Star(null), null);
    }
    Node value = expressions.expression();
    if (in.sees("at", "time")) {
      throw SqlError.unsupported("AT TIME ZONE");
    }
    return new Output(value, in.take("as") || in.seesName() ? in.label() : null);
  }

  private Command.Ordering ordering() {
    Node value = expressions.expression();
    boolean descending = !in.take("asc") && in.take("desc");
    boolean nullsFirst = in.take("nulls", "first") || (!in.take("nulls", "last") && descending);
    return new Command.Ordering(value, descending, nullsFirst);
  }

  private @Nullable Node offset() {
    return in.take("offset") ? expressions.expression() : null;
  }

  private @Nullable Node where() {
    if (in.sees("where", "current", "of")) {
      throw SqlError.unsupported("WHERE CURRENT OF");
    }
    return in.take("where") ? expressions.expression() : null;
  }

  private List<Output> returning() {
    return in.take("returning") ? in.list(this::output) : List.of();
  }

  private Command insert() {
    in.expect("insert", "into");
    String table = in.relation();
    var into = new Source(table, in.take("as") ? in.name() : table);
    List<String> columns = in.sees("(") ? in.parenthesized(in::name) : List.of();
    if (in.sees("select")) {
      throw SqlError.unsupported("INSERT with SELECT");
    }
    List<List<Node>> rows = List.of(List.of());
    if (!columns.isEmpty() || !in.take("default", "values")) {
      in.expect("values");
      rows = in.list(() -> in.parenthesized(expressions::expression));
    }
    Command.OnConflict onConflict = in.take("on", "conflict") ? onConflict() : null;
    return new Command.Insert(into, columns, rows, onConflict, returning());
  }

  private Command.OnConflict onConflict() {
    List<String> target = in.sees("(") ? in.parenthesized(in::name) : List.of();
    if (in.sees("on", "constraint") || in.sees("where")) {
      throw SqlError.unsupported("ON CONFLICT with a constraint name or an index predicate");
    }
    in.expect("do");
    if (in.take("nothing")) {
      return new Command.OnConflict(target, List.of(), null);
    }
    in.expect("update");
    return new Command.OnConflict(target, set(), where());
  }

  private Command update() {
    in.expect("update");
    Source table = source();
    List<Command.SetColumn> set = set();
    if (in.sees("from")) {
      throw SqlError.unsupported("UPDATE with FROM");
    }
    return new Command.Update(table, set, where(), returning());
  }

  private List<Command.SetColumn> set() {
    in.expect("set");
    return in.list(
        () -> {
          if (in.sees("(")) {
            throw SqlError.unsupported("SET with a list of columns");
          }
          String column = in.name();
          in.expect("=");
          return new Command.SetColumn(column, expressions.expression());
        });
  }

  private Command delete() {
    in.expect("delete", "from");
    return new Command.Delete(source(), where(), returning());
  }
}
