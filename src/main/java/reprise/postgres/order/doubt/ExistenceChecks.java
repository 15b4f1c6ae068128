package reprise.postgres.order.doubt;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.window.TemporaryObjects;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Finds the commands with {@code IF EXISTS} or {@code IF NOT EXISTS} that ran beside a commit of
 * definitions. No lock guards a name that is free, nor the look-up of one that is taken. So they
 * may have skipped their work before that commit, though a replay runs them after it.
 */
public final class ExistenceChecks implements Tracker {
  /** A command that outlasts so many commits may have met any. */
  private static final int KEPT = 256;

  private static final Set<String> AFTER_NAME = Tokens.words("( on as partition of for");

  /**
   * @param number among the commits that may have changed the schema, from 1
   * @param answered about when it had ended, or 0. Others hear of it only after snapshots show it.
   */
  private record Commit(CapturedSession client, long number, long answered, List<Tokens> commands) {
    boolean overlaps(Action action) {
      return client != action.transaction.client
          && (number > action.stamping.schemaChangesBefore || answered > action.call.start);
    }
  }

  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private long forgotten;
  private long schemaChanges;

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!transaction.committed || !transaction.mayDrop) {
      return;
    }
    schemaChanges++;
    if (transaction.xid == 0) {
      return;
    }
    List<Tokens> commands =
        transaction.actions.stream()
            .filter(it -> !it.failed())
            .flatMap(ExistenceChecks::commandsOf)
            .toList();
    long answered = transaction.end == null ? 0 : transaction.answered();
    commits.add(new Commit(transaction.client, schemaChanges, answered, commands));
    if (commits.size() > KEPT) {
      forgotten = commits.remove().number;
    }
  }

  @Override
  public void began(Action action, long place) {
    action.stamping.schemaChangesBefore = schemaChanges;
  }

  /** Whether a commit since the statement began may have changed the schema. */
  public boolean schemaChangedSince(Action action) {
    return action.stamping.schemaChangesBefore != schemaChanges;
  }

  @Override
  public void addDoubts(Action action, Set<Doubt> doubts) {
    // Looking up a name that is a value takes no lock, so its object may be gone by the end.
    if (doubts.contains(Doubt.SERVER_STATE) && schemaChangedSince(action)) {
      doubts.add(Doubt.MET_SCHEMA_CHANGE);
    }
    if (action.stamping.skippedItsWork) {
      doubts.add(Doubt.RACED);
    }
    if (mayHaveSkipped(action)) {
      Collections.addAll(doubts, Doubt.REDEFINED, Doubt.SCHEMA_CHANGE);
      action.transaction.stamping.doubtful = true;
    }
  }

  /** Whether it surely skipped its work, as its transaction has written nothing. */
  public boolean skippedBesideACommit(Action action) {
    return action.verb == Verb.SCHEMA
        && !action.tooLate
        && action.call.xid == 0
        && action.call.after != null
        && checksOf(action).findAny().isPresent()
        && commits.stream().anyMatch(it -> it.overlaps(action));
  }

  /** Whether nothing shows if it skipped work that a replay will do. */
  private boolean mayHaveSkipped(Action action) {
    return !commits.isEmpty()
        && !action.footprint.effects.code.definitions.isEmpty()
        && !skippedBesideACommit(action)
        && checksOf(action).anyMatch(it -> mayHaveSkipped(action, it));
  }

  private boolean mayHaveSkipped(Action action, Tokens check) {
    List<String> names = checkedBy(check);
    List<Commit> beside =
        commits.stream()
            .filter(it -> it.overlaps(action))
            .filter(
                it -> it.commands.stream().flatMap(sql -> namesIn(sql)).anyMatch(names::contains))
            .toList();
    // A wait for the first of two commits gives an ID too.
    boolean surelyWorked =
        action.verb == Verb.SCHEMA && names.size() == 1 && beside.size() == 1 && gotTheId(action);
    return action.stamping.schemaChangesBefore < forgotten
        || (!surelyWorked
            && beside.stream()
                .flatMap(it -> it.commands.stream())
                .flatMap(
                    check.is(0, "create") ? ExistenceChecks::freedBy : ExistenceChecks::takenBy)
                .anyMatch(names::contains));
  }

  private static boolean gotTheId(Action action) {
    return action.call.xid != 0
        && action.transaction.actions.stream()
            .takeWhile(it -> it != action)
            .allMatch(it -> it.call.xid == 0 && !it.failed() && it.verb != Verb.LOCK);
  }

  private static Stream<Tokens> commandsOf(Action action) {
    return action.footprint.effects.code.definitions.stream()
        .filter(it -> !TemporaryObjects.areMadeBy(it));
  }

  private static Stream<Tokens> checksOf(Action action) {
    return action.failed() || action.isSkipped()
        ? Stream.empty()
        : commandsOf(action).filter(it -> !checkedBy(it).isEmpty());
  }

  /** A new index's name is looked up under its table's lock, and so is a column's. */
  private static List<String> checkedBy(Tokens sql) {
    int at = sql.find(0, Set.of("if"));
    if (sql.is(0, "create") && at < 5 && sql.is(at, "if", "not", "exists")) {
      return sql.is(at - 1, "index") ? List.of() : List.of(Definition.nameOf(sql.from(at + 3)));
    }
    if (at > 4 || !sql.is(at, "if", "exists")) {
      return List.of();
    }
    if (sql.is(0, "drop")) {
      return Definition.namesIn(sql.from(at + 2));
    }
    return sql.is(0, "alter") && at < 4 ? List.of(Definition.nameOf(sql.from(at + 2))) : List.of();
  }

  private static Stream<String> takenBy(Tokens sql) {
    if (sql.is(0, "create")) {
      return namesIn(sql.slice(0, sql.find(0, AFTER_NAME)));
    }
    return moves(sql) || sql.has("into") ? namesIn(sql) : Stream.empty();
  }

  private static Stream<String> freedBy(Tokens sql) {
    return sql.is(0, "drop") || moves(sql) ? namesIn(sql) : Stream.empty();
  }

  private static boolean moves(Tokens sql) {
    return sql.has("rename") || sql.has("set", "schema");
  }

  private static Stream<String> namesIn(Tokens sql) {
    return IntStream.range(0, sql.size()).mapToObj(sql::name);
  }
}
