package reprise.workload;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the sessions of a {@link LiveLoad} send. */
public interface Traffic {
  /** Creates and fills some tables. Loaders run side by side. */
  interface Loader {
    void load(Connection connection) throws SQLException;
  }

  /** What the load does for one session. Times are those of {@link System#nanoTime}. */
  interface Driver {
    Connection connect(Map<String, String> properties) throws SQLException, InterruptedException;

    /** Bypasses the gateways, if the load knows how. */
    Connection connectDirectly(Map<String, String> properties)
        throws SQLException, InterruptedException;

    /** Null if the load has no replicas. */
    @Nullable Connection connectToReplica(Map<String, String> properties)
        throws SQLException, InterruptedException;

    /** Counts a request, which may have failed. */
    void answered(long sent);

    /** Counts a serialization failure or a deadlock, and throws any other error. */
    void lostConflict(SQLException error) throws SQLException;

    /** False if the load has failed meanwhile. */
    boolean sleepUntil(long due);
  }

  /** A connected client. */
  interface Session extends AutoCloseable {
    /** The pause before the next transaction. */
    long thinkNanos();

    /** Runs a transaction that was due then, and returns when its last request was due. */
    long transact(long due) throws SQLException, InterruptedException;

    @Override
    void close() throws SQLException;
  }

  List<Loader> loaders();

  int sessions();

  /** Whether any of its work may go to a replica. */
  default boolean usesReplicas() {
    return false;
  }

  Session open(int number, Driver driver) throws SQLException, InterruptedException;
}
