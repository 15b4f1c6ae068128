package reprise.postgres.server;

import java.util.List;
import reprise.model.Hashes;
import reprise.pgwire.Backend;

/** What a capture keeps of the names of a result's columns. Its statements have the types. */
public final class ResultColumns {
  /** For a statement that has no result, or whose result nobody described. */
  public static final int UNKNOWN = 0;

  private ResultColumns() {}

  public static int hashOfNames(List<Backend.Column> columns) {
    long hash = UNKNOWN;
    for (Backend.Column column : columns) {
      hash = Hashes.of(hash, Hashes.of(column.name()));
    }
    return (int) hash;
  }
}
