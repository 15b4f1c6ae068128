package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.statement.FastPath;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.sql.text.Sql;
import reprise.postgres.sql.text.Tokens;
import reprise.postgres.sql.text.Verb;

/**
 * Runs a simple Query one statement at a time, with the same text. Writes and those that need no
 * probes go as Queries of their own, and the others as extended messages.
 *
 * <p>The server parses all of a Query before it runs any of it, and puts its statements in an
 * implicit block. A {@link SyntaxCheck} stands in for the one, and a block of the proxy's own for
 * the other.
 */
final class QuerySplitter {
  private static final Frame BIND =
      OutgoingMessage.frameOf(new Frontend.Bind("", "", List.of(), List.of(), List.of()));
  private static final Frame DESCRIBE = OutgoingMessage.frameOf(new Frontend.Describe(true, ""));
  private static final Frame EXECUTE = OutgoingMessage.frameOf(new Frontend.Execute("", 0));
  private static final Set<String> OPENS = Tokens.words("begin start");
  private static final Set<String> NOTICE_A_BLOCK = Tokens.words("declare call do");

  /** The transaction block that stands in for the Query's implicit one. */
  private enum Block {
    NONE,
    OWN,
    /** The client's BEGIN has gone into it. Unless that fails, the block is the client's. */
    BEING_ADOPTED
  }

  private final SessionRecorder recorder;
  private final Pipe pipe;
  private final SimpleQuery query;
  private final ReportedSettings settings;
  private final SyntaxCheck check;
  private @Nullable ParsedStatement current;
  private int next;
  private int offset;
  private boolean failed;
  private Block block = Block.NONE;

  /** Whether more is to be sent after what was last handed out, unless that fails. */
  private boolean goesOn;

  /** Whether the server's timers for an idle session are off, and only a Sync sets them again. */
  private boolean keptBusy;

  QuerySplitter(SessionRecorder recorder, SimpleQuery query, ReportedSettings settings) {
    this.recorder = recorder;
    this.query = query;
    this.settings = settings;
    pipe = recorder.pipe;
    check = new SyntaxCheck(recorder, query, settings);
  }

  /** The statement of the pieces that were last handed out. */
  ParsedStatement current() {
    return Objects.requireNonNull(current);
  }

  /** The client has got an error, so the rest does not run. */
  void fail() {
    failed = true;
  }

  boolean isFastPath() {
    return current != null && current.fastPath != null;
  }

  boolean hasFailed() {
    return failed;
  }

  /**
   * Call it behind each Query and Sync. The server would count the time up to the next part as
   * idle, which a slow client makes long. Any message ends that count.
   */
  void sentLast() {
    keptBusy = goesOn;
    if (goesOn) {
      pipe.flush();
    }
  }

  /** Whether only the last tag and the ReadyForQuery are left. Ask once all is answered. */
  boolean isOver() {
    // A cancel may fail the proxy's own BEGIN or COMMIT, so only the server can tell.
    if ((block == Block.BEING_ADOPTED && !failed) || pipe.status() == 'I') {
      block = Block.NONE;
    }
    return isRun() && pipe.isSettled() && block == Block.NONE && !keptBusy;
  }

  /** What goes next, once all before it is answered. It may be nothing yet. */
  List<OutgoingMessage> proceed() {
    if (block == Block.BEING_ADOPTED) {
      block = Block.OWN;
    }
    goesOn = !isRun() || (block == Block.OWN && !pipe.isSettled());
    if (isRun()) {
      return block == Block.OWN && pipe.isSettled()
          ? own("COMMIT")
          : List.of(SessionRecorder.OWN_SYNC);
    }

    Frame rejection = check.rejection();
    if (rejection != null) {
      return reject(rejection);
    }
    if (check.isDue()) {
      if (!recorder.sessionLog.inBlock && !pipe.isSettled()) {
        return own("BEGIN");
      }
      check.send();
      sentLast();
      return List.of();
    }

    current = query.statement(next);
    var execution = new ProbedExecution(recorder, current);
    boolean probed = !execution.needsNoProbe();
    boolean asQuery = !probed || execution.isProbedAsAQuery();
    Tokens sql = execution.tokens();

    if (!sql.isAny(0, SimpleQuery.CONTROL)) {
      boolean needsBlock = asQuery || noticesABlock(execution.shape);
      if (needsBlock && !query.isSingle() && !recorder.sessionLog.inBlock) {
        return own("BEGIN");
      }
    } else if (block == Block.OWN && !sql.isAny(0, OPENS)) {
      // Outside any block, the client's statement then warns or fails as in an implicit one.
      return own(
          execution.verb() == Verb.COMMIT && !execution.shape.chains() ? "COMMIT" : "ROLLBACK");
    }
    if (block == Block.OWN && sql.isAny(0, OPENS)) {
      block = Block.BEING_ADOPTED;
    }
    if (asQuery) {
      FastPath call = current.fastPath;
      return ending(List.of(call == null ? current.sql.query() : call.message()), probed);
    }
    List<OutgoingMessage> pieces =
        ending(List.of(current.sql.parse("", List.of()), BIND, DESCRIBE, EXECUTE), true);
    if (isRun()) {
      pieces.add(SessionRecorder.OWN_SYNC);
    }
    return pieces;
  }

  /** Whether a block of the proxy's own may come ahead of any that the query opens itself. */
  static boolean mayNeedOwnBlock(SimpleQuery query, StatementShapes shapes) {
    return !query.isSingle()
        && IntStream.range(0, query.parts.size())
            .mapToObj(part -> shapes.of(query.readAhead(part)))
            .takeWhile(shape -> !shape.tokens().isAny(0, OPENS))
            .anyMatch(shape -> !shape.verb().isProbed() || noticesABlock(shape));
  }

  private static boolean noticesABlock(StatementShapes.Shape shape) {
    return shape.verb() == Verb.SCHEMA
        || shape.setsConstraints()
        || shape.tokens().isAny(0, NOTICE_A_BLOCK);
  }

  private boolean isRun() {
    return failed || next == query.parts.size();
  }

  /** The current statement's last messages. */
  private List<OutgoingMessage> ending(List<Frame> frames, boolean probed) {
    List<OutgoingMessage> pieces = pieces(frames, probed);
    next++;

    offset += isRun() ? 0 : settings.characters(current().sql);
    goesOn = !isRun() || block == Block.OWN;
    return pieces;
  }

  private List<OutgoingMessage> pieces(List<Frame> frames, boolean probed) {
    boolean last = next == query.parts.size() - 1;
    OutgoingMessage.Audience audience =
        block == Block.BEING_ADOPTED
            ? OutgoingMessage.Audience.SIMPLE_MUTED
            : OutgoingMessage.Audience.SIMPLE;
    var pieces = new ArrayList<OutgoingMessage>(5);
    for (Frame frame : frames) {
      pieces.add(
          new OutgoingMessage(frame, audience, offset, last && (probed || block == Block.OWN)));
    }
    return pieces;
  }

  private List<OutgoingMessage> own(String command) {
    block = Block.OWN;
    current = SimpleQuery.prepared(new Sql(command, false));
    return List.of(
        new OutgoingMessage(current.sql.query(), OutgoingMessage.Audience.PROXY, 0, true));
  }

  /** Gives the client the check's error, and fails its transaction where that error would have. */
  private List<OutgoingMessage> reject(Frame error) {
    recorder.placeholder().fail(SessionRecorder.OWN_SYNC, error);
    if (pipe.status() == 'T') {
      check.repeatRejection();
    }
    return List.of(SessionRecorder.OWN_SYNC);
  }
}
