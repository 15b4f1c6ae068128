package reprise.postgres.replay.compare;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import reprise.model.Done;
import reprise.model.Sensitive;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ReplayConnection;
import reprise.postgres.replay.execute.RoundTrip;
import reprise.postgres.replay.execute.Sender;
import reprise.postgres.sql.text.Tokens;
import reprise.run.Slice;
import reprise.runtime.Futures;
import reprise.sqltext.Token;

/**
 * Checks the statements that one session prepared without running them. That is no request, so a
 * difference becomes a remark on the run, unless the session runs the statement later. An attempt
 * may end before its sessions do, so the remark is made at once, and withdrawn if need be.
 */
public final class Preparations {
  private static final int MOST = 1024;
  private static final int SHOWN_CHARS = 100;
  private static final String LOCK_TIMED_OUT = "55P03";

  /** The table or schema may have been one that only its transaction could see or use. */
  private static final Set<String> NOT_FOUND = Set.of("42P01", "3F000", "42501");

  private final ReplayAttempt attempt;

  /** As remarks, by the statement's text. */
  private final Map<String, String> differences = new LinkedHashMap<>(0);

  public Preparations(ReplayAttempt attempt) {
    this.attempt = attempt;
  }

  public CompletableFuture<Done> check(
      ReplayConnection link, RoundTrip.Owner owner, Directions directions) {
    Step.Work work = owner.work();
    Statement statement = work.call().statement();
    var parsed = new ReplayConnection.Parsed(statement);
    link.firstTypes.remove(parsed);
    boolean lacksTypes =
        directions.described.keptParameters.isEmpty()
            && directions.described.parameters.isEmpty()
            && statement.text().contains("$1")
            && link.firstTypes.size() < MOST;
    if (attempt.ticket.unchanged() && !lacksTypes) {
      return Futures.done();
    }
    var answer = new Answer(directions);
    link.owner = owner;
    return new Sender(attempt, link, directions)
        .prepare(work.call(), answer)
        .answered
        .thenRun(
            () -> {
              if (lacksTypes && answer.errorFields().isEmpty()) {
                link.firstTypes.put(parsed, answer.description.parameters);
              }
            })
        .thenCompose(
            _ ->
                contrast(statement, directions, answer)
                    .filter(_ -> !attempt.ticket.unchanged() && differences.size() < MOST)
                    .map(how -> note(owner.position(), statement.text(), how))
                    .orElseGet(Futures::done));
  }

  /** Takes the answer to a PREPARE from before the start that has failed. */
  public CompletableFuture<Done> failed(long position, String prepare, Answer answer) {
    return failure(prepare, answer)
        .filter(_ -> !attempt.ticket.unchanged() && differences.size() < MOST)
        .map(how -> note(position, prepare, how))
        .orElseGet(Futures::done);
  }

  private CompletableFuture<Done> note(long position, String statement, String how) {
    String remark =
        "a client prepared `%s` and did not run it, and %s".formatted(marked(statement), how);
    differences.put(statement, remark);
    Slice slice = attempt.ticket.slice();
    return slice == null || position <= slice.until()
        ? attempt.remarkProvisionally(remark)
        : Futures.done();
  }

  /** Takes a statement that is run, and so judged as a request. */
  public CompletableFuture<Done> ran(Statement statement) {
    String remark = differences.isEmpty() ? null : differences.remove(statement.text());
    return remark == null ? Futures.done() : attempt.withdraw(remark);
  }

  /** Call it as the session ends. */
  public CompletableFuture<Done> report() {
    CompletableFuture<Done> saved = Futures.done();
    for (String remark : differences.values()) {
      saved = saved.thenCompose(_ -> attempt.remark(remark));
    }
    return saved;
  }

  /** The start of a statement on one line, without comments, and with its literals marked. */
  private static String marked(String statement) {
    var out = new StringBuilder();
    int end = 0;
    for (Token token : Tokens.of(statement).list()) {
      int room = SHOWN_CHARS - out.length();
      if (room <= 0) {
        return out + "...";
      }
      String text = token.text().substring(0, Math.min(token.text().length(), room));
      boolean isSyntax =
          token.isName()
              || token.kind() == Token.Kind.SYMBOL
              || token.kind() == Token.Kind.PARAMETER;
      out.append(end > 0 && end < token.start() ? " " : "");
      out.append(isSyntax ? text : Sensitive.of(text));
      end = token.end();
    }
    return out.toString();
  }

  private Optional<String> contrast(Statement statement, Directions directions, Answer answer) {
    return answer.errorFields().isEmpty()
        ? answer.description.contrast(statement, directions, attempt.ticket, statement.text())
        : failure(statement.text(), answer);
  }

  private Optional<String> failure(String statement, Answer answer) {
    Map<Character, String> error = answer.errorFields();
    String state = error.getOrDefault('C', "");
    boolean excused =
        state.equals(LOCK_TIMED_OUT) || (NOT_FOUND.contains(state) && !mayHaveLost(statement));
    return excused
        ? Optional.empty()
        : Optional.of(
            "that now fails with %s: %s"
                .formatted(state, Sensitive.of(error.getOrDefault('M', ""))));
  }

  private boolean mayHaveLost(String statement) {
    return attempt.ticket.untested().changeBehind(statement).isPresent();
  }
}
