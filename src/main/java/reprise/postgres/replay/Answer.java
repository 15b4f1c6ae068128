package reprise.postgres.replay;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.postgres.server.Pipe;
import reprise.postgres.server.ResultDigest;
import reprise.postgres.server.SteadyColumns;

/** Gathers a step's outcome. The first error counts, also one from the replay's own statements. */
final class Answer implements Pipe.Listener {
  final ResultDigest digest;

  Description description = new Description();

  /** Whether the statement may have been planned, so that an error came from running it. */
  boolean bound;

  /** Run once it is bound, if the server is to say so at once. */
  @Nullable Runnable onBound;

  String tag = "";
  boolean resetsUser;

  /** Whether it is a last try that was undone, with no row changes to compare its writes with. */
  boolean undone;

  /** Whether it counts for nothing. A try that does what production's did clears this. */
  boolean provisional;

  /** Whether such a try had production's rows in another order. */
  boolean misordered;

  /** A {@link Portal} that is only to be bound, or else only to be run. Or empty. */
  String portal = "";

  boolean onlyBinds;

  /** Those of its {@link SecondQueries} that were bound with it. */
  List<Statement> secondQueries = List.of();

  /** What that portal's Bind took. */
  long earlierMicros;

  /** Whether no other step was under way on its connection. */
  boolean alone = true;

  /** Set if its writes are compared with production's. */
  @Nullable Mending mending;

  private final Pipe.Listener next;
  private @Nullable Outcome error;
  private Map<Character, String> errorFields = Map.of();

  /** For a captured statement. */
  Answer(Directions directions) {
    digest = new ResultDigest(directions.sortColumns, directions.rowOrder.length > 0);
    if (directions.columnSums.length > 0) {
      digest.sumColumns();
    }
    next =
        directions.doubtedColumns.isEmpty()
            ? Pipe.UNHEARD
            : new SteadyColumns(directions.doubtedColumns, directions.steadyRows);
  }

  /** For one of the replay's own, whose replies {@code next} gets too. */
  Answer(Pipe.Listener next) {
    digest = new ResultDigest(List.of(), false);
    this.next = next;
  }

  @Override
  public void reply(Frame frame) {
    noteError(frame);
    digest.add(frame);
    next.reply(frame);
    if (frame.type() == 'C') {
      tag = Fields.string(frame.body());
    } else if (frame.type() == 'T') {
      description.take(frame);
    } else if (frame.type() == '2') {
      bound = true;
      if (onBound != null) {
        onBound.run();
      }
    }
  }

  void noteError(Frame frame) {
    if (frame.type() == 'E' && error == null) {
      error = ResultDigest.failure(frame, 0);
      errorFields = ((Backend.Report) Backend.parse(frame)).fields();
    }
  }

  /** Takes a reply to a Describe of its statement. */
  void noteParameters(Frame frame) {
    noteError(frame);
    if (frame.type() == 't') {
      description.parameters = ((Backend.ParameterDescription) Backend.parse(frame)).types();
    }
  }

  /** Takes a reply to a Describe of its text, as parsed without production's {@code types}. */
  void noteInferred(Frame frame, List<Integer> types) {
    noteError(frame);
    if (frame.type() == 't') {
      description.takeInferred(
          ((Backend.ParameterDescription) Backend.parse(frame)).types(), types);
    }
  }

  void noteRefusal(Frame frame) {
    if (frame.type() == 'E' && ResultDigest.failure(frame, 0).isRefusal()) {
      noteError(frame);
    }
  }

  void noteCommit(Frame frame) {
    reply(frame);
    if (tag.equals("ROLLBACK") && error == null) {
      error = OutcomeBuilder.failed("25P02", "an earlier statement had failed", 0);
    }
  }

  boolean hasOrderOf(Directions production) {
    return production.rowOrder.length > 0
        ? Arrays.equals(digest.rowOrder(), production.rowOrder)
        : production.orderHash == 0 || production.orderHash == digest.orderHash();
  }

  /** Whether one of production's rows is missing, going by the columns that are in no doubt. */
  boolean lacksSteadyValues() {
    return next instanceof SteadyColumns columns && columns.lackOneOfProductions();
  }

  /** Those of its error's message, if the server sent one. */
  Map<Character, String> errorFields() {
    return errorFields;
  }

  Outcome outcome(Outcome captured, long micros) {
    return error == null
        ? digest.outcomeBeside(captured, earlierMicros + micros)
        : new Outcome(error.sqlState(), 0, error.digest(), error.sample(), micros);
  }
}
