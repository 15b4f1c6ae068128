package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.pgwire.Backend;
import reprise.pgwire.Fields;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.raw.Exchange;
import reprise.postgres.server.Pipe;
import reprise.postgres.server.ResultColumns;
import reprise.postgres.server.ResultDigest;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Outside;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Template;
import reprise.sqltext.Token;

/** One recorded statement, from its Bind to its last reply. */
final class Execution {
  private static final Set<String> TAKE_A_SNAPSHOT = Tokens.words("close deallocate");

  private final Tap tap;
  private final Pipe pipe;
  private final Prepared prepared;
  private final Shapes.Shape shape;
  private Exchange exchange;
  private long startedNanos;
  private List<Integer> parameterFormats = List.of();
  private List<Integer> resultFormats = List.of();
  private @Nullable ResultDigest digest;
  private @Nullable CopyIn copied;
  private @Nullable Pin pin;
  private boolean described;
  private boolean executed;
  private boolean spoilt;
  private long boundAfter;

  Execution(Tap tap, Prepared prepared) {
    this.tap = tap;
    this.prepared = prepared;
    pipe = tap.pipe;
    shape = tap.recording.shapes.of(prepared.shapeText());
    exchange = tap.newExchange(Exchange.Type.STATEMENT);
    startedNanos = tap.recording.env.nanoTime();
  }

  Verb verb() {
    return shape.verb();
  }

  Tokens tokens() {
    return shape.tokens();
  }

  /** Whether it failed or was skipped, so that a portal of its name is not, or no longer, its. */
  boolean isSpoilt() {
    return spoilt;
  }

  boolean isOf(Prepared statement) {
    return prepared == statement;
  }

  /** Whether a simple query can go as it is: it needs no probe, or is bound to fail by itself. */
  boolean needsNoProbe() {
    boolean strayParameter =
        prepared.template != null
            && !prepared.template.statement().inline()
            && shape.tokens().isAny(0, Shapes.ROW_STATEMENTS)
            && shape.tokens().list().stream().anyMatch(t -> t.kind() == Token.Kind.PARAMETER);
    return !isProbed() || strayParameter;
  }

  /** Under REPEATABLE READ, Parse alone takes the transaction's snapshot. */
  void parse(Piece piece, SessionMemory.Parsing parsing) {
    boolean takesSnapshot = verb() == Verb.QUERY || shape.tokens().isAny(0, Shapes.ROW_STATEMENTS);
    if (isProbed() && takesSnapshot && tap.transaction.needsFirstProbe()) {
      probe(piece, _ -> {});
    }
    pipe.send(piece.frame(), parsing.then(relay(piece, _ -> {})));
  }

  void bind(Piece piece, Frontend.Bind bind) {
    exchange.arguments = bind.arguments();
    parameterFormats = bind.parameterFormats();
    resultFormats = bind.resultFormats();
    boundAfter = tap.statements();
    if (isProbed() && !tap.transaction.hasOneSnapshot() && verb() == Verb.QUERY) {
      pin = new Pin(tap, this, exchange, piece, bind.portal());
      pin.start(piece, shape.keyLookup() && tap.syncCommitsNothing());
      return;
    }
    if (isProbed() && !tap.transaction.hasOneSnapshot()) {
      probeBefore(piece);
    }
    pipe.send(piece.frame(), relay(piece, _ -> {}));
  }

  void describe(Piece piece) {
    described = true;
    pipe.send(piece.frame(), relay(piece, prepared::describe));
  }

  void execute(Piece sent, String portal) {
    boolean ahead = pin != null && pin.executing();
    Piece piece = ahead ? sent.copy() : sent;
    tap.binding = null;
    tap.running = this;
    if (executed) {
      long number = exchange.number;
      exchange = tap.newExchange(Exchange.Type.MORE_ROWS);
      exchange.number = number;
      startedNanos = tap.recording.env.nanoTime();
    } else {
      exchange.set(Exchange.Flag.BOUND_EARLY, boundAfter != tap.statements());
      if (prepared.columns == null
          && !described
          && verb().isProbed()
          && !tap.transaction.isAborted()) {
        describe(new Piece(new Frontend.Describe(true, portal), Piece.Audience.PROXY));
      }
    }
    executed = true;
    probeIfFirstToTakeASnapshot(piece);
    var lastValues = new long[isProbed() ? shape.sequences().size() : 0];
    for (int i = 0; i < lastValues.length; i++) {
      int index = i;
      tap.probes.beforeDraw(shape.sequences().get(i), failed(piece), v -> lastValues[index] = v);
    }
    boolean probed = isProbed() && !ahead;
    pipe.send(piece.frame(), results(piece, probed, lastValues));
    if (verb() == Verb.COPY) {
      pipe.flush();
    } else if (probed) {
      probeAfter(piece, lastValues);
    }
  }

  /** Sends a simple query as it is. */
  void query(Piece piece) {
    tap.running = this;
    if (tap.inBlock) {
      probeIfFirstToTakeASnapshot(piece);
    }
    pipe.send(piece.frame(), results(piece, false, new long[0]));
  }

  /** Takes what the client sends during COPY FROM. */
  void copy(Frame frame) {
    if (frame.type() == 'f' || frame.type() == 'X') {
      exchange.set(Exchange.Flag.ABANDONED, true);
    } else if (frame.type() == 'd' && copied != null) {
      copied.add(frame);
    }
  }

  /** The server went away before it had answered. */
  void lose() {
    exchange.set(Exchange.Flag.ABANDONED, true);
    finish(OutcomeBuilder.failed("08006", "the connection was lost", micros()));
  }

  /**
   * Passes a request's replies to the client, and lets {@code seen} look at those without error.
   */
  Pipe.Listener relay(Piece piece, Consumer<Frame> seen) {
    return listener(
        piece,
        frame -> {
          seen.accept(frame);
          tap.show(piece, frame);
        });
  }

  private Pipe.Listener listener(Piece piece, Consumer<Frame> replies) {
    return new Pipe.Listener() {
      @Override
      public void reply(Frame frame) {
        if (frame.type() == 'E') {
          fail(piece, frame);
        } else {
          replies.accept(frame);
        }
      }

      @Override
      public void skipped() {
        spoilt |= exchange.number == 0;
        tap.release(Execution.this);
      }

      @Override
      public boolean mutesNotices() {
        return piece.mutesNotices();
      }
    };
  }

  private boolean isProbed() {
    return verb().isProbed()
        && !tap.transaction.isAborted()
        && !commitsInside()
        && !isStrayCursor();
  }

  /** Some commands read nothing, and still fix a REPEATABLE READ transaction's snapshot. */
  private void probeIfFirstToTakeASnapshot(Piece piece) {
    boolean standsAlone = verb() == Verb.MAINTENANCE || shape.tokens().is(0, "discard");
    if (tap.transaction.needsFirstProbe()
        && !tap.transaction.isAborted()
        && (standsAlone ? tap.inBlock : shape.tokens().isAny(0, TAKE_A_SNAPSHOT))) {
      probe(piece, _ -> {});
    }
  }

  /** It fails for want of a block, unless a probe has opened an implicit one. */
  private boolean isStrayCursor() {
    return !tap.inBlock && shape.tokens().is(0, "declare") && !shape.tokens().has("with", "hold");
  }

  /** From PostgreSQL 18 on, a probe ahead of such a call would make its COMMIT an error. */
  private boolean commitsInside() {
    return shape.mayCommit() && !tap.inBlock;
  }

  void probeBefore(Piece piece) {
    long start = tap.recording.now();
    probe(
        piece,
        reading -> {
          if (reading.readCommitted()) {
            exchange.start = start;
            exchange.before = reading.snapshot();
          }
        });
  }

  private void probeAfter(Piece piece, long[] lastValues) {
    var draws = new ArrayList<Exchange.Draw>();
    for (int i = 0; i < lastValues.length; i++) {
      int index = i;
      tap.probes.afterDraw(
          shape.sequences().get(i), () -> lastValues[index], failed(piece), draws::add);
    }
    probe(
        piece,
        reading -> {
          exchange.draws = draws;
          endsAt(reading);
          succeed(piece);
        });
  }

  /** Takes a probe from after the statement had all its locks and snapshots. */
  void endsAt(Probes.Reading reading) {
    exchange.after = reading.readCommitted() ? reading.snapshot() : null;
    exchange.end = reading.snapshot().clock();
  }

  void probe(Piece piece, Consumer<Probes.Reading> found) {
    long start = tap.transaction.probing(tap.recording.now());
    tap.probes.snapshot(
        failed(piece),
        reading -> {
          if (!tap.transaction.note(reading, start)) {
            tap.recording.gap("a procedure committed inside its call, where no probe can see");
          }
          found.accept(reading);
        });
  }

  private Pipe.Listener results(Piece piece, boolean probed, long[] lastValues) {
    if (commitsInside()) {
      tap.recording.gap(
          "a client called code that may commit inside its call, where no probe can see");
    }
    return listener(
        piece,
        frame -> {
          if (pin != null && pin.missed()) {
            if (frame.type() != 'D') {
              tap.release(this);
              tap.repeat(pin.repeat(piece));
            }
            return;
          }
          switch (frame.type()) {
            case 'Z' -> tap.ready(piece, frame);
            case 'C', 'I', 's' -> completed(piece, frame, probed, lastValues);
            case 'T' -> {
              prepared.describe(frame);
              if (prepared.columnsOrNone().stream().anyMatch(column -> column.format() == 1)) {
                // Only a binary cursor answers a simple query so.
                resultFormats = List.of(1);
              }
              tap.show(piece, frame);
            }
            default -> {
              copied = frame.type() == 'G' ? tap.newCopy() : copied;
              digest().add(frame);
              tap.show(piece, frame);
            }
          }
        });
  }

  /** The tag waits for the last probe, so that the client never gets both it and an error. */
  private void completed(Piece piece, Frame frame, boolean probed, long[] lastValues) {
    digest().add(frame);
    exchange.set(Exchange.Flag.SUSPENDED, frame.type() == 's');
    if (frame.type() == 'C') {
      tap.tagged(shape, Fields.string(frame.body()), exchange);
    }
    if (piece.shows(frame)) {
      tap.holdTag(frame);
    }
    if (!probed) {
      succeed(piece);
    } else if (verb() == Verb.COPY) {
      probeAfter(piece, lastValues);
      pipe.flush();
    }
  }

  private void succeed(Piece piece) {
    if (!piece.last()) {
      tap.showTag();
    }
    finish(digest().outcome(micros()));
  }

  private Consumer<Frame> failed(Piece piece) {
    return error -> fail(piece, error);
  }

  void fail(Piece piece, Frame error) {
    spoilt = true;
    tap.showError(piece.placed(error));
    if (exchange.type == Exchange.Type.MORE_ROWS) {
      exchange.type = Exchange.Type.STATEMENT;
      exchange.set(Exchange.Flag.ABANDONED, true);
    }
    finish(ResultDigest.failure(error, micros()));
  }

  private void finish(Outcome outcome) {
    List<Backend.Column> columns = prepared.columnsOrNone();
    Template template = prepared.template;
    boolean unreplayed = verb() == Verb.UNREPLAYED;
    // Such text may hold a password, so only its first words, or all but its values, are kept.
    boolean secret = unreplayed || shape.secret();
    boolean inline = !secret && template != null && template.statement().inline();
    exchange.statement =
        new Statement(
            unreplayed
                ? shape.tokens().slice(0, shape.tokens().is(0, "do") ? 1 : 2).canonical()
                : secret ? Outside.blanked(shape.tokens()) : prepared.shapeText(),
            inline,
            prepared.parameterTypes,
            parameterFormats,
            resultFormats,
            columns.stream().map(Backend.Column::type).toList());
    exchange.arguments = template == null ? exchange.arguments : template.arguments();
    if (secret) {
      exchange.set(unreplayed ? Exchange.Flag.UNREPLAYED : Exchange.Flag.BLANKED, true);
      exchange.arguments = List.of();
      exchange.outcome =
          outcome.failed() ? OutcomeBuilder.failed(outcome.sqlState(), "", micros()) : outcome;
    } else {
      exchange.outcome = outcome;
    }
    exchange.set(Exchange.Flag.FOREIGN_TEXT, prepared.sql.foreign());
    exchange.set(Exchange.Flag.PREPARED, prepared.named);
    exchange.set(Exchange.Flag.NEWLY_PREPARED, prepared.named && !prepared.recorded);
    prepared.recorded = true;
    // The server holds a named statement to its first columns, except for an EXECUTE.
    exchange.set(
        Exchange.Flag.DESCRIBED,
        !columns.isEmpty() && !(prepared.named && shape.tokens().is(0, "execute")));
    exchange.columnNames = ResultColumns.hashOfNames(columns);
    exchange.sortColumns = orderBy().shown();
    if (digest != null && !outcome.failed() && !exchange.is(Exchange.Flag.SUSPENDED)) {
      exchange.rowOrder = digest.rowOrder();
    }
    if (verb() == Verb.DATA) {
      exchange.origins =
          columns.stream().map(c -> new Exchange.Origin(c.table(), c.attribute())).toList();
    }
    if (copied != null && !exchange.is(Exchange.Flag.ABANDONED)) {
      exchange.copyData = copied.finish();
    }
    copied = null;
    tap.release(this);
    tap.finished(exchange);
  }

  private ResultDigest digest() {
    if (digest == null) {
      digest = new ResultDigest(orderBy().shown(), orderBy().hides());
    }
    return digest;
  }

  private OrderBy orderBy() {
    return prepared.orderBy(shape.tokens(), tap.recording.shapes.hints);
  }

  private long micros() {
    return (tap.recording.env.nanoTime() - startedNanos) / 1000;
  }
}
