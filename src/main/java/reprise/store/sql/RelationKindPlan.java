package reprise.store.sql;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.pgtypes.PgType;
import reprise.store.sql.expr.Binder;
import reprise.store.sql.expr.NameScope;
import reprise.store.sql.expr.TypedExpr;
import reprise.store.sql.syntax.StoreParser;
import reprise.store.sql.syntax.SyntaxNode;
import reprise.store.sql.table.Relation;
import reprise.store.sql.table.StoreCatalog;
import reprise.store.sql.table.StoreTable;

/** Looks up {@code pg_class.relkind}, which pgbench 18 asks for before it loads a table. */
final class RelationKindPlan implements StatementPlan {
  private static final int ONE_BYTE_CHAR = 18;
  private static final List<ResultColumn> COLUMNS =
      List.of(new ResultColumn("relkind", ONE_BYTE_CHAR, 1, -1));

  private final TypedExpr argument;

  RelationKindPlan(Binder binder) {
    argument = binder.as(PgType.TEXT, new SyntaxNode.Parameter(1), NameScope.of("WHERE", null, ""));
  }

  @Override
  public List<ResultColumn> columns() {
    return COLUMNS;
  }

  @Override
  public CompletableFuture<StatementResult> run(Execution execution) {
    if (argument.value(execution.frame) instanceof byte[] text) {
      String name = StoreParser.relation(text);
      execution.read(StoreCatalog.definition(name));
      Relation relation = execution.transaction.catalog().require(name, Relation.class);
      execution.buffer.int16(1).int32(1).int8(relation instanceof StoreTable ? 'r' : 'S');
      execution.sink.row(execution.buffer.array(), 0, execution.buffer.size());
      execution.rowCount++;
    }
    return CompletableFuture.completedFuture(execution.result("SELECT"));
  }
}
