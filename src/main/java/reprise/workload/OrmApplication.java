package reprise.workload;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/** An application on PostgreSQL: what its users ask for, and the jobs that run beside them. */
interface OrmApplication {
  interface Work {
    void run(OrmSession db) throws SQLException;
  }

  /** A user's request, drawn in proportion to its weight. */
  record Route(String name, double weight, Work work, boolean onlyReads) {
    Route(String name, double weight, Work work) {
      this(name, weight, work, false);
    }

    /** It may then go to a replica. */
    Route readOnly() {
      return new Route(name, weight, work, true);
    }
  }

  /** Has a session of its own, and runs once a period on average, at any rate. */
  record Job(String name, Duration period, boolean bypassesGateways, Work work, boolean onlyReads) {
    Job(String name, Duration period, boolean bypassesGateways, Work work) {
      this(name, period, bypassesGateways, work, false);
    }

    Job readOnly() {
      return new Job(name, period, bypassesGateways, work, true);
    }
  }

  List<Route> routes();

  List<Job> jobs();
}
