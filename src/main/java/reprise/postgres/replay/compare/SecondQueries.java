package reprise.postgres.replay.compare;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.model.Call;
import reprise.model.Outcome;
import reprise.model.Statement;
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.execute.BoundQuery;
import reprise.postgres.replay.execute.Sender;
import reprise.postgres.sql.text.Limit;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Sums;
import reprise.postgres.sql.text.Tokens;

/**
 * What {@link Judge} may ask the test server about a result that differs. It must see the rows that
 * the first query saw. So either its step keeps later commits waiting, or it is bound in time.
 */
public record SecondQueries(Sender sender, Call first, Answer answer) {
  /**
   * Runs a step that {@link Directions.Flag#BINDS_SECOND_QUERIES}.
   *
   * @param onSnapshot runs once all are bound
   */
  public CompletableFuture<Outcome> bindAndRun(BoundQuery.Runner runner, Runnable onSnapshot) {
    return BoundQuery.bind("reprise_first", sender.directions(), runner)
        .thenCompose(
            portal -> {
              if (portal.outcome().failed()) {
                return runner.run(answer);
              }
              portal.give(answer);
              return bindAll()
                  .thenRun(onSnapshot)
                  .thenCompose(_ -> runner.run(answer))
                  .whenComplete((_, _) -> closeAll());
            });
  }

  Optional<Statement> ofTies() {
    return sender.directions().order.rows.length == 0
        ? Optional.empty()
        : OrderBy.tieQuery(sql(), answer.description.columns)
            .map(query -> first.statement().withText(query, List.of()));
  }

  Optional<Statement> ofCandidates() {
    return sender.directions().order.chosenRows.length == 0
        ? Optional.empty()
        : Limit.candidateQuery(sql(), sender.directions().rowLimit, Candidates.MOST)
            .map(query -> first.statement().withText(query, first.statement().resultFormats()));
  }

  Optional<Statement> ofSums() {
    List<Integer> columns = sender.directions().confined.summedColumns;
    return columns.isEmpty()
        ? Optional.empty()
        : Optional.of(
            first
                .statement()
                .withText(
                    Sums.boundsQuery(sql(), columns),
                    new SumBounds(first.statement(), sender.directions()).formats()));
  }

  CompletableFuture<Long> ask(Statement query, Pipe.Listener rows) {
    var heard = new Answer(rows);
    int index = answer.secondQueries.indexOf(query);
    heard.portal = index < 0 ? "" : portal(index);
    sender.directions().rowLimit = 0;
    if (sender.link().isIdle()) {
      sender.run(call(query), heard);
    } else {
      sender.runAndUndo(call(query), heard);
    }
    return sender.link().finish(Pipe.UNHEARD).answered;
  }

  private CompletableFuture<Long> bindAll() {
    var bound = new ArrayList<Statement>();
    for (Statement query :
        Stream.of(ofTies(), ofCandidates(), ofSums()).flatMap(Optional::stream).toList()) {
      var unheard = new Answer(Pipe.UNHEARD);
      unheard.portal = portal(bound.size());
      unheard.onlyBinds = true;
      sender.runUnlessItFails(call(query), unheard);
      bound.add(query);
    }
    answer.secondQueries = bound;
    return sender.link().finishOwn(Pipe.UNHEARD, false).answered;
  }

  private void closeAll() {
    sender.link().closePortal(answer.portal);
    for (int i = 0; i < answer.secondQueries.size(); i++) {
      sender.link().closePortal(portal(i));
    }
  }

  private static String portal(int index) {
    return "reprise_second_" + index;
  }

  private Call call(Statement query) {
    return new Call(query, first.arguments(), first.context());
  }

  private Tokens sql() {
    return Tokens.of(first.statement().text());
  }
}
