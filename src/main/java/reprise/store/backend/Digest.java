package reprise.store.backend;

import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.store.sql.Result;
import reprise.store.sql.RowSink;

/** Turns a statement's rows into its outcome. */
class Digest implements RowSink {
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

  int witness() {
    return Witness.of(witnessed);
  }

  Outcome outcome(Result result, long micros, Outcome expected) {
    return builder.succeeded(result.rowCount(), micros, expected);
  }

  Outcome outcome(Result result, long micros) {
    return builder.succeeded(result.rowCount(), micros);
  }
}
