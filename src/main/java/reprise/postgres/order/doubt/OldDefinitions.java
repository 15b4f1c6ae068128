package reprise.postgres.order.doubt;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.order.doubt.Definition.Loss;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.ActionState;
import reprise.postgres.order.model.CapturedSession;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Exchange;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.Verb;

/**
 * Finds the statements that may have run under the old or the new version of code or rights. A
 * session hears of a change only as it begins a transaction or takes a new lock on a table. So the
 * old version can last for the rest of any transaction that was open beside the change.
 */
public final class OldDefinitions implements Tracker {
  /** How long a commit may take, if no gateway dates its end and no snapshot does. */
  private static final long COMMIT_MICROS = 100_000;

  /** An object is missing, is there already, or may not be used. */
  private static final Pattern OF_DEFINITIONS = Pattern.compile("(42|3F|2B).*");

  /** A commit that defined something. Its times are the server's. */
  private static final class Change {
    final CapturedSession client;
    final long sent;

    /** It had ended by then. */
    long over;

    /** How many transactions the first snapshot that sees it saw end. */
    long seenAt = Long.MAX_VALUE;

    Change(CapturedTransaction commit, long lastUnseen) {
      client = commit.client;
      sent = Math.max(commit.closing, lastUnseen);
      over = Math.max(commit.end == null ? sent + COMMIT_MICROS : 0, commit.latestEnd);
    }
  }

  /** The latest for each object. {@link Loss#NONE} has the latest of all. */
  private final Map<Loss, Map<String, Change>> latest = new EnumMap<>(Loss.class);

  private final List<Change> unseen = new ArrayList<>(0);
  private long clock;

  /** Whether its locks, though they are ordered against every table, keep no statement waiting. */
  public static boolean passRunningStatements(CapturedTransaction transaction) {
    return transaction.mayDrop
        && transaction.actions.stream()
            .filter(it -> !it.locks().isEmpty())
            .map(it -> it.footprint.effects)
            .allMatch(
                it ->
                    !it.isOpaque()
                        && it.routines().isEmpty()
                        && Definition.passesRunningStatements(it.command()));
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!transaction.committed || !transaction.mayDrop) {
      return;
    }
    var change = new Change(transaction, clock);
    unseen.add(change);
    note(Loss.NONE, Definition.ANY, change);
    transaction.actions.stream()
        .filter(it -> !it.failed())
        .flatMap(it -> it.footprint.effects.code.definitions.stream())
        .map(Definition::of)
        .forEach(it -> it.names().forEach(name -> note(it.loss(), name, change)));
  }

  @Override
  public void observe(Snapshot snapshot) {
    clock = snapshot.clock();
    for (Change change : unseen) {
      change.seenAt = snapshot.finished();
      change.over = Math.min(change.over, clock);
    }
    unseen.clear();
  }

  @Override
  public void addDoubts(Action action, Set<Doubt> doubts) {
    if (mayHaveMet(action)) {
      doubts.add(Doubt.REDEFINED);
    }
  }

  private boolean mayHaveMet(Action action) {
    Change last = latest.getOrDefault(Loss.NONE, Map.of()).get(Definition.ANY);
    if (last == null || !action.verb.isProbed()) {
      return false;
    }
    Action first = firstToLock(action.transaction);
    if (planned(first) >= last.seenAt
        && began(first) >= last.sent + COMMIT_MICROS
        && began(first) >= last.over) {
      return false;
    }
    if (action.failed()
        && OF_DEFINITIONS.matcher(action.call.outcome.sqlState()).matches()
        && wasOpenBeside(first, last)) {
      return true;
    }
    ActionState state = action.stamping;
    boolean atItsStart =
        !(state.waited
            || state.overtaken
            || state.behindFailure
            || action.transaction.runsAtItsCommit);
    // It had the rights as it began, unless its code asks for more.
    boolean keepsRights = atItsStart && !action.failed() && first == action;
    return reaching(Loss.CODE, action).anyMatch(it -> mayNotHaveHeard(first, it))
        || reaching(Loss.RIGHTS, action)
            .anyMatch(
                it ->
                    mayNotHaveHeard(first, it)
                        && !(keepsRights
                            && action.stamping.begunAt < it.seenAt
                            && action.call.start < it.sent));
  }

  private void note(Loss loss, String name, Change change) {
    latest.computeIfAbsent(loss, _ -> new HashMap<>()).put(name, change);
  }

  private Stream<Change> reaching(Loss loss, Action action) {
    Map<String, Change> byName = latest.getOrDefault(loss, Map.of());
    Effects effects = action.footprint.effects;
    // An operator's routine goes by its symbol.
    if (effects.isOpaque()
        || effects.routines().stream().anyMatch(it -> it.name().matches("\\W+"))) {
      return byName.values().stream();
    }
    return byName.isEmpty()
        ? Stream.empty()
        : names(effects).flatMap(it -> Stream.ofNullable(byName.get(it)));
  }

  private static Stream<String> names(Effects effects) {
    return Stream.of(
            Stream.of(Definition.ANY),
            effects.verb() == Verb.SCHEMA
                ? Stream.<String>empty()
                : effects.command().list().stream().map(it -> it.name()),
            effects.routines().stream().map(Catalog.Routine::name),
            effects.accesses.stream()
                .flatMap(it -> it.table().definitions.stream())
                .map(Catalog.Relation::name),
            effects.generation.values.stream().map(Effects.Generated::sequence))
        .flatMap(it -> it);
  }

  /** A statement that names a table takes its transaction's first lock before it runs any code. */
  private static boolean mayNotHaveHeard(Action first, Change change) {
    return wasOpenBeside(first, change)
        || (first.footprint.effects.named.isEmpty()
            && first.transaction.client != change.client
            && began(first) < change.over);
  }

  private static boolean wasOpenBeside(Action first, Change change) {
    return first.transaction.client != change.client
        && (planned(first) < change.seenAt || began(first) < change.sent);
  }

  private static Action firstToLock(CapturedTransaction transaction) {
    return Stream.of(transaction.firstPart(), transaction)
        .flatMap(it -> it.actions.stream())
        .filter(it -> it.verb.isProbed() || it.verb == Verb.LOCK)
        .findFirst()
        .orElseThrow();
  }

  /** How many transactions had ended before it first looked a name up. */
  static long planned(Action action) {
    Exchange call = action.call;
    return (call.before == null ? action.stamping.begunAt : call.before.finished())
        - call.endedWhileBinding;
  }

  /** When its transaction did. */
  private static long began(Action action) {
    return action.call.now == 0 || action.call.isOnAReplica() ? action.call.start : action.call.now;
  }
}
