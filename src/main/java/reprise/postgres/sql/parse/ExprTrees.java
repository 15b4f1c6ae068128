package reprise.postgres.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.All_simple_opContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Array_expressionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Cast_specificationContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Data_typeContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Expr_constContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Frame_clauseContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Function_callContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.IndirectionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Indirection_listContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Indirection_varContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.OpContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Orderby_clauseContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Predefined_typeContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.SconstContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Select_stmt_no_parensContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Sort_specifierContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Table_subqueryContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Type_coercionContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Value_expression_primaryContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.VexContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Vex_bContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Vex_or_named_notationContext;
import org.pgcodekeeper.core.parsers.antlr.pg.generated.SQLParser.Window_definitionContext;
import reprise.postgres.sql.parse.Expr.Subquery.Kind;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/** Turns the grammar's expressions into {@link Expr}s. */
final class ExprTrees {
  private static final Set<String> PUNCTUATION = Tokens.words("( ) ,");
  private static final Set<String> QUANTIFIERS = Tokens.words("any all some");

  /** Some syntax, taken apart. */
  private record Parts(List<Expr> operands, List<String> words) {}

  /** Every name and constant so far. */
  final List<Expr> leaves = new ArrayList<>();

  private final QueryTrees queries;

  ExprTrees(QueryTrees queries) {
    this.queries = queries;
  }

  List<Expr> all(List<? extends ParserRuleContext> nodes) {
    return nodes.stream().map(this::of).toList();
  }

  /** The outermost expressions in any syntax. */
  List<Expr> within(@Nullable ParserRuleContext node) {
    return all(Nodes.below(node, VexContext.class));
  }

  @Nullable Expr optional(@Nullable VexContext node) {
    return node == null ? null : of(node);
  }

  Expr of(ParserRuleContext node) {
    return switch (node) {
      case VexContext _, Vex_bContext _ -> operation(node);
      case Value_expression_primaryContext primary -> primary(primary);
      case Function_callContext call -> call(call);
      case Indirection_varContext name -> name(name);
      case Expr_constContext _, SconstContext _ -> constant(node);
      case Type_coercionContext literal -> literal(literal);
      case Cast_specificationContext cast -> cast(of(cast.vex()), cast.data_type());
      case Select_stmt_no_parensContext query -> new Expr.Subquery(Kind.SET, queries.query(query));
      case Array_expressionContext array when array.table_subquery() != null ->
          subquery(Kind.ARRAY, array.table_subquery());
      case Array_expressionContext array -> new Expr.Operator("array", within(array));
      default -> {
        Parts parts = parts(node);
        yield new Expr.Operator(String.join(" ", parts.words), parts.operands);
      }
    };
  }

  Expr subquery(Kind kind, Table_subqueryContext node) {
    return new Expr.Subquery(kind, queries.query(node.select_stmt()));
  }

  /** An order by an operator of the client's choice proves nothing of the value that it sorts. */
  List<Expr> order(@Nullable Orderby_clauseContext clause) {
    var items = new ArrayList<Expr>();
    for (Sort_specifierContext item : Nodes.below(clause, Sort_specifierContext.class)) {
      List<All_simple_opContext> using =
          Nodes.below(item.order_specification(), All_simple_opContext.class);
      Expr value = of(item.vex());
      items.add(
          using.isEmpty() ? value : new Expr.Operator(using.getFirst().getText(), List.of(value)));
    }
    return items;
  }

  Expr.Window window(Window_definitionContext node) {
    Frame_clauseContext frame = node.frame_clause();
    return new Expr.Window(
        Nodes.name(node.identifier()),
        within(node.partition_by_columns()),
        order(node.orderby_clause()),
        frame != null && frame.ROWS() != null,
        within(frame));
  }

  Expr leaf(Expr leaf) {
    leaves.add(leaf);
    return leaf;
  }

  private Expr operation(ParserRuleContext node) {
    if (node.getChild(0) instanceof Value_expression_primaryContext primary) {
      return primary(primary);
    }
    if (node.getChild(2) instanceof Data_typeContext type) {
      return cast(of((ParserRuleContext) node.getChild(0)), type);
    }
    if (node.getChild(0) instanceof TerminalNode first && first.getText().equals("(")) {
      List<Expr> items = all(node.getRuleContexts(VexContext.class));
      return items.size() > 1
          ? new Expr.Operator("row", items)
          : follow(items.getFirst(), node.getRuleContext(Indirection_listContext.class, 0), 0);
    }
    Parts parts = parts(node);
    String symbol =
        node.getChild(OpContext.class, 0) == null
            ? String.join(" ", parts.words)
            : parts.words.getLast();
    if (parts.operands.getLast() instanceof Expr.Operator(String word, List<Expr> among)
        && QUANTIFIERS.contains(word)) {
      return new Expr.Operator(
          symbol + " " + word, List.of(parts.operands.getFirst(), among.getFirst()));
    }
    return new Expr.Operator(symbol, parts.operands);
  }

  private Expr primary(Value_expression_primaryContext node) {
    if (node.select_stmt_no_parens() != null) {
      Expr value = new Expr.Subquery(Kind.ONE_VALUE, queries.query(node.select_stmt_no_parens()));
      return follow(value, node.indirection_list(), 0);
    }
    if (node.table_subquery() != null) {
      return subquery(Kind.EXISTS, node.table_subquery());
    }
    if (node.MULTIPLY() != null) {
      return leaf(new Expr.Name(List.of(), true));
    }
    return node.getChild(0) instanceof ParserRuleContext only ? of(only) : constant(node);
  }

  private Expr constant(ParserRuleContext node) {
    var token = (GrammarToken) node.getStart();
    return token.origin.kind() == Token.Kind.PARAMETER
        ? new Expr.Parameter(token.origin.parameterNumber())
        : leaf(new Expr.Constant(token.getText()));
  }

  private Expr literal(Type_coercionContext node) {
    return node.data_type() == null
        ? new Expr.Cast(constant(node.sconst()), "interval", String.join(" ", Nodes.words(node)))
        : cast(constant(node.sconst()), node.data_type());
  }

  static Expr.Cast cast(Expr operand, Data_typeContext type) {
    Predefined_typeContext base = type.predefined_type();
    String name =
        base.schema_qualified_name_nontype() == null
            ? base.getStart().getText()
            : Nodes.name(base.schema_qualified_name_nontype());
    return new Expr.Cast(operand, name, String.join(" ", Nodes.words(type)));
  }

  private Expr name(Indirection_varContext node) {
    Object parsed = Nodes.parsed(node);
    if (parsed != null) {
      return parsed instanceof Command query
          ? new Expr.Subquery(Kind.ONE_VALUE, query)
          : (Expr) parsed;
    }
    Indirection_listContext rest = node.indirection_list();
    if (node.identifier() == null) {
      return follow(constant(node), rest, 0);
    }
    var parts = new ArrayList<>(List.of(Nodes.name(node.identifier())));
    List<IndirectionContext> steps = rest == null ? List.of() : rest.indirection();
    steps.stream()
        .takeWhile(step -> step.col_label() != null)
        .forEach(step -> parts.add(Nodes.name(step)));
    boolean star = rest != null && rest.MULTIPLY() != null && parts.size() > steps.size();
    Expr name = leaf(new Expr.Name(parts, star));
    return star ? name : follow(name, rest, parts.size() - 1);
  }

  /** Applies the subscripts and the fields that come after a value, but for the first few. */
  private Expr follow(Expr value, @Nullable Indirection_listContext rest, int skipped) {
    if (rest == null) {
      return value;
    }
    Expr result = value;
    for (IndirectionContext step : rest.indirection().stream().skip(skipped).toList()) {
      var operands = new ArrayList<>(List.of(result));
      operands.addAll(all(step.vex()));
      String symbol =
          step.col_label() != null ? step.getText() : step.COLON() != null ? "[:]" : "[]";
      result = new Expr.Operator(symbol, operands);
    }
    return rest.MULTIPLY() == null ? result : new Expr.Operator(".*", List.of(result));
  }

  private Expr call(Function_callContext node) {
    if (node.schema_qualified_name_nontype() == null) {
      return specialCall((ParserRuleContext) node.getChild(0));
    }
    var arguments = new ArrayList<Expr>();
    var names = new ArrayList<String>(0);
    for (Vex_or_named_notationContext argument : node.vex_or_named_notation()) {
      // The star of count(*) reads no column.
      if (!argument.getStart().getText().equals("*")) {
        arguments.add(of(argument.vex()));
      }
      if (argument.pointer() != null) {
        names.add(Nodes.name(argument.identifier()));
      }
    }
    Expr.Window window = null;
    if (node.OVER() != null) {
      window =
          node.window_definition() != null
              ? window(node.window_definition())
              : new Expr.Window(
                  Nodes.name(node.identifier()), List.of(), List.of(), false, List.of());
    }
    return new Expr.Call(
        Nodes.name(node.schema_qualified_name_nontype()),
        arguments,
        names,
        node.set_qualifier() != null && node.set_qualifier().DISTINCT() != null,
        order(node.orderby_clause(0)),
        node.WITHIN() != null,
        within(node.filter_clause()),
        window);
  }

  /** Its keywords become a last argument, so that calls which differ only in them stay apart. */
  private Expr specialCall(ParserRuleContext node) {
    if (node.getChild(0) instanceof Cast_specificationContext cast) {
      return of(cast);
    }
    Parts parts = parts(node);
    String name = parts.words.removeFirst();
    if (name.equals("row")) {
      return new Expr.Operator(name, parts.operands);
    }
    if (!parts.words.isEmpty()) {
      parts.operands.add(new Expr.Constant(String.join(" ", parts.words)));
    }
    List<Expr> order = order(node.getRuleContext(Orderby_clauseContext.class, 0));
    return new Expr.Call(name, parts.operands, List.of(), false, order, false, List.of(), null);
  }

  /** Syntax that has no case of its own loses none of its operands this way. */
  private Parts parts(ParserRuleContext node) {
    var parts = new Parts(new ArrayList<>(), new ArrayList<>());
    for (ParseTree child : Nodes.below(node, ExprTrees::isPart)) {
      if (child instanceof TerminalNode) {
        if (!PUNCTUATION.contains(child.getText())) {
          parts.words.add(child.getText());
        }
      } else if (!(child instanceof Orderby_clauseContext)) {
        parts.operands.add(of((ParserRuleContext) child));
      }
    }
    return parts;
  }

  private static boolean isPart(ParseTree node) {
    return node instanceof TerminalNode
        || node instanceof VexContext
        || node instanceof Vex_bContext
        || node instanceof SconstContext
        || node instanceof Select_stmt_no_parensContext
        || node instanceof Orderby_clauseContext;
  }
}
