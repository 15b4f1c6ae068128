package reprise.postgres.order.doubt;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.walk.Schema;
import reprise.postgres.order.model.Action;
import reprise.postgres.order.model.CapturedTransaction;
import reprise.postgres.order.model.Tracker;
import reprise.postgres.raw.Snapshot;
import reprise.postgres.sql.text.AmendedCommands;
import reprise.postgres.sql.text.Tokens;

/**
 * Finds the commands that may meet an identity's stand-in which their snapshot does not show. A
 * replay remakes that around an ALTER, and the routines for {@link AmendedCommands} look it up with
 * queries. Under REPEATABLE READ those see an older catalog than the command itself does.
 */
public final class RemadeIdentities implements Tracker {
  /** For a commit that no snapshot has seen yet. */
  private static final long JUST_NOW = Long.MAX_VALUE;

  private final Schema schema;

  /** For each table, how many transactions had ended when a snapshot first saw its last ALTER. */
  private final Map<String, Long> altered = new HashMap<>();

  private boolean unseen;

  public RemadeIdentities(Schema schema) {
    this.schema = schema;
  }

  @Override
  public void closed(CapturedTransaction transaction) {
    if (!transaction.committed || !transaction.mayDrop) {
      return;
    }
    transaction.actions.stream()
        .filter(it -> !it.failed())
        .flatMap(it -> it.footprint.effects.code.definitions.stream())
        .filter(it -> !AmendedCommands.around(it).before().isEmpty())
        .flatMap(this::tablesWithIdentities)
        .forEach(table -> altered.put(table, JUST_NOW));
    unseen = !altered.isEmpty();
  }

  @Override
  public void observe(Snapshot snapshot) {
    if (unseen) {
      altered.replaceAll((_, seenAt) -> Math.min(seenAt, snapshot.finished()));
      unseen = false;
    }
  }

  @Override
  public void addDoubts(Action action, Set<Doubt> doubts) {
    if (mayMiss(action)) {
      Collections.addAll(doubts, Doubt.REDEFINED, Doubt.SCHEMA_CHANGE);
      action.transaction.stamping.doubtful = true;
    }
  }

  private boolean mayMiss(Action action) {
    if (altered.isEmpty() || !action.transaction.oneSnapshot || action.tooLate) {
      return false;
    }
    return action.footprint.effects.code.definitions.stream()
        .filter(it -> !AmendedCommands.around(it).isEmpty())
        .flatMap(this::tablesWithIdentities)
        .anyMatch(table -> snapshotOf(action.transaction) < altered.getOrDefault(table, 0L));
  }

  private static long snapshotOf(CapturedTransaction transaction) {
    return transaction.actions.stream()
        .flatMap(it -> Stream.ofNullable(it.call.before))
        .mapToLong(Snapshot::finished)
        .findFirst()
        .orElse(0);
  }

  private Stream<String> tablesWithIdentities(Tokens command) {
    return IntStream.range(0, command.size()).mapToObj(command::name).filter(this::hasIdentity);
  }

  private boolean hasIdentity(String relation) {
    return schema.hasTable(relation)
        && schema.table(relation).definitions.stream()
            .anyMatch(
                it ->
                    it.name().equals(relation)
                        && it.columns().stream().anyMatch(ColumnFills::isIdentity));
  }
}
