package reprise.postgres.order.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import reprise.host.PostgresServer;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.footprint.StoredTimes;
import reprise.postgres.analysis.generated.SurvivingRows;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.order.doubt.Concessions;
import reprise.postgres.order.doubt.UnseenLockers;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.session.Intake;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.SessionState;
import reprise.postgres.raw.Snapshot;

/** Records with times that real gateways give too rarely for a test. */
class OrderingIT {
  private static final String UPDATE = "UPDATE t SET v = 1 WHERE id = 1";
  private static final long XID = 100;

  @Test
  void aFailureIsExactOnlyIfItIsDatedAfterTheCommitThatItWaitedFor() {
    try (var server = PostgresServer.start("fsync = off");
        var database = new Database(ServerUrl.parse(server.url()))) {
      database.execute("CREATE TABLE public.t (id int PRIMARY KEY, v int)");
      var schema = new Schema(Catalog.read(database));
      assertThat(checkOfFailure(schema, 60)).isEqualTo(Request.Check.EXACT);
      assertThat(checkOfFailure(schema, 40)).isEqualTo(Request.Check.UNDECIDABLE);
    }
  }

  /** The holder of the row commits at 50. */
  private static Request.Check checkOfFailure(Schema schema, long failedAt) {
    Exchange write = statement(1, UPDATE, 10, 15);
    write.outcome = new Outcome("", 1, 0, new byte[0], 0);
    write.xid = XID;
    Exchange commit = statement(1, "COMMIT", 50, 55);
    commit.before = null;
    commit.closing = 50;
    commit.set(Exchange.Flag.COMMITS, true);
    Exchange loser = statement(2, UPDATE, 20, failedAt);
    loser.outcome = OutcomeBuilder.failed(Action.CONFLICT, "", 0);
    loser.set(Exchange.Flag.ROLLS_BACK, true);
    Exchange seen = statement(3, "SELECT 1", 51, 52);
    seen.before = new Snapshot(XID + 1, new long[0], 51);
    seen.set(Exchange.Flag.COMMITS, true);

    var requests = new ArrayList<Request>();
    var ordering =
        new Ordering(
            schema,
            Map.of(),
            new Snapshot(XID, new long[0], 0),
            null,
            new StoredTimes(schema, _ -> Set.of()),
            new Concessions(() -> false),
            batch -> requests.addAll(batch.get()));
    var last = new Snapshot(XID + 1, new long[0], 99);
    ordering.expect(last, List.of(), UnseenLockers.none());
    ordering.endAt(last);
    new Intake(schema, new Snapshot(XID, new long[0], 0))
        .take(
            List.of(hello(1), hello(2), hello(3), write, loser, commit, seen),
            SurvivingRows.none(schema))
        .forEach(it -> ordering.addAll(List.of(it)));
    ordering.finish();
    return requests.stream()
        .filter(request -> request.session() == 2 && request.kind() == Request.Kind.WRITE)
        .findFirst()
        .orElseThrow()
        .check();
  }

  private static Exchange statement(long session, String text, long start, long end) {
    var record = new Exchange(Exchange.Type.STATEMENT, session);
    record.statement = Statement.plain(text);
    record.start = start;
    record.end = end;
    record.before = new Snapshot(XID, new long[0], start);
    record.set(Exchange.Flag.ONE_SNAPSHOT, true);
    return record;
  }

  private static Exchange hello(long session) {
    var record = new Exchange(Exchange.Type.HELLO, session);
    var state = new SessionState("", Map.of(), Map.of(), List.of(), false);
    record.arguments = List.of(SessionState.CODEC.encode(state));
    return record;
  }
}
