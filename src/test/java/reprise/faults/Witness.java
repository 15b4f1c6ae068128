package reprise.faults;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import reprise.capture.Captures;
import reprise.capture.Gap;
import reprise.capture.Manifest;
import reprise.faults.check.Fact;
import reprise.faults.check.Lists;
import reprise.model.Call;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Plan;
import reprise.plan.read.Plans;
import reprise.postgres.directions.Directions;
import reprise.report.Reports;
import reprise.run.RunResult;
import reprise.run.Runs;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Futures;
import reprise.runtime.Node;
import reprise.vault.Vault;
import reprise.vault.Vaults;

/**
 * Reads what a cluster holds, simulated or real, and records it. A call that fails records nothing.
 */
public final class Witness {
  private final Env env;
  private final Cluster cluster;
  private final Vault vault;
  private final Captures captures;
  private final SqlConnection.Dialer dialer;
  private final Observer observer;
  private int failedQueries;

  public Witness(Env env, Cluster cluster, Observer observer) {
    this(env, cluster, WireConnection.dialer(env, cluster.password()), observer);
  }

  public Witness(Env env, Cluster cluster, SqlConnection.Dialer dialer, Observer observer) {
    this.dialer = dialer;
    this.env = env;
    this.cluster = cluster;
    this.observer = observer;
    vault = Vaults.connect(env, cluster);
    captures = new Captures(env, vault);
  }

  /**
   * Runs a query on one side. An error fails it as unreachable, and the next tries another gateway.
   */
  public CompletableFuture<List<String>> query(Node.Side side, String sql) {
    List<Node> gateways = cluster.nodes(Node.Role.GATEWAY, side);
    return dialer
        .dial(gateways.get(failedQueries % gateways.size()))
        .thenCompose(client -> client.query(sql).whenComplete((_, _) -> client.close()))
        .handle(
            (reply, error) -> {
              if (reply == null || !reply.sqlState().isEmpty()) {
                failedQueries++;
                throw Failure.unreachable(sql + " failed: " + (error == null ? reply : error));
              }
              return reply.rows();
            });
  }

  public CompletableFuture<?> productionRows() {
    return query(Node.Side.PRODUCTION, ListClient.ALL_ROWS)
        .thenAccept(rows -> observer.record(new Fact.ProductionRows(rows)));
  }

  public static Fact.CaptureSeen seen(Manifest capture, String contents) {
    return new Fact.CaptureSeen(
        capture.name(),
        capture.state() == Manifest.State.COMPLETE,
        capture.requests(),
        capture.gaps().stream().map(Gap::cause).toList(),
        contents);
  }

  /** Reads a stopped capture in full. Ask for its requests to be recorded exactly once. */
  public CompletableFuture<Manifest> capture(String name, boolean recordRequests) {
    var facts = new ArrayList<Fact>();
    var digest = new CRC32C();
    return captures
        .get(name)
        .thenCompose(
            capture -> {
              if (capture.state() != Manifest.State.COMPLETE) {
                observer.record(seen(capture, ""));
                return completedFuture(capture);
              }
              return readAll(capture, facts, digest)
                  .thenApply(
                      _ -> {
                        observer.record(seen(capture, Long.toHexString(digest.getValue())));
                        if (recordRequests) {
                          facts.forEach(observer::record);
                        }
                        return capture;
                      });
            });
  }

  /** Records a plan that was just built. Ask for the edges of one plan of each capture. */
  public CompletableFuture<?> plan(String capture, Plan plan, int workers, boolean recordEdges) {
    var edges = new ArrayList<Fact>();
    var digest = new CRC32C();
    Plans.EdgeConsumer note =
        (from, to) -> {
          digest.update(ByteBuffer.allocate(16).putLong(from).putLong(to).flip());
          if (recordEdges) {
            edges.add(new Fact.Edge(capture, from, to));
          }
        };
    return new Plans(env, vault)
        .edges(plan, note)
        .thenRun(
            () -> {
              String all = Long.toHexString(digest.getValue());
              observer.record(
                  new Fact.Planned(capture, plan.chunks(), workers, plan.digest(), all));
              edges.forEach(observer::record);
            });
  }

  /** Records a run that has ended, before anything else changes the test database. */
  public CompletableFuture<?> run(String run, long began, long ended) {
    var runs = new Runs(env, vault);
    var facts = new ArrayList<Fact>();
    CompletableFuture<Done> mismatches =
        new Reports(env, cluster, vault)
            .mismatches(
                run,
                true,
                it -> it,
                it ->
                    facts.add(
                        new Fact.Reported(
                            run, it.request(), it.path(), it.fromBase(), it.cause())));
    var info = runs.info(run);
    var saved = runs.result(run);
    var rows = query(Node.Side.TEST, ListClient.ALL_ROWS);
    return CompletableFuture.allOf(mismatches, info, saved, rows)
        .thenRun(
            () -> {
              RunResult result = saved.join().orElseThrow();
              Slice slice = info.join().slice();
              observer.record(
                  new Fact.Ran(
                      run,
                      info.join().capture(),
                      info.join().fault(),
                      slice == null
                          ? Fact.Stretch.ALL
                          : new Fact.Stretch(slice.from(), slice.until()),
                      began,
                      ended,
                      result.verdict().name().toLowerCase(Locale.ROOT),
                      result.counts().requests(),
                      result.counts().mismatches(),
                      result.finalState() == RunResult.FinalState.EQUAL,
                      rows.join()));
              facts.forEach(observer::record);
            });
  }

  static Fact.Answer answer(Outcome outcome) {
    return new Fact.Answer(outcome.sqlState(), outcome.rowCount(), outcome.digest());
  }

  private CompletableFuture<Done> readAll(Manifest capture, List<Fact> facts, CRC32C digest) {
    Captures.Reader note =
        (firstId, batch) -> {
          for (int i = 0; i < batch.size(); i++) {
            facts.add(captured(capture.name(), firstId + i, batch.get(i)));
            digest.update(facts.getLast().toString().getBytes(ISO_8859_1));
          }
          return Futures.done();
        };
    List<Integer> parts = IntStream.range(0, capture.opening().baseParts()).boxed().toList();
    return captures
        .read(capture, note)
        .thenCompose(
            _ ->
                Futures.forEach(
                    parts, 1, part -> captures.readBase(capture, part).thenAccept(digest::update)));
  }

  private Fact.Captured captured(String capture, long id, Request request) {
    String sql = sql(request);
    boolean listsRows = !request.outcome().failed() && !Lists.tags(sql).isEmpty();
    return new Fact.Captured(
        capture,
        id,
        request.session(),
        request.kind().name().toLowerCase(Locale.ROOT),
        request.opens(),
        request.closes(),
        marks(request),
        sql,
        answer(request.outcome()),
        listsRows ? rows(ByteBuffer.wrap(request.outcome().sample())) : List.of());
  }

  private Set<Fact.Mark> marks(Request request) {
    Set<Fact.Mark> marks = EnumSet.noneOf(Fact.Mark.class);
    if (request.check() == Request.Check.INTERRUPTED) {
      marks.add(Fact.Mark.INTERRUPTED);
    } else if (request.check() == Request.Check.UNDECIDABLE) {
      marks.add(Fact.Mark.UNDECIDABLE);
    }
    if (request.snapshotNode()) {
      marks.add(Fact.Mark.SNAPSHOT_NODE);
    }
    if (cluster.usesPostgres()) {
      Directions directions = Directions.decode(request.call().context());
      if (directions.is(Directions.Flag.TAKE_SNAPSHOT)) {
        marks.add(Fact.Mark.TAKES_SNAPSHOT);
      }
      if (directions.action == Directions.Action.TRY
          || (directions.is(Directions.Flag.PLACES_A_READ)
              && directions.is(Directions.Flag.PROVISIONAL))) {
        marks.add(Fact.Mark.EARLY_TRY);
      }
      if (directions.is(Directions.Flag.PLACES_A_READ)) {
        marks.add(Fact.Mark.READS);
      }
      if (directions.is(Directions.Flag.AMID_UNORDERED)) {
        marks.add(Fact.Mark.AMID_UNORDERED);
      }
    }
    return marks;
  }

  private static String sql(Request request) {
    Call call = request.call();
    if (request.kind() == Request.Kind.COMMIT) {
      // Only one that stands alone carries rows. Another's context is a hash, which can look like a
      // tag.
      return request.opens()
          ? String.join("", Lists.tags(new String(call.context(), ISO_8859_1)))
          : "";
    }
    String sql = call.statement().text();
    for (int i = call.arguments().size(); i > 0; i--) {
      byte[] argument = call.arguments().get(i - 1);
      sql = sql.replace("$" + i, argument == null ? "NULL" : new String(argument, ISO_8859_1));
    }
    return sql.replace("'", "");
  }

  /** Decodes the bodies of DataRow messages, none of which holds a NULL. */
  private static List<String> rows(ByteBuffer sample) {
    var rows = new ArrayList<String>();
    while (sample.hasRemaining()) {
      var row = new StringJoiner("|");
      for (int columns = sample.getShort(); columns > 0; columns--) {
        var value = new byte[sample.getInt()];
        sample.get(value);
        row.add(new String(value, ISO_8859_1));
      }
      rows.add(row.toString());
    }
    return rows;
  }
}
