package reprise.store.sql;

import java.util.concurrent.CompletableFuture;
import reprise.model.Done;

/**
 * A COPY FROM STDIN under way, in text or CSV. Wait for each call before making the next. How the
 * data is cut into pieces changes neither the outcome nor what is asked of {@link Inputs}.
 */
public interface CopyLoader {
  int columnCount();

  CompletableFuture<Done> write(byte[] data, int offset, int length);

  CompletableFuture<StatementResult> finish();
}
