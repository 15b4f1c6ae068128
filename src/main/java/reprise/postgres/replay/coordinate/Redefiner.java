package reprise.postgres.replay.coordinate;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import reprise.capture.Captures;
import reprise.capture.block.BlockReader;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.plan.input.RequestLookup;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.connection.ServerUrl;
import reprise.postgres.replay.execute.LockHolders;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ServerReplay;
import reprise.postgres.replay.execute.SliceSession;
import reprise.postgres.state.cut.Crossing;
import reprise.postgres.state.cut.Cuts;
import reprise.postgres.state.cut.Redefinition;
import reprise.run.Slice;
import reprise.runtime.Cluster;
import reprise.runtime.Env;
import reprise.runtime.Node;
import reprise.runtime.RpcServer;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs schema changes on the way to a cut. It uses a replay's own kind of session, so they get
 * their users' rights and settings, production's clock, and the same fences.
 *
 * @param ticket that of the run for which the database has been prepared
 */
record Redefiner(OffLoop loop, Cluster cluster, Cuts cuts, ReplayAttempt.Ticket ticket) {
  /** Returns the statements that it has run. */
  List<String> run(Redefinition change) {
    Env env = loop.env();
    List<Long> steps = change.steps();
    List<Request> requests =
        loop.call(
            () ->
                RequestLookup.of(
                        env, new Captures(env, cuts.capture.start.vault), cuts.capture.manifest)
                    .thenCompose(
                        it -> it.read(steps, BlockReader.Need.EVERYTHING, BlockReader::requests)));
    var crossing = new Crossing(cuts.index.sessionsAt(steps.getFirst()), Map.of(), Map.of(), false);
    ReplayAttempt attempt = onLoop(this::newAttempt);
    try {
      SliceSession session =
          onLoop(
              () ->
                  new SliceSession(
                      attempt,
                      change.session(),
                      new Slice(steps.getFirst(), steps.getLast()),
                      CompletableFuture.completedFuture(crossing)));
      for (int i = 0; i < steps.size(); i++) {
        execute(session, steps.get(i), requests.get(i));
      }
    } finally {
      env.execute(attempt::close);
    }
    return requests.stream()
        .filter(it -> it.kind() != Request.Kind.AUXILIARY && !it.outcome().failed())
        .map(it -> it.call().statement().text())
        .toList();
  }

  private ReplayAttempt newAttempt() {
    ObjectNode unsliced = Json.MAPPER.valueToTree(ticket);
    unsliced.putNull("slice");
    var holders = new LockHolders(cluster, new RpcServer(loop.env()));
    return (ReplayAttempt)
        new ServerReplay(cluster, ServerUrl.of(cluster, Node.Side.TEST), holders, 0)
            .join(unsliced.toString(), loop.env(), false);
  }

  private void execute(SliceSession session, long position, Request request) {
    var work =
        new Step.Work(
            request.kind(),
            request.opens(),
            request.closes(),
            false,
            request.startMicros(),
            request.call(),
            request.outcome(),
            request.check());
    Outcome outcome = loop.call(() -> session.execute(position, work)).answered();
    if (outcome.failed() && !outcome.isMended() && !request.outcome().failed()) {
      throw Failure.failed(
          "the schema change of request %d failed on the way to a cut, with error %s"
              .formatted(position, outcome.sqlState()));
    }
  }

  private <T> T onLoop(Supplier<T> work) {
    return loop.call(() -> CompletableFuture.completedFuture(work.get()));
  }
}
