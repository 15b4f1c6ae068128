package reprise.faults;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import reprise.runtime.Node;

/** A client's connection to a gateway. A call completes with null if the connection is lost. */
public interface SqlConnection {
  /** Connects and logs in, or fails. */
  interface Dialer {
    CompletableFuture<SqlConnection> dial(Node gateway);
  }

  /** {@code sqlState} is empty on success. A row's values are joined by a bar. */
  record Reply(String sqlState, List<String> rows) {}

  CompletableFuture<Reply> query(String sql);

  /** Sends the arguments apart from the text, where they are {@code $1}, {@code $2} and so on. */
  CompletableFuture<Reply> prepared(String shape, Object... arguments);

  boolean isClosed();

  void close();
}
