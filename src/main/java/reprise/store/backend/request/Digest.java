package reprise.store.backend.request;

import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.store.sql.RowSink;
import reprise.store.sql.StatementResult;

/** Turns a statement's rows into its outcome. */
public class Digest implements RowSink {
  private final OutcomeBuilder builder = new OutcomeBuilder();
  private long witnessed;

  @Override
  public void row(byte[] body, int offset, int length) {
    builder.row(body, offset, length);
  }

  @Override
  public void sortKey(long hash) {
    builder.sortKey(hash);
  }

  @Override
  public void witness(long hash) {
    witnessed += hash;
  }

  public int witness() {
    return Witness.of(witnessed);
  }

  public Outcome outcome(StatementResult result, long micros, Outcome expected) {
    return builder.succeeded(result.rowCount(), micros, expected);
  }

  public Outcome outcome(StatementResult result, long micros) {
    return builder.succeeded(result.rowCount(), micros);
  }
}
