package reprise.postgres.replay.compare;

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
import reprise.postgres.connection.Pipe;
import reprise.postgres.directions.Directions;
import reprise.postgres.result.ResultDigest;
import reprise.postgres.result.SteadyColumns;
import reprise.postgres.result.VersionCells;

/** Gathers a step's outcome. The first error counts, also one from the replay's own statements. */
public final class Answer implements Pipe.Listener {
  final ResultDigest digest;

  public StatementDescription description = new StatementDescription();

  /** Whether the statement may have been planned, so that an error came from running it. */
  public boolean bound;

  /** Run once it is bound, if the server is to say so at once. */
  public @Nullable Runnable onBound;

  public String tag = "";
  public boolean resetsUser;

  /** Whether it is a last try that was undone, with no row changes to compare its writes with. */
  public boolean undone;

  /** Whether it counts for nothing. A try that does what production's did clears this. */
  public boolean provisional;

  /** Whether such a try had production's rows in another order. */
  public boolean misordered;

  /**
   * A {@link reprise.postgres.replay.execute.BoundQuery} that is only to be bound, or else only to
   * be run. Or empty.
   */
  public String portal = "";

  public boolean onlyBinds;

  /** Those of its {@link SecondQueries} that were bound with it. */
  List<Statement> secondQueries = List.of();

  /** Set if production's result may be a mix of this and earlier tries' results. */
  public @Nullable Recombination recombination;

  /** The same for the numbers that it writes. */
  public @Nullable WrittenTotals totals;

  /** What that portal's Bind took. */
  public long earlierMicros;

  /** Whether no other step was under way on its connection. */
  public boolean alone = true;

  /** Set if its writes are compared with production's. */
  public @Nullable Mending mending;

  private final Pipe.Listener next;
  private List<Integer> versionColumns = List.of();
  private @Nullable Outcome error;
  private Map<Character, String> errorFields = Map.of();

  /** For a captured statement. */
  public Answer(Directions directions) {
    versionColumns = directions.described.versionColumns;
    digest = new ResultDigest(directions.order.sortColumns, directions.order.rows.length > 0);
    if (directions.confined.columnSums.length > 0) {
      digest.sumColumns();
    }
    next =
        directions.confined.doubtedColumns.isEmpty()
            ? Pipe.UNHEARD
            : new SteadyColumns(directions.confined.doubtedColumns, directions.confined.steadyRows);
  }

  /** For one of the replay's own, whose replies {@code next} gets too. */
  public Answer(Pipe.Listener next) {
    digest = new ResultDigest(List.of(), false);
    this.next = next;
  }

  @Override
  public void reply(Frame reply) {
    Frame frame = VersionCells.masked(reply, versionColumns);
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

  public void noteError(Frame frame) {
    if (frame.type() == 'E' && error == null) {
      error = ResultDigest.failure(frame, 0);
      errorFields = ((Backend.Report) Backend.parse(frame)).fields();
    }
  }

  /** Takes a reply to a Describe of its statement. */
  public void noteParameters(Frame frame) {
    noteError(frame);
    if (frame.type() == 't') {
      description.parameters = ((Backend.ParameterDescription) Backend.parse(frame)).types();
    }
  }

  /** Takes a reply to a Describe of its text, as parsed without production's {@code types}. */
  public void noteInferred(Frame frame, List<Integer> types) {
    noteError(frame);
    if (frame.type() == 't') {
      description.takeInferred(
          ((Backend.ParameterDescription) Backend.parse(frame)).types(), types);
    }
  }

  public void noteRefusal(Frame frame) {
    if (frame.type() == 'E' && ResultDigest.failure(frame, 0).isRefusal()) {
      noteError(frame);
    }
  }

  public void noteCommit(Frame frame) {
    reply(frame);
    if (tag.equals("ROLLBACK") && error == null) {
      error = OutcomeBuilder.failed("25P02", "an earlier statement had failed", 0);
    }
  }

  public boolean hasOrderOf(Directions production) {
    return production.order.rows.length > 0
        ? Arrays.equals(digest.rowOrder(), production.order.rows)
        : production.order.hash == 0 || production.order.hash == digest.orderHash();
  }

  /** Whether one of production's rows is missing, going by the columns that are in no doubt. */
  boolean lacksSteadyValues() {
    return next instanceof SteadyColumns columns && columns.lackOneOfProductions();
  }

  /** Those of its error's message, if the server sent one. */
  public Map<Character, String> errorFields() {
    return errorFields;
  }

  public Outcome outcome(Outcome captured, long micros) {
    if (error != null) {
      return new Outcome(error.sqlState(), 0, error.digest(), error.sample(), micros);
    }
    Outcome own = digest.outcomeBeside(captured, earlierMicros + micros);
    return recombination != null && recombination.gives(captured, own)
        ? new Outcome("", captured.rowCount(), captured.digest(), own.sample(), own.micros())
        : own;
  }
}
