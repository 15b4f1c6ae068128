package reprise.postgres.replay.compare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Request;
import reprise.model.Statement;
import reprise.plan.format.Step;
import reprise.postgres.analysis.effects.Difference;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.directions.Directions;
import reprise.postgres.replay.change.Deviation;
import reprise.postgres.replay.change.Errors;
import reprise.postgres.replay.change.Untested;
import reprise.postgres.replay.execute.ReplayAttempt;
import reprise.postgres.replay.execute.ReplayConnection;
import reprise.postgres.replay.execute.ReplayShape;
import reprise.postgres.replay.execute.Sender;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.Warnings;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Tokens;

/**
 * Compares one step's answer with production's. Whatever differs is a mismatch, unless the cause of
 * one of the step's doubts can bring about that very {@link Difference}.
 */
public final class Judge {
  private static final Pattern TOLD_BY_NOTICE =
      Pattern.compile("(?i)\\bif\\s+(not\\s+)?exists\\s+[^(\\s]|(?<!delete |update )\\bcascade\\b");

  /** Stands for notices or writes that differ. It is a warning's code, which no real error has. */
  static final String OTHER_EFFECT = "01000";

  private final ReplayAttempt attempt;
  private final ReplayConnection link;
  private final long position;
  private final Step.Work work;
  private final Directions directions;
  private final Answer answer;
  private final String text;
  private final Set<Difference> found = EnumSet.noneOf(Difference.class);

  /** Whether the server's other messages differ, as one of the step's doubts can make them. */
  private boolean noticesInDoubt;

  /** {@code text} is as {@link ReplayShape#meaning} gives it. */
  public Judge(
      ReplayAttempt attempt,
      ReplayConnection link,
      long position,
      Step.Work work,
      Directions directions,
      Answer answer,
      String text) {
    this.attempt = attempt;
    this.link = link;
    this.position = position;
    this.work = work;
    this.directions = directions;
    this.answer = answer;
    this.text = text;
  }

  /** Whether it may have to send a query of its own before the session's next step. */
  public static boolean mayAskAgain(Directions directions) {
    return directions.is(Directions.Flag.REPEATABLE)
        && directions.described.versionColumns.isEmpty();
  }

  /** Gives an outcome that differs from production's if anything in the answer does. */
  public CompletableFuture<Outcome> compare(Outcome outcome, Notices notices) {
    Optional<String> remark =
        attempt.ticket.unchanged()
                || outcome.failed()
                || outcome.isUndecided()
                || directions.action == Directions.Action.TRY
            ? Optional.empty()
            : notices
                .contrastOthers(directions, attempt.ticket.overrides().hasNotices())
                .or(this::lacksNotices)
                .or(() -> minorNotice(notices));
    noticesInDoubt = remark.isPresent() && directions.excuses.contains(Difference.MESSAGE_WORDS);
    return remark.isEmpty() || noticesInDoubt
        ? compareAnswer(outcome, notices)
        : compareAnswer(outcome, notices)
            .thenCompose(
                compared ->
                    attempt
                        .remark("request " + position + ": " + remark.get())
                        .thenApply(_ -> compared));
  }

  private Optional<String> minorNotice(Notices notices) {
    boolean here = notices.hasMinor();
    return (here || Warnings.hasMinor(directions.warnings)) && attempt.ticket.isChangedCodeIn(text)
        ? Optional.of(
            here
                ? "it uses changed code, and got a notice of a kind that no capture keeps"
                : "it uses changed code, and got none of the server's notices that it got in"
                    + " production")
        : Optional.empty();
  }

  /** Only a notice tells whether such a command has done anything, or what else it dropped. */
  private Optional<String> lacksNotices() {
    return attempt.ticket.overrides().hasNotices()
        ? Optional.empty()
        : Optional.of(text)
            .filter(it -> TOLD_BY_NOTICE.matcher(it).find())
            .flatMap(attempt.ticket.untested()::changeBehind)
            .map(
                "the capture is too old to show what this schema change did, and %s has changed"
                    ::formatted);
  }

  private CompletableFuture<Outcome> compareAnswer(Outcome outcome, Notices notices) {
    Outcome expected = work.expected();
    if (outcome.isUndecided()) {
      return completedFuture(outcome);
    }
    if (!outcome.sqlState().equals(expected.sqlState())) {
      if (expected.failed()) {
        found.add(
            attempt.ticket.changedRules().preclude(expected)
                ? Difference.SCHEMA_ERROR
                : Errors.ofProduction(expected));
      }
      if (outcome.failed()) {
        found.add(
            isFromChange(outcome)
                ? Difference.CHANGED_CODE_ERROR
                : Errors.ofReplay(outcome, answer.errorFields()));
      }
      return completedFuture(judgeBadRow(outcome));
    }
    if (outcome.failed()) {
      return completedFuture(compareErrors(expected, outcome, notices));
    }
    Optional<Outcome> otherColumns =
        answer
            .description
            .contrast(work.call().statement(), directions, attempt.ticket, text)
            .map(how -> StatementDescription.differs(how, outcome));
    otherColumns.ifPresent(_ -> found.add(Difference.COLUMNS));
    if (!outcome.sameResultAs(expected)) {
      found.add(
          outcome.rowCount() == expected.rowCount() ? Difference.VALUES : Difference.ROW_COUNT);
      if (!directions.confined.doubtedColumns.isEmpty()
          && (found.contains(Difference.ROW_COUNT)
              || answer.lacksSteadyValues()
              || answer.digest.differsFrom(
                  directions.confined.columnSums, directions.confined.doubtedColumns))) {
        found.add(Difference.STEADY_VALUES);
      }
      if (!found.equals(Set.of(Difference.VALUES))) {
        return completedFuture(outcome);
      }
      return work.check() == Request.Check.ROW_COUNT ? judgeChoice(outcome) : judgeSums(outcome);
    }
    Outcome noted = otherColumns.orElseGet(() -> compareNotices(outcome, notices));
    return found.isEmpty() && !answer.hasOrderOf(directions)
        ? judgeOrder(outcome)
        : completedFuture(noted);
  }

  /** Marks the step's last outcome as undecided if its doubts explain how that differs. */
  public CompletableFuture<Outcome> excuse(Outcome outcome) {
    if (directions.action == Directions.Action.FAIL) {
      return completedFuture(judgeInterrupted(outcome));
    }
    boolean differs = !outcome.sameResultAs(work.expected());
    Outcome judged = differs && areCausedBy(excuses()) ? outcome.undecided() : outcome;
    if (differs
        && !judged.isUndecided()
        && ServerObjects.isMissing(
            answer.errorFields(), attempt.ticket.databaseName().production())) {
      return completedFuture(
          ServerObjects.excuse(position, outcome, answer.errorFields(), lostNothing()));
    }
    if (differs
        && !judged.isUndecided()
        && attempt.lacksTypes(work.call().statement(), directions)
        && AgedTypes.mayExplain(work.expected(), outcome, answer)) {
      boolean isTry = directions.action == Directions.Action.TRY;
      return completedFuture(AgedTypes.excuse(position, outcome, isTry || lostNothing()));
    }
    // A difference in columns that are in doubt anyway says nothing of a race.
    if (directions.race == Directions.Race.NONE
        || (!directions.confined.doubtedColumns.isEmpty() && excuses().containsAll(found))) {
      return completedFuture(unlessUntested(judged));
    }
    found.remove(Difference.STEADY_VALUES);
    return attempt
        .judgeRace(directions.race, directions, work.expected(), outcome)
        .thenApply(
            raced ->
                raced.isUndecided() && areCausedBy(Doubt.RACED_WRITE.causes())
                    ? raced
                    : unlessUntested(judged));
  }

  /** Whether a failure leaves its transaction and the database as they were in production. */
  private boolean lostNothing() {
    return work.expected().failed()
        || directions.action == Directions.Action.LAST_TRY
        || (work.kind() == Request.Kind.READ && link.isIdle());
  }

  private Outcome unlessUntested(Outcome outcome) {
    return outcome.failed()
            || directions.action == Directions.Action.TRY
            || !outcome.sameResultAs(work.expected())
        ? outcome
        : attempt
            .ticket
            .untested()
            .despiteSuccess(text)
            .or(this::despiteUndoing)
            .or(() -> answer.description.otherInference)
            .map(Untested::because)
            .orElse(noticesInDoubt ? outcome.undecided() : outcome);
  }

  /** An earlier try gave production's result, but nothing that the statement wrote has stayed. */
  private Optional<String> despiteUndoing() {
    return answer.undone
        ? attempt
            .ticket
            .untested()
            .reach()
            .from(text)
            .map(
                "it raced and was undone, so no row shows what it does after a change: %s"
                    ::formatted)
        : Optional.empty();
  }

  /** It was at most planned. Production may not have come that far, so a refusal needs a cause. */
  private Outcome judgeInterrupted(Outcome outcome) {
    Optional<String> change = attempt.ticket.untested().changeBehind(text);
    if (outcome.answered().isRefusal()) {
      return change.isPresent() ? outcome.answered() : outcome.undecided();
    }
    return change
        .map(it -> Untested.because("interrupted in production, so not run after a change: " + it))
        .orElseGet(outcome::answered);
  }

  private Set<Difference> excuses() {
    Set<Difference> excuses = EnumSet.noneOf(Difference.class);
    excuses.addAll(directions.excuses);
    if (directions.is(Directions.Flag.MAY_MEET_BAD_ROW) && !usesChangedCode()) {
      excuses.addAll(Doubt.BAD_ROW.causes());
    }
    return excuses;
  }

  /**
   * Other values can lead code to a branch that fails in any way. On a database that is unchanged,
   * nothing else can have.
   */
  private boolean areCausedBy(Set<Difference> causes) {
    return (!found.isEmpty() && causes.containsAll(found))
        || (causes.contains(Difference.DATA_ERROR)
            && attempt.ticket.unchanged()
            && !Errors.isInText(answer.errorFields()));
  }

  private boolean usesChangedCode() {
    return attempt.ticket.isChangedCodeIn(text);
  }

  private boolean isFromChange(Outcome error) {
    return (Errors.isComputed(error) && usesChangedCode())
        || attempt.ticket.changedRules().raised(answer.errorFields(), text);
  }

  /** For two with one SQLSTATE. Captures before format 4 have no digest of an error. */
  private Outcome compareErrors(Outcome expected, Outcome outcome, Notices notices) {
    boolean recorded =
        expected.digest() != NoticeDigest.NONE
            || (!directions.isFromEarlierFormat() && NoticeDigest.isByCode(outcome));
    String key = answer.errorFields().getOrDefault('n', "");
    if (!recorded
        || expected.digest() == outcome.digest()
        || attempt.ticket.changedRules().isFromKey(expected, key)
        || NoticeDigest.lacksOnlyTable(expected, answer.errorFields())
        || !compareRaised(expected.digest(), outcome.digest())) {
      return compareNotices(outcome.withDigest(expected.digest()), notices);
    }
    if (NoticeDigest.isByCode(expected) || NoticeDigest.isByCode(outcome)) {
      return outcome;
    }
    // On an unchanged database, a row broke two constraints that the restore has in another order.
    return attempt.ticket.unchanged() || NoticeDigest.lacksOnlyNumber(expected, key)
        ? outcome.undecided()
        : outcome;
  }

  /** Returns whether they differ. */
  private boolean compareRaised(long expected, long actual) {
    if (expected != actual) {
      found.add(
          NoticeDigest.haveSameWords(expected, actual)
              ? Difference.MESSAGE_NUMBERS
              : Difference.MESSAGE_WORDS);
    }
    return expected != actual;
  }

  private Outcome compareNotices(Outcome outcome, Notices notices) {
    // The order of rows decides which warnings come ahead of an error.
    Optional<String> how =
        outcome.failed() ? Optional.empty() : notices.contrastWarnings(directions);
    how.ifPresent(_ -> found.add(Difference.MESSAGE_WORDS));
    if (!directions.isFromEarlierFormat() && compareRaised(directions.notices, notices.digest())) {
      how = Optional.of(notices.contrast(directions.notices));
    }
    return how.map(
            it ->
                OutcomeBuilder.failed(
                    OTHER_EFFECT, "the result matches, but " + it, outcome.micros()))
        .orElse(outcome);
  }

  private Outcome judgeBadRow(Outcome outcome) {
    if (!directions.is(Directions.Flag.MAY_MEET_BAD_ROW)
        || !RowErrors.mayExplain(work, outcome, answer)
        || usesChangedCode()) {
      return outcome;
    }
    // No other doubt may excuse it, or the failure of its transaction would be the first mismatch.
    found.clear();
    return RowErrors.excuse(position, work, directions, outcome, attempt.ticket.changedCode());
  }

  /** For production's rows in another order. */
  private CompletableFuture<Outcome> judgeOrder(Outcome outcome) {
    Tokens sql = Tokens.of(work.call().statement().text());
    Optional<Statement> query = second().ofTies();
    if (query.isEmpty() || !mayAskAgain(directions)) {
      return completedFuture(outcome.undecided());
    }
    var ties = new Ties(directions.order.rows, answer.digest.rowOrder(), outcome);
    return second()
        .ask(query.get(), ties)
        .thenApply(
            _ -> {
              Outcome verdict = ties.verdict();
              if (verdict.sameResultAs(outcome)) {
                return hasProductionsSortKeys(sql) ? outcome : outcome.undecided();
              }
              found.add(Difference.VALUES);
              return verdict;
            });
  }

  /** If not, rows may tie on the test server only. A function can change in many unseen ways. */
  private boolean hasProductionsSortKeys(Tokens sql) {
    return attempt.ticket.unchanged()
        || !(usesChangedCode()
            || OrderBy.sortsOnCalls(sql, attempt.ticket.untested().computedColumns())
            || attempt.ticket.changes().stream().anyMatch(Deviation::altersSortKeys));
  }

  /** For as many other rows under a LIMIT that may leave a choice. */
  private CompletableFuture<Outcome> judgeChoice(Outcome outcome) {
    Statement statement = work.call().statement();
    Optional<Statement> query = second().ofCandidates();
    ReplayShape shape = attempt.shapeOf(statement);
    if (query.isEmpty()
        || shape.overflows >= Candidates.MOST_OVERFLOWS
        || !mayAskAgain(directions)) {
      return completedFuture(outcome.undecided());
    }
    var candidates = new Candidates(directions.order.chosenRows, outcome.rowCount());
    return second()
        .ask(query.get(), candidates)
        .thenApply(
            _ -> {
              shape.overflows += candidates.overflowed() ? 1 : 0;
              return candidates.lackOneOfProductions() ? outcome : outcome.undecided();
            });
  }

  /** For as many rows with other values, which rounding may explain. */
  private CompletableFuture<Outcome> judgeSums(Outcome outcome) {
    Optional<Statement> query = second().ofSums();
    if (query.isEmpty()) {
      return completedFuture(outcome);
    }
    var bounds = new SumBounds(work.call().statement(), directions);
    return second()
        .ask(query.get(), bounds)
        .thenApply(
            _ -> {
              if (bounds.lackOneOfProductions()) {
                found.add(Difference.STEADY_VALUES);
              }
              return outcome;
            });
  }

  private SecondQueries second() {
    return new SecondQueries(new Sender(attempt, link, directions), work.call(), answer);
  }
}
