package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.pgtypes.PgType;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.Expr;
import reprise.store.sql.expr.Scope;
import reprise.store.sql.syntax.Node;
import reprise.store.sql.syntax.Parser;
import reprise.store.sql.table.Catalog;
import reprise.store.sql.table.Relation;
import reprise.store.sql.table.Table;

/** Looks up {@code pg_class.relkind}, which pgbench 18 asks for before it loads a table. */
final class RelationKindPlan implements Plan {
  private static final int ONE_BYTE_CHAR = 18;
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("relkind", ONE_BYTE_CHAR, 1, -1));

  private final Expr argument;

  RelationKindPlan(Binder binder) {
    argument = binder.as(PgType.TEXT, new Node.Parameter(1), Scope.of("WHERE", null, ""));
  }

  @Override
  public List<ResultColumn> columns() {
    return COLUMNS;
  }

  @Override
  public CompletableFuture<Result> run(Execution execution) {
    if (argument.value(execution.frame) instanceof byte[] text) {
      String name = Parser.relation(text);
      execution.read(Catalog.definition(name));
      Relation relation = execution.transaction.catalog().require(name, Relation.class);
      execution.buffer.int16(1).int32(1).int8(relation instanceof Table ? 'r' : 'S');
      execution.sink.row(execution.buffer.array(), 0, execution.buffer.size());
      execution.rowCount++;
    }
    return CompletableFuture.completedFuture(execution.result("SELECT"));
  }
}
