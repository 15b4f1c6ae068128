package reprise.store.backend;

import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.store.sql.Result;
import reprise.store.sql.RowSink;

/** Turns a statement's rows into its outcome. */
class Digest implements RowSink {
  private final OutcomeBuilder builder = new OutcomeBuilder();

  @Override
  public void row(byte[] body, int offset, int length) {
    builder.row(body, offset, length);
  }

  @Override
  public void sortKey(long hash) {
    builder.sortKey(hash);
  }

  Outcome outcome(Result result, long micros) {
    return builder.succeeded(result.rowCount(), micros);
  }
}
