package reprise.store.backend.request;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.pgtypes.SqlError;
import reprise.store.kv.CommitResult;
import reprise.store.kv.SnapshotTooOld;
import reprise.store.kv.StoreFull;

/** How the ends of requests become outcomes, in production and in a replay alike. */
public final class Outcomes {
  private static final Logger LOG = LoggerFactory.getLogger(Outcomes.class);

  private static final String READ_ONLY = "25006";

  /** These come from the gateway or the session's settings, and not from the data. */
  private static final Set<String> NO_RESULTS = Set.of(SqlError.OUT_OF_MEMORY, READ_ONLY);

  private Outcomes() {}

  public static SqlError aborted() {
    return new SqlError(
        "25P02", "current transaction is aborted, commands ignored until end of transaction block");
  }

  public static SqlError readOnly(String what) {
    return new SqlError(READ_ONLY, "cannot execute " + what + " in a read-only transaction");
  }

  public static SqlError lostConflict() {
    return new SqlError(
        SqlError.SERIALIZATION_FAILURE, "could not serialize access due to concurrent update");
  }

  /** A request that returns nothing. */
  public static Outcome done(long micros) {
    return new Outcome("", 0, 0, Context.NO_BYTES, micros);
  }

  public static Outcome of(CommitResult result, long micros) {
    return result.committed() ? done(micros) : of(lostConflict(), micros);
  }

  public static Outcome of(SqlError error, long micros) {
    return OutcomeBuilder.failed(error.sqlState, error.message(), micros);
  }

  /** The error as a statement's result, or null if its cause lies outside the data. */
  public static @Nullable SqlError asResult(Throwable error) {
    return switch (Failure.unwrap(error)) {
      case SqlError failure -> NO_RESULTS.contains(failure.sqlState) ? null : failure;
      case Failure _, OutOfMemoryError _ -> null;
      case Throwable bug -> {
        // Its message may quote a value.
        LOG.error(
            "a statement failed with {} at {}", bug.getClass().getName(), bug.getStackTrace());
        yield new SqlError("XX000", "internal error: " + bug);
      }
    };
  }

  /** What ends a replay's attempt, for an error that is no result. */
  public static Failure asFailure(SqlError error) {
    boolean noRoom = error.sqlState.equals(SqlError.OUT_OF_MEMORY);
    return Failure.failed(noRoom ? Failure.Code.OUT_OF_MEMORY : Failure.Code.NONE, error.message());
  }

  /** What a client is told of an error that is no result. */
  public static SqlError storeFailure(Throwable error) {
    if (Failure.unwrap(error) instanceof SqlError own) {
      return own;
    } else if (Failure.unwrap(error) instanceof OutOfMemoryError) {
      return new SqlError(SqlError.OUT_OF_MEMORY, "out of memory");
    } else if (StoreFull.is(error)) {
      return new SqlError(SqlError.OUT_OF_MEMORY, Failure.describe(error));
    } else if (SnapshotTooOld.is(error)) {
      return new SqlError("72000", Failure.describe(error));
    }
    return Failure.is(Failure.Kind.BAD_INPUT, error)
        ? new SqlError(SqlError.LIMIT_EXCEEDED, Failure.describe(error))
        : new SqlError("58000", "the store did not answer: " + Failure.describe(error));
  }
}
