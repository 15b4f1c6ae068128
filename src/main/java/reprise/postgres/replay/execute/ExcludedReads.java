package reprise.postgres.replay.execute;

import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import reprise.model.Outcome;
import reprise.model.Request;
import reprise.plan.format.Step;
import reprise.postgres.directions.Directions;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Verb;
import reprise.run.Exclusion;

/** Leaves out one session's reads, while it is that of an excluded client. */
final class ExcludedReads {
  static final String APPLICATION = "application_name";

  /** A step with one of these prepares the way for another. */
  private static final Set<Directions.Flag> NEEDED =
      EnumSet.of(
          Directions.Flag.SEEKS_PLACE,
          Directions.Flag.KEEPS_SNAPSHOTS,
          Directions.Flag.NEWLY_PREPARED,
          Directions.Flag.BEGIN_READ_COMMITTED,
          Directions.Flag.BEGIN_REPEATABLE_READ);

  private static final Pattern RETURNS_ROWS = Pattern.compile("(?i)\\s*(show|fetch)\\b");

  private final ReplayAttempt attempt;
  private final String user;
  private final ReplayConnection link;

  /** A pooler does so for each of its clients, and the server's answer tells the new name. */
  private boolean renames;

  ExcludedReads(ReplayAttempt attempt, String user, ReplayConnection link) {
    this.attempt = attempt;
    this.user = user;
    this.link = link;
  }

  /** Whether this step may be sent before the earlier ones are answered. */
  boolean letsAhead(Step.Work work) {
    note(work);
    return !renames && !isExcluded();
  }

  /** A read that later steps may rely on is run, and its answer is dropped. */
  CompletableFuture<Outcome> run(Step.Work work, Supplier<CompletableFuture<Outcome>> step) {
    note(work);
    if (!isExcluded()) {
      return step.get();
    }
    Directions directions = Directions.decode(work.call().context());
    if (directions.action == Directions.Action.PREPARE) {
      return CompletableFuture.completedFuture(Exchange.NOTHING);
    }
    if (work.kind() != Request.Kind.READ || changesTheSession(work)) {
      return step.get();
    }
    return isDispensable(directions)
        ? CompletableFuture.completedFuture(Outcome.EXCLUDED)
        : step.get().thenApply(_ -> Outcome.EXCLUDED);
  }

  private static boolean isDispensable(Directions directions) {
    return directions.is(Directions.Flag.DISPENSABLE)
        && directions.action == Directions.Action.RUN
        && directions.portals.isEmpty()
        && NEEDED.stream().noneMatch(directions::is);
  }

  /** A SET counts as a read, and behind a pooler it may be the next client's. */
  private boolean changesTheSession(Step.Work work) {
    return work.kind() == Request.Kind.READ
        && attempt.shapeOf(work.call().statement()).verb == Verb.SESSION
        && !RETURNS_ROWS.matcher(work.call().statement().text()).lookingAt();
  }

  private void note(Step.Work work) {
    renames =
        renames
            || (changesTheSession(work)
                && work.call().statement().label().toLowerCase(Locale.ROOT).contains(APPLICATION));
  }

  private boolean isExcluded() {
    List<Exclusion> exclusions = attempt.ticket.exclusions();
    return exclusions.contains(new Exclusion(Exclusion.By.USER, user))
        || exclusions.contains(new Exclusion(Exclusion.By.APPLICATION, link.application));
  }
}
