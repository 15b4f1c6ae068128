package reprise.postgres.order.output;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Request;
import reprise.postgres.analysis.footprint.Footprint;
import reprise.postgres.directions.Directions;
import reprise.postgres.directions.UnnamedPortals;
import reprise.postgres.order.model.Action;
import reprise.postgres.raw.Exchange;
import reprise.postgres.result.NoticeDigest;
import reprise.postgres.result.RowOrder;
import reprise.postgres.sql.text.Verb;

/** What each step that runs a statement has of that statement, wherever it is in the order. */
record StatementDescription(Action action, Exchange call, Footprint footprint) {
  StatementDescription(Action action) {
    this(action, action.call, action.footprint);
  }

  void fillIn(PendingStep step) {
    Directions directions = step.directions;
    directions.describeAs(call);
    if (call.is(Exchange.Flag.PREPARED)) {
      directions.flags.add(Directions.Flag.PREPARED);
    }
    if (call.is(Exchange.Flag.NEWLY_PREPARED)) {
      directions.flags.add(Directions.Flag.NEWLY_PREPARED);
    }
    if (call.is(Exchange.Flag.EXTENDED)) {
      directions.flags.add(Directions.Flag.EXTENDED);
    }
    if (footprint.effects.isOpaque()) {
      directions.flags.add(Directions.Flag.MAY_DEALLOCATE);
    }
    if (freesSequences()) {
      directions.flags.add(Directions.Flag.FREES_SEQUENCES);
    }
    if (isDispensable()) {
      directions.flags.add(Directions.Flag.DISPENSABLE);
    }
    if (hasAgedTypes()) {
      directions.flags.add(Directions.Flag.AGED_TYPES);
    }
    directions.inputs.now = footprint.effects.readsClock() ? call.now : 0;
    directions.portals = UnnamedPortals.returnedBy(call);
    directions.rowLimit = call.is(Exchange.Flag.SUSPENDED) ? (int) call.outcome.rowCount() : 0;
    directions.inputs.given = footprint.values.given;
    directions.order.sortColumns = call.sortColumns;
    directions.inputs.copyData = call.copyData;
    directions.order.rows = call.rowOrder;
    directions.order.hash = action.stamping.leavesOrderOpen() ? 0 : call.orderHash;
    directions.order.chosenRows =
        step.check == Request.Check.ROW_COUNT ? call.chosenRows : RowOrder.NONE;
    directions.notices = call.notices;
    if (call.notices != NoticeDigest.NONE || NoticeDigest.isByCode(call.outcome)) {
      directions.excuses.addAll(footprint.doubtsAboutMessages());
    }
    directions.warnings = call.warnings;
    if (footprint.mayMeetBadRow()) {
      directions.flags.add(Directions.Flag.MAY_MEET_BAD_ROW);
    }
    if (directions.order.rows.length + directions.order.chosenRows.length > 0
        && footprint.changesNothing()) {
      directions.flags.add(Directions.Flag.REPEATABLE);
    }
    directions.described.versionColumns = call.versionColumns;
    if (footprint.checksVersion()) {
      directions.flags.add(
          action.failed() || call.outcome.rowCount() > 0
              ? Directions.Flag.VERSION_HOLDS
              : Directions.Flag.VERSION_IS_STALE);
    }
    step.statement = call.statement;
    // Dynamic SQL that is not replayed may have a password in the argument that it runs.
    boolean secret = footprint.effects.isOpaque() && action.isSkipped();
    step.arguments = secret ? blankArguments() : call.arguments;
    step.outcome = call.outcome;
    step.reads = footprint.actual.reads;
  }

  /** A sequence's lock belongs to the whole transaction, whatever savepoint it was taken under. */
  private boolean freesSequences() {
    return action.failed()
        && !action.tooLate
        && action.transaction.doomed
        && action.transaction.stamping.block
        && action.savepoint.equals(Directions.GUARD)
        && action.transaction.actions.stream()
            .map(it -> it.footprint.effects)
            .anyMatch(
                it ->
                    it.isOpaque()
                        || it.generation.peeksAtSequences
                        || it.generation.values.stream().anyMatch(v -> !v.sequence().isEmpty()));
  }

  private boolean isDispensable() {
    return action.transaction.actions.size() == 1
        && action.verb == Verb.QUERY
        && action.isAlikeUnderASavepoint()
        && footprint.releases.isEmpty()
        && footprint.changesNothing()
        && !footprint.effects.notifies();
  }

  private boolean hasAgedTypes() {
    return (!call.keptParameters.isEmpty() || (call.is(Exchange.Flag.PREPARED) && infersTypes()))
        && (call.is(Exchange.Flag.PREPARED_EARLIER) || action.stamping.schemaChangesBefore > 0)
        && footprint.effects.usesOwnObjects();
  }

  private boolean infersTypes() {
    List<Integer> declared = call.statement.parameterTypes();
    return !call.statement.inline()
        && (declared.size() < call.arguments.size() || declared.contains(0));
  }

  private List<byte @Nullable []> blankArguments() {
    byte[] blank = call.statement.inline() ? "NULL".getBytes(US_ASCII) : null;
    return Collections.nCopies(call.arguments.size(), blank);
  }
}
