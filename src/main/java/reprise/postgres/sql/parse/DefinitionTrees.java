package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Alter_policy_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Alter_table_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Alter_view_actionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Alter_view_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Constr_bodyContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_foreign_table_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_function_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_policy_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_table_as_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_table_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_trigger_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Create_view_statementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Define_columnsContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Define_partitionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Drop_statementsContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.For_values_boundContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Function_actions_commonContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Function_returnContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Identity_bodyContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Like_optionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Only_table_multiplyContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Partition_table_valueContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Schema_qualified_nameContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_stmtContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Set_def_columnContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.StatementContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_actionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_column_defContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_column_definitionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_deferrableContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_initialy_immedContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_of_type_column_defContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VexContext;
import reprise.postgres.sql.text.Tokens;

/** Turns one of the grammar's schema changes into a {@link Command.Definition}. */
final class DefinitionTrees {
  private static final Set<String> SERIALS =
      Tokens.words("serial bigserial smallserial serial2 serial4 serial8");
  private static final Set<String> COPIED =
      Tokens.words("defaults identity generated constraints indexes");
  private static final Set<String> TIMING =
      Tokens.words("before instead insert update delete truncate row");

  private final QueryTrees queries;
  private final List<String> tables = new ArrayList<>();
  private final List<String> names = new ArrayList<>();
  private final List<Expr> expressions = new ArrayList<>();
  private final List<Clause> clauses = new ArrayList<>();
  private @Nullable Command query;

  /** The column whose definition is being read, or empty. */
  private String column = "";

  DefinitionTrees(QueryTrees queries) {
    this.queries = queries;
  }

  Command.Definition of(Tokens words, ParserRuleContext statement) {
    visit(statement);
    return new Command.Definition(words, tables, names, expressions, query, clauses);
  }

  private void visit(ParseTree node) {
    switch (node) {
      case VexContext value -> expressions.add(queries.expressions.of(value));
      case Select_stmtContext select -> query = queries.query(select);
      case Schema_qualified_nameContext name -> names.add(Nodes.name(name));
      case Create_function_statementContext routine -> routine(routine);
      default -> {
        String outer = column;
        note(node);
        for (int i = 0; i < node.getChildCount(); i++) {
          visit(node.getChild(i));
        }
        column = outer;
      }
    }
  }

  private void note(ParseTree node) {
    switch (node) {
      case Create_table_statementContext table -> tables.add(Nodes.name(table.name));
      case Create_foreign_table_statementContext table -> tables.add(Nodes.name(table.name));
      case Create_table_as_statementContext table -> {
        tables.add(Nodes.name(table.name));
        if (table.function_call() != null) {
          query = new Command.Execute(queries.expressions.within(table.function_call()));
        }
      }
      case Create_view_statementContext view -> {
        tables.add(Nodes.name(view.name));
        clauses.add(new Clause.View(Nodes.source(view.v_query)));
      }
      case Alter_table_statementContext table -> tables.add(Nodes.name(table.name));
      case Alter_view_statementContext view -> tables.add(Nodes.name(view.name));
      case Only_table_multiplyContext table ->
          tables.add(Nodes.name(table.schema_qualified_name()));
      case Drop_statementsContext drop ->
          tables.addAll(Nodes.names(Nodes.below(drop, Schema_qualified_nameContext.class)));
      case Create_policy_statementContext policy ->
          policy(policy.schema_qualified_name(), policy.vex());
      case Alter_policy_statementContext policy ->
          policy(policy.schema_qualified_name(), policy.vex());
      case Create_trigger_statementContext trigger -> trigger(trigger);
      default -> {
        if (!tables.isEmpty()) {
          noteOfTable(node, tables.getFirst());
        }
      }
    }
  }

  private void noteOfTable(ParseTree node, String table) {
    switch (node) {
      case Table_column_definitionContext it -> {
        column = Nodes.name(it.identifier());
        clauses.add(new Clause.Column(column));
        if (SERIALS.contains(Nodes.name(it.data_type()))) {
          drawFromOwnSequence(table);
        }
      }
      case Table_column_defContext it when !it.like_option().isEmpty() -> copy(it);
      case Table_of_type_column_defContext it -> column = Nodes.name(it.identifier());
      case Alter_view_actionContext it -> column = Nodes.name(it.column_name);
      case Table_actionContext it -> {
        column = Nodes.name(it.column);
        if (it.parent_table != null) {
          clauses.add(new Clause.Parent(table, Nodes.name(it.parent_table)));
        }
      }
      case Define_partitionContext it ->
          clauses.add(new Clause.Parent(table, Nodes.name(it.parent_table)));
      case Partition_table_valueContext it ->
          clauses.add(new Clause.Parent(Nodes.name(it.schema_qualified_name()), table));
      case For_values_boundContext it ->
          clauses.add(new Clause.Bounds(queries.expressions.within(it)));
      case Define_columnsContext it ->
          Nodes.below(it.names_in_parens(), Schema_qualified_nameContext.class)
              .forEach(parent -> clauses.add(new Clause.Parent(table, Nodes.name(parent))));
      case Identity_bodyContext _ -> drawFromOwnSequence(table);
      case Set_def_columnContext it ->
          clauses.add(new Clause.Fill(column, Nodes.source(it.vex()), false));
      case Table_deferrableContext _, Table_initialy_immedContext _ ->
          clauses.add(new Clause.Deferrable());
      case Constr_bodyContext constraint -> constraint(constraint);
      default -> {}
    }
  }

  private void drawFromOwnSequence(String table) {
    clauses.add(Clause.Fill.fromOwnSequence(table, column));
  }

  private void copy(Table_column_defContext like) {
    var included = new HashSet<String>();
    for (Like_optionContext option : like.like_option()) {
      Set<String> parts =
          option.ALL() != null
              ? COPIED
              : Set.of(option.getStop().getText().toLowerCase(Locale.ROOT));
      if (option.INCLUDING() != null) {
        included.addAll(parts);
      } else {
        included.removeAll(parts);
      }
    }
    clauses.add(new Clause.Copy(Nodes.name(like.schema_qualified_name()), included));
  }

  private void constraint(Constr_bodyContext node) {
    if (node.CHECK() != null) {
      clauses.add(new Clause.Check(Nodes.source(node.expression)));
    } else if (node.default_expr != null || node.GENERATED() != null) {
      VexContext value = node.getRuleContext(VexContext.class, 0);
      clauses.add(new Clause.Fill(column, Nodes.source(value), node.GENERATED() != null));
    } else if (node.REFERENCES() != null) {
      List<String> actions =
          node.changed_action().stream().flatMap(it -> Nodes.words(it).stream()).toList();
      clauses.add(
          new Clause.Reference(
              Nodes.name(node.getRuleContext(Schema_qualified_nameContext.class, 0)),
              node.col_period == null
                  ? List.of(column)
                  : Nodes.names(Nodes.below(node.col_period, Schema_qualified_nameContext.class)),
              actions.contains("cascade") || actions.contains("set"),
              actions.contains("default")));
    }
  }

  private void policy(Schema_qualified_nameContext table, List<VexContext> conditions) {
    tables.add(Nodes.name(table));
    conditions.forEach(condition -> clauses.add(new Clause.Policy(Nodes.source(condition))));
  }

  private void trigger(Create_trigger_statementContext node) {
    tables.add(Nodes.name(node.table_name));
    clauses.add(
        new Clause.Trigger(
            Nodes.name(node.func_name.schema_qualified_name_nontype()),
            node.children.stream()
                .filter(child -> child.getChildCount() == 0)
                .map(ParseTree::getText)
                .filter(TIMING::contains)
                .toList()));
  }

  /** Its body ends with its arguments' defaults, as in the catalog. */
  private void routine(Create_function_statementContext node) {
    String language = "sql";
    String volatility = "v";
    String body =
        Nodes.below(
                node.function_body(),
                it -> it instanceof StatementContext || it instanceof Function_returnContext)
            .stream()
            .map(it -> Nodes.source((ParserRuleContext) it))
            .collect(Collectors.joining(";"));
    for (Function_actions_commonContext option : node.function_actions_common()) {
      if (option.lang_name != null) {
        language = Nodes.name(option.lang_name).toLowerCase(Locale.ROOT);
      } else if (option.IMMUTABLE() != null || option.STABLE() != null) {
        volatility = option.getText().substring(0, 1);
      } else if (option.function_def() != null) {
        body = new Expr.Constant(option.function_def().definition.getText()).string();
      }
    }
    var code = new StringBuilder(body);
    Nodes.below(node.function_parameters(), VexContext.class)
        .forEach(value -> code.append("\n;").append(Nodes.source(value)));
    boolean returnsSet =
        node.ret_table != null || (node.rettype_data != null && node.rettype_data.SETOF() != null);
    String name = Nodes.name(node.function_parameters().schema_qualified_name());
    Tokens head =
        Tokens.of(
            Nodes.source(node.function_parameters())
                + (node.ret_table == null ? "" : " " + Nodes.source(node.ret_table)));
    List<String> parameters =
        IntStream.range(head.find(0, Set.of("(")), head.size()).mapToObj(head::name).toList();
    clauses.add(
        new Clause.Routine(
            name,
            language,
            volatility,
            returnsSet,
            code.toString(),
            parameters,
            ofTypes(head, Code.FLOAT_TYPES),
            ofTypes(head, Code.DECIMAL_TYPES)));
  }

  /** The names and numbers of the parameters that have those types. */
  private static List<String> ofTypes(Tokens head, Set<String> types) {
    List<Tokens> parameters = head.inside(head.find(0, Set.of("("))).split(",");
    var found = new ArrayList<String>();
    for (int i = 0; i < parameters.size(); i++) {
      Tokens parameter = parameters.get(i);
      int type = parameter.find(0, types);
      if (type < parameter.size()) {
        found.addAll(List.of("$" + (i + 1), parameter.name(type - 1)));
      }
    }
    return found;
  }
}
