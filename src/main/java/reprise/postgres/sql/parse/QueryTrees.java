package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.After_opsContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Data_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.From_function_column_defContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.From_itemContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.From_primaryContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.From_rows_with_aliasContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Function_callContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Grouping_elementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IdentifierContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Schema_qualified_nameContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_listContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_primaryContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_stmtContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_sublistContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Set_qualifierContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VexContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.With_clauseContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.With_queryContext;
import reprise.postgres.sql.parse.Command.Locking;
import reprise.postgres.sql.parse.Command.Query;
import reprise.postgres.sql.parse.Command.With;

/** Turns the grammar's queries into {@link Command}s. */
final class QueryTrees {
  final ExprTrees expressions = new ExprTrees(this);

  Command statement(Data_statementContext node) {
    return node.select_stmt() != null
        ? query(node.select_stmt())
        : new WriteTrees(this).of((ParserRuleContext) node.getChild(0));
  }

  /** Clauses behind a bracket belong to the query inside it, as they do for the server. */
  Command query(ParserRuleContext node) {
    With with = with(node.getRuleContext(With_clauseContext.class, 0));
    Command inner = body((ParserRuleContext) node.getChild(with.queries().isEmpty() ? 0 : 1));
    if (!(inner instanceof Query query)) {
      return inner;
    }
    var order = new ArrayList<>(query.order());
    var limits = new ArrayList<>(query.limits());
    boolean cutsTies = query.cutsTies();
    Locking locking = query.locking();
    for (After_opsContext clause : node.getRuleContexts(After_opsContext.class)) {
      if (clause.orderby_clause() != null) {
        order.addAll(expressions.order(clause.orderby_clause()));
      } else if (clause.FOR() != null) {
        boolean keyOnly = clause.KEY() != null && clause.SHARE() != null;
        locking =
            locking.and(
                new Locking(
                    true,
                    clause.KEY() == null && clause.SHARE() == null,
                    keyOnly,
                    clause.LOCKED() != null,
                    Nodes.names(clause.schema_qualified_name())));
      } else {
        List<Expr> counts = expressions.within(clause);
        boolean fetchesOne = counts.isEmpty() && clause.FETCH() != null;
        limits.addAll(fetchesOne ? List.of(new Expr.Constant("1")) : counts);
        cutsTies |= clause.ALL() == null && clause.TIES() == null && !isNoOffset(clause);
      }
    }
    with = with.queries().isEmpty() ? query.with() : with;
    return new Query(with, query.body(), order, limits, cutsTies, locking);
  }

  With with(@Nullable With_clauseContext node) {
    if (node == null) {
      return With.NONE;
    }
    var queries = new ArrayList<Command.NamedQuery>();
    for (With_queryContext query : node.with_query()) {
      var alias = new From.Alias(Nodes.name(query.query_name), Nodes.names(query.column_name));
      queries.add(new Command.NamedQuery(alias, statement(query.data_statement())));
    }
    return new With(node.RECURSIVE() != null, queries);
  }

  List<Command.Target> targets(@Nullable Select_listContext node) {
    var targets = new ArrayList<Command.Target>();
    for (Select_sublistContext item : Nodes.below(node, Select_sublistContext.class)) {
      String label = item.getChildCount() == 1 ? "" : Nodes.name(item);
      targets.add(new Command.Target(expressions.of(item.vex()), label));
    }
    return targets;
  }

  /** The expressions and the DEFAULTs among a node's children. */
  List<Expr> values(ParserRuleContext node) {
    var values = new ArrayList<Expr>();
    for (ParseTree child : node.children) {
      if (child instanceof VexContext value) {
        values.add(expressions.of(value));
      } else if (child instanceof TerminalNode word && word.getText().equals("default")) {
        values.add(Expr.DEFAULT);
      }
    }
    return values;
  }

  static From.Relation relation(Schema_qualified_nameContext name, From.Alias alias) {
    List<String> words = Nodes.words(name);
    String schema = words.size() > 1 ? words.get(words.size() - 3) : "";
    return new From.Relation(schema, words.getLast(), alias, false);
  }

  From from(From_itemContext node) {
    if (node.from_primary() != null) {
      return primary(node.from_primary());
    }
    From left = from(node.from_item(0));
    if (node.JOIN() == null) {
      return node.alias_clause() == null ? left : renamed(left, alias(node.alias_clause()));
    }
    From.Join.Kind kind =
        node.FULL() != null
            ? From.Join.Kind.FULL
            : node.LEFT() != null
                ? From.Join.Kind.LEFT
                : node.RIGHT() != null ? From.Join.Kind.RIGHT : From.Join.Kind.INNER;
    return new From.Join(
        kind,
        left,
        from(node.from_item(1)),
        expressions.optional(node.vex()),
        Nodes.names(Nodes.below(node.names_in_parens(), Schema_qualified_nameContext.class)),
        node.NATURAL() != null,
        From.Alias.NONE);
  }

  private static boolean isNoOffset(After_opsContext clause) {
    return clause.OFFSET() != null
        && clause.getChild(1).getChildCount() == 1
        && Nodes.name(clause.vex()).equals("0");
  }

  /** The operands of UNION and its kin, or just one. */
  private Command body(ParserRuleContext node) {
    if (node instanceof Select_primaryContext primary) {
      return select(primary);
    }
    if (node instanceof Select_stmtContext) {
      return query(node);
    }
    List<Command> operands =
        node.getRuleContexts(ParserRuleContext.class).stream()
            .filter(child -> !(child instanceof Set_qualifierContext))
            .map(this::body)
            .toList();
    if (operands.size() == 1) {
      return operands.getFirst();
    }
    boolean appends =
        node.getChild(1).getText().equals("union")
            && node.getChild(2) instanceof Set_qualifierContext qualifier
            && qualifier.ALL() != null;
    return new Query(new Command.Combination(operands.getFirst(), operands.getLast(), appends));
  }

  private Command select(Select_primaryContext node) {
    if (node.values_stmt() != null) {
      return new Query(
          new Command.Values(
              node.values_stmt().values_values().stream().map(this::values).toList()));
    }
    Schema_qualified_nameContext table = node.schema_qualified_name();
    if (table != null) {
      Expr star = new Expr.Name(List.of(), true);
      return Nodes.parsed(table) instanceof Command subquery
          ? subquery
          : new Query(Command.Select.of(List.of(star), List.of(relation(table, From.Alias.NONE))));
    }
    var conditions = new ArrayList<>(expressions.all(node.vex()));
    Expr having = node.HAVING() == null ? null : conditions.removeLast();
    Expr where = node.WHERE() == null ? null : conditions.removeLast();
    var windows = new HashMap<String, Expr.Window>();
    for (int i = 0; i < node.window_definition().size(); i++) {
      windows.put(Nodes.name(node.identifier(i)), expressions.window(node.window_definition(i)));
    }
    List<Expr> groups = expressions.within(node.groupby_clause());
    boolean sets =
        groups.stream().anyMatch(QueryTrees::isGroupingSets)
            || Nodes.below(node.groupby_clause(), Grouping_elementContext.class).stream()
                .anyMatch(element -> element.vex() == null);
    return new Query(
        new Command.Select(
            node.set_qualifier() != null && node.set_qualifier().DISTINCT() != null,
            conditions,
            targets(node.select_list()),
            Nodes.name(node.into_table()),
            node.from_item().stream().map(this::from).toList(),
            where,
            groups.stream().flatMap(QueryTrees::grouped).toList(),
            sets,
            having,
            windows));
  }

  /** The grammar reads these as calls. */
  private static boolean isGroupingSets(Expr group) {
    return group instanceof Expr.Call call && call.name().matches("rollup|cube");
  }

  private static Stream<Expr> grouped(Expr group) {
    return switch (group) {
      case Expr.Call sets when isGroupingSets(sets) ->
          sets.arguments().stream().flatMap(QueryTrees::grouped);
      case Expr.Operator row when row.symbol().equals("row") ->
          row.operands().stream().flatMap(QueryTrees::grouped);
      default -> Stream.of(group);
    };
  }

  private From primary(From_primaryContext node) {
    boolean lateral = ((GrammarToken) node.getStart()).followsLateral;
    if (node.table_subquery() != null) {
      return new From.Derived(
          query(node.table_subquery().select_stmt()), alias(node.alias_clause()), lateral);
    }
    Schema_qualified_nameContext name = node.schema_qualified_name();
    if (name == null) {
      From_rows_with_aliasContext rows = node.from_rows_with_alias();
      return rows == null
          ? functions(node, node.ORDINALITY() != null)
          : functions(rows, rows.ORDINALITY() != null);
    }
    Object parsed = Nodes.parsed(name);
    if (parsed != null) {
      return switch (parsed) {
        case Command query -> new From.Derived(query, From.Alias.NONE, lateral);
        case Expr.Subquery query -> new From.Derived(query.query(), From.Alias.NONE, lateral);
        default -> (From) parsed;
      };
    }
    From.Relation table = relation(name, alias(node.alias_clause()));
    return new From.Relation(
        table.schema(), table.name(), table.alias(), node.TABLESAMPLE() != null);
  }

  private From functions(ParserRuleContext node, boolean numbered) {
    var columns = new ArrayList<From.Column>();
    for (var list : node.getRuleContexts(From_function_column_defContext.class)) {
      for (int i = 0; i < list.column_alias.size(); i++) {
        Expr.Cast type = ExprTrees.cast(new Expr.Constant("null"), list.data_type(i));
        columns.add(new From.Column(Nodes.name(list.column_alias.get(i)), type));
      }
    }
    return new From.Functions(
        expressions.all(node.getRuleContexts(Function_callContext.class)),
        numbered,
        alias(node),
        columns);
  }

  /** Reads the names that are a node's own children. */
  private static From.Alias alias(@Nullable ParserRuleContext node) {
    List<String> names =
        node == null ? List.of() : Nodes.names(node.getRuleContexts(IdentifierContext.class));
    return names.isEmpty()
        ? From.Alias.NONE
        : new From.Alias(names.getFirst(), names.subList(1, names.size()));
  }

  private static From renamed(From item, From.Alias alias) {
    return switch (item) {
      case From.Derived it -> new From.Derived(it.query(), alias, it.lateral());
      case From.Join it ->
          new From.Join(it.kind(), it.left(), it.right(), it.on(), it.using(), it.natural(), alias);
      case From.Relation it -> new From.Relation(it.schema(), it.name(), alias, it.sampled());
      case From.Functions it -> new From.Functions(it.calls(), it.numbered(), alias, it.columns());
    };
  }
}
