package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.statement.FastPath;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.gateway.wire.OutgoingMessage;
import reprise.postgres.gateway.wire.PendingCancel;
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
 *
 * <p>A pooler may hand the connection on at any ReadyForQuery outside a block, so none comes
 * between the parts. One in statement mode ends the session at any inside a block. Until that mode
 * is ruled out, all parts go as one pipeline.
 */
final class QuerySplitter {
  private static final Frame BIND =
      OutgoingMessage.frameOf(new Frontend.Bind("", "", List.of(), List.of(), List.of()));
  private static final Frame DESCRIBE = OutgoingMessage.frameOf(new Frontend.Describe(true, ""));
  private static final Frame EXECUTE = OutgoingMessage.frameOf(new Frontend.Execute("", 0));
  static final Set<String> OPENS = Tokens.words("begin start");
  private static final Set<String> OF_SETTINGS = Tokens.words("set reset show");
  private static final Set<String> NOTICE_A_BLOCK = Tokens.words("declare call do");

  /** The transaction block that stands in for the Query's implicit one. */
  private enum Block {
    NONE,
    OWN,
    /** The client's BEGIN has gone into it. Unless that fails, the block is the client's. */
    BEING_ADOPTED,

    /** Its COMMIT or ROLLBACK has gone. */
    ENDING
  }

  /** Whether its one statement goes as a Query with no block, whatever it is. */
  boolean commitsItself;

  /** Set if its one statement is a {@link PassiveRead} that goes as it came. */
  @Nullable ProbedExecution passive;

  private final SessionRecorder recorder;
  private final Pipe pipe;
  private final SimpleQuery query;
  private final ReportedSettings settings;
  private final SyntaxCheck check;
  private final RuleCheck rules;
  private final boolean pooled;
  private final boolean onePipeline;
  private @Nullable ParsedStatement current;
  private int next;
  private int offset;
  private boolean failed;
  private Block block = Block.NONE;

  /** Whether the proxy has done the work of the last part, a COMMIT with no BEGIN. */
  private boolean committed;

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
    rules = new RuleCheck(recorder, query);
    pooled = recorder.recording.hazards.pooled();
    onePipeline = !recorder.mayOpenBlock() && !query.isSingle();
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

  /** Whether its work is committed, so that a cancel comes too late. */
  boolean hasEnded() {
    return committed;
  }

  /** Takes an error. If that is from a cancel which came too late, the last part goes again. */
  boolean repeatsAfter(Frame error) {
    boolean late =
        committed
            && ((Backend.Report) Backend.parse(error)).sqlState().equals(PendingCancel.CANCELED);
    next -= late ? 1 : 0;
    return late;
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
    committed |= block == Block.ENDING && !failed && isLast();
    if ((block != Block.OWN && !failed) || pipe.status() == 'I') {
      block = Block.NONE;
    }
    return isRun() && pipe.isSettled() && block == Block.NONE && !keptBusy;
  }

  /** What goes next, once all before it is answered. It may be nothing yet. */
  List<OutgoingMessage> proceed() {
    if (block != Block.NONE) {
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
    if (rules.isDue(next, execution)) {
      return rules.send(next, offset, execution);
    }
    if (!rules.hasPassed()) {
      return giveUp();
    }
    passive = query.isSingle() && !commitsItself && execution.goesPassively() ? execution : null;
    boolean probed = passive == null && !execution.needsNoProbe();
    boolean asQuery = commitsItself || (!onePipeline && (!probed || execution.isProbedAsAQuery()));
    Tokens sql = execution.tokens();
    if (!sql.isAny(0, SimpleQuery.CONTROL)) {
      // Behind a pooler, a write goes only once its block is known to be open.
      boolean needsBlock =
          query.isSingle()
              ? pooled && asQuery && probed && !isFastPath()
              : asQuery || noticesABlock(execution.shape);
      if (needsBlock && !recorder.sessionLog.inBlock) {
        return own("BEGIN");
      }
    } else if (block == Block.OWN && !sql.isAny(0, OPENS)) {
      // Outside any block, the client's statement then warns or fails as in an implicit one.
      return endOwnBlock(
          execution.verb() == Verb.COMMIT && !execution.shape.chains() ? "COMMIT" : "ROLLBACK");
    }
    if (block == Block.OWN && sql.isAny(0, OPENS)) {
      block = Block.BEING_ADOPTED;
    }
    if (asQuery && !(pooled && endsABlock(execution.shape) && !isLast())) {
      FastPath call = current.fastPath;
      return ending(
          List.of(call == null ? current.sql.query() : call.message()),
          probed,
          block == Block.BEING_ADOPTED);
    }
    boolean warns = sql.is(0, "set", "local") && !recorder.sessionLog.inBlock;
    List<OutgoingMessage> pieces = ending(extended(), true, warns);
    if (isRun()) {
      pieces.add(SessionRecorder.OWN_SYNC);
    }
    return pieces;
  }

  /** Whether each part does the same as extended messages, with no block of the proxy's own. */
  static boolean fitsOnePipeline(SimpleQuery query, StatementShapes shapes) {
    boolean inBlock = false;
    for (int i = 0; i < query.parts.size(); i++) {
      ParsedStatement part = query.readAhead(i);
      StatementShapes.Shape shape = shapes.of(part);
      Tokens sql = shape.tokens();
      boolean fitsOutside =
          shape.verb().isProbed()
              || sql.isAny(0, SimpleQuery.CONTROL)
              || (shape.verb() == Verb.SESSION && sql.isAny(0, OF_SETTINGS));
      if (shape.fetches()
          || ProbedExecution.lacksArguments(part, shape)
          || (!inBlock && (!fitsOutside || noticesABlock(shape)))) {
        return false;
      }
      inBlock = endsABlock(shape) ? shape.chains() : inBlock || sql.isAny(0, OPENS);
    }
    return true;
  }

  private static boolean endsABlock(StatementShapes.Shape shape) {
    return shape.verb().endsTransaction() || shape.verb() == Verb.TWO_PHASE;
  }

  private static boolean noticesABlock(StatementShapes.Shape shape) {
    return shape.verb() == Verb.SCHEMA
        || shape.setsConstraints()
        || shape.tokens().isAny(0, NOTICE_A_BLOCK);
  }

  private boolean isRun() {
    return failed || next == query.parts.size();
  }

  private boolean isLast() {
    return next == query.parts.size() - 1;
  }

  private List<Frame> extended() {
    return List.of(current().sql.parse("", List.of()), BIND, DESCRIBE, EXECUTE);
  }

  /**
   * The current statement's last messages. {@code muted} is for one that would warn of its block.
   */
  private List<OutgoingMessage> ending(List<Frame> frames, boolean probed, boolean muted) {
    List<OutgoingMessage> pieces = pieces(frames, probed, muted);
    next++;

    offset += isRun() ? 0 : settings.characters(current().sql);
    goesOn = !isRun() || block == Block.OWN;
    return pieces;
  }

  private List<OutgoingMessage> pieces(List<Frame> frames, boolean probed, boolean muted) {
    boolean last = isLast();
    OutgoingMessage.Audience audience =
        muted ? OutgoingMessage.Audience.SIMPLE_MUTED : OutgoingMessage.Audience.SIMPLE;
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

  private List<OutgoingMessage> endOwnBlock(String command) {
    List<OutgoingMessage> asQuery = own(command);
    block = Block.ENDING;
    return pooled
        ? extended().stream()
            .map(it -> new OutgoingMessage(it, OutgoingMessage.Audience.PROXY, 0, true))
            .toList()
        : asQuery;
  }

  /** From PostgreSQL 18 on, the check has opened an implicit block that a Query would not end. */
  private List<OutgoingMessage> giveUp() {
    if (next > 0) {
      String rest = String.join("", query.parts.subList(next, query.parts.size()));
      recorder.passRest(new Sql(rest, query.whole.foreign()), offset, RuleCheck.FAILED);
      return List.of();
    }
    if (settings.isAtLeast(18) && !pipe.isSettled()) {
      return List.of(SessionRecorder.OWN_SYNC);
    }
    recorder.passWhole(query, RuleCheck.FAILED);
    return List.of();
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
