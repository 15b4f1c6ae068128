package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Conflict_actionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Delete_stmt_for_psqlContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.From_itemContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IdentifierContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Indirection_identifierContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Insert_stmt_for_psqlContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Merge_stmt_for_psqlContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Merge_updateContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Output_aliasContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Returning_select_list_with_aliasContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Schema_qualified_nameContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_subqueryContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Update_stmt_for_psqlContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VexContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.When_conditionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.With_clauseContext;
import reprise.postgres.sql.parse.Command.Change;
import reprise.postgres.sql.parse.Command.OnConflict;

/** Turns the grammar's INSERT, UPDATE, DELETE and MERGE into {@link Command}s. */
record WriteTrees(QueryTrees queries) {
  Command of(ParserRuleContext node) {
    return switch (node) {
      case Insert_stmt_for_psqlContext insert -> insert(insert);
      case Update_stmt_for_psqlContext update ->
          change(
              node, Change.Kind.UPDATE, update.alias, update.update_set(), update.cursor != null);
      case Delete_stmt_for_psqlContext delete ->
          change(node, Change.Kind.DELETE, delete.alias, List.of(), delete.cursor != null);
      default -> {
        var merge = (Merge_stmt_for_psqlContext) node;
        List<Merge_updateContext> updates = Nodes.below(node, Merge_updateContext.class);
        yield change(node, Change.Kind.MERGE, merge.alias, updates, false);
      }
    };
  }

  private Command insert(Insert_stmt_for_psqlContext node) {
    Conflict_actionContext action = node.conflict_action();
    var conditions = new ArrayList<>(queries.expressions.within(node.conflict_object()));
    if (action != null && action.vex() != null) {
      conditions.add(queries.expressions.of(action.vex()));
    }
    return new Command.Insert(
        queries.with(node.with_clause()),
        target(node, node.alias),
        Nodes.below(node.insert_columns(), Indirection_identifierContext.class).stream()
            .map(column -> Nodes.name(column.identifier()))
            .toList(),
        false,
        node.USER() != null,
        node.SYSTEM() != null,
        node.select_stmt() == null
            ? new Command.Query(new Command.Values(List.of(List.of())))
            : queries.query(node.select_stmt()),
        action == null
            ? OnConflict.FAIL
            : action.NOTHING() != null ? OnConflict.SKIP : OnConflict.UPDATE,
        assignments(action == null ? List.of() : action.update_set()),
        conditions,
        action != null && action.vex() != null,
        returning(node));
  }

  private Command change(
      ParserRuleContext node,
      Change.Kind kind,
      @Nullable IdentifierContext alias,
      List<? extends ParserRuleContext> assignments,
      boolean atCursor) {
    var others = new ArrayList<Expr>();
    for (When_conditionContext action : node.getRuleContexts(When_conditionContext.class)) {
      others.addAll(queries.values(action));
      others.addAll(queries.expressions.within(action.merge_not_matched()));
    }
    return new Change(
        kind,
        queries.with(node.getRuleContext(With_clauseContext.class, 0)),
        target(node, alias),
        assignments(assignments),
        node.getRuleContexts(From_itemContext.class).stream().map(queries::from).toList(),
        queries.expressions.optional(node.getRuleContext(VexContext.class, 0)),
        join(node),
        atCursor,
        others,
        returning(node));
  }

  /** MERGE keeps the rows of each side that it has a WHEN NOT MATCHED for. */
  private static From.Join.Kind join(ParserRuleContext node) {
    boolean target = false;
    boolean source = false;
    for (When_conditionContext action : node.getRuleContexts(When_conditionContext.class)) {
      target |= action.SOURCE() != null;
      source |= action.NOT() != null && action.SOURCE() == null;
    }
    return target
        ? (source ? From.Join.Kind.FULL : From.Join.Kind.LEFT)
        : (source ? From.Join.Kind.RIGHT : From.Join.Kind.INNER);
  }

  private static From.Relation target(ParserRuleContext node, @Nullable IdentifierContext alias) {
    return QueryTrees.relation(
        node.getRuleContext(Schema_qualified_nameContext.class, 0),
        new From.Alias(Nodes.name(alias), List.of()));
  }

  /** A list of columns that is set to a list of values becomes one assignment for each. */
  private List<Command.Assignment> assignments(List<? extends ParserRuleContext> items) {
    var assignments = new ArrayList<Command.Assignment>();
    for (ParserRuleContext item : items) {
      List<Indirection_identifierContext> columns =
          item.getRuleContexts(Indirection_identifierContext.class);
      List<Expr> values = queries.values(item);
      if (values.size() == columns.size()) {
        for (int i = 0; i < values.size(); i++) {
          assignments.add(assignment(columns.subList(i, i + 1), values.get(i)));
        }
      } else {
        Table_subqueryContext query = item.getRuleContext(Table_subqueryContext.class, 0);
        assignments.add(
            assignment(
                columns,
                query == null
                    ? new Expr.Operator("row", values)
                    : queries.expressions.subquery(Expr.Subquery.Kind.ONE_VALUE, query)));
      }
    }
    return assignments;
  }

  private Command.Assignment assignment(List<Indirection_identifierContext> columns, Expr value) {
    return new Command.Assignment(
        columns.stream().map(column -> Nodes.name(column.identifier())).toList(),
        value,
        columns.stream().anyMatch(column -> column.indirection_list() != null),
        columns.stream().flatMap(column -> queries.expressions.within(column).stream()).toList());
  }

  private Command.Returning returning(ParserRuleContext write) {
    var node = write.getRuleContext(Returning_select_list_with_aliasContext.class, 0);
    if (node == null) {
      return Command.Returning.NONE;
    }
    var aliases = new ArrayList<>(List.of("old", "new"));
    aliases.addAll(Nodes.names(Nodes.below(node.with_output_alias(), Output_aliasContext.class)));
    return new Command.Returning(queries.targets(node.select_list()), aliases);
  }
}
