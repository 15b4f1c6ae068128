package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;

/**
 * Runs a simple Query one statement at a time, with the same text. Writes and those that need no
 * probes go as Queries of their own, and the others as extended messages.
 *
 * <p>The server parses all of a Query before it runs any of it, and puts its statements in an
 * implicit block. A {@link SyntaxCheck} stands in for the one, and a block of the proxy's own for
 * the other.
 */
final class Restatement {
  private static final Frame BIND =
      Piece.frameOf(new Frontend.Bind("", "", List.of(), List.of(), List.of()));
  private static final Frame DESCRIBE = Piece.frameOf(new Frontend.Describe(true, ""));
  private static final Frame EXECUTE = Piece.frameOf(new Frontend.Execute("", 0));
  private static final Set<String> OPENS = Tokens.words("begin start");
  private static final Set<String> NOTICE_A_BLOCK = Tokens.words("declare call do");

  private final Tap tap;
  private final Pipe pipe;
  private final SimpleQuery query;
  private final ReportedSettings settings;
  private final SyntaxCheck check;
  private @Nullable Prepared current;
  private int next;
  private int offset;
  private boolean failed;
  private boolean ownBlock;

  /** Whether the last statement was a BEGIN, which makes the proxy's block the client's. */
  private boolean adopted;

  /** Whether more is to be sent after what was last handed out, unless that fails. */
  private boolean goesOn;

  /** Whether the server's timers for an idle session are off, and only a Sync sets them again. */
  private boolean keptBusy;

  Restatement(Tap tap, SimpleQuery query, ReportedSettings settings) {
    this.tap = tap;
    this.query = query;
    this.settings = settings;
    pipe = tap.pipe;
    check = new SyntaxCheck(tap, query, settings);
  }

  /** The statement of the pieces that were last handed out. */
  Prepared current() {
    return Objects.requireNonNull(current);
  }

  /** The client has got an error, so the rest does not run. */
  void fail() {
    failed = true;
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
    ownBlock &= (failed || !adopted) && pipe.status() != 'I';
    return isRun() && pipe.isSettled() && !ownBlock && !keptBusy;
  }

  /** What goes next, once all before it is answered. It may be nothing yet. */
  List<Piece> proceed() {
    adopted = false;
    goesOn = !isRun() || (ownBlock && !pipe.isSettled());
    if (isRun()) {
      return ownBlock && pipe.isSettled() ? own("COMMIT") : List.of(Tap.OWN_SYNC);
    }

    Frame rejection = check.rejection();
    if (rejection != null) {
      return reject(rejection);
    }
    if (check.isDue()) {
      if (!tap.diary.inBlock && !pipe.isSettled()) {
        return own("BEGIN");
      }
      check.send();
      sentLast();
      return List.of();
    }

    current = query.statement(next);
    var execution = new Execution(tap, current);
    boolean probed = !execution.needsNoProbe();
    boolean asQuery = !probed || execution.isProbedAsAQuery();
    Tokens sql = execution.tokens();

    if (!sql.isAny(0, SimpleQuery.CONTROL)) {
      boolean needsBlock = asQuery || noticesABlock(execution.shape);
      if (needsBlock && !query.isSingle() && !tap.diary.inBlock) {
        return own("BEGIN");
      }
    } else if (ownBlock && !sql.isAny(0, OPENS)) {
      // Outside any block, the client's statement then warns or fails as in an implicit one.
      return own(
          execution.verb() == Verb.COMMIT && !execution.shape.chains() ? "COMMIT" : "ROLLBACK");
    }
    adopted = ownBlock && sql.isAny(0, OPENS);
    if (asQuery) {
      return ending(List.of(current.sql.query()), probed);
    }
    List<Piece> pieces =
        ending(List.of(current.sql.parse("", List.of()), BIND, DESCRIBE, EXECUTE), true);
    if (isRun()) {
      pieces.add(Tap.OWN_SYNC);
    }
    return pieces;
  }

  /** Whether a block of the proxy's own may come ahead of any that the query opens itself. */
  static boolean mayNeedOwnBlock(SimpleQuery query, Shapes shapes) {
    return !query.isSingle()
        && IntStream.range(0, query.parts.size())
            .mapToObj(part -> shapes.of(query.readAhead(part)))
            .takeWhile(shape -> !shape.tokens().isAny(0, OPENS))
            .anyMatch(shape -> !shape.verb().isProbed() || noticesABlock(shape));
  }

  private static boolean noticesABlock(Shapes.Shape shape) {
    return shape.verb() == Verb.SCHEMA
        || shape.setsConstraints()
        || shape.tokens().isAny(0, NOTICE_A_BLOCK);
  }

  private boolean isRun() {
    return failed || next == query.parts.size();
  }

  /** The current statement's last messages. */
  private List<Piece> ending(List<Frame> frames, boolean probed) {
    List<Piece> pieces = pieces(frames, probed);
    next++;

    offset += isRun() ? 0 : settings.characters(current().sql);
    goesOn = !isRun() || (ownBlock && !adopted);
    return pieces;
  }

  private List<Piece> pieces(List<Frame> frames, boolean probed) {
    boolean last = next == query.parts.size() - 1;
    Piece.Audience audience = adopted ? Piece.Audience.SIMPLE_MUTED : Piece.Audience.SIMPLE;
    var pieces = new ArrayList<Piece>(5);
    for (Frame frame : frames) {
      pieces.add(new Piece(frame, audience, offset, last && (probed || (ownBlock && !adopted))));
    }
    return pieces;
  }

  private List<Piece> own(String command) {
    ownBlock = true;
    current = SimpleQuery.prepared(new Sql(command, false));
    return List.of(new Piece(current.sql.query(), Piece.Audience.PROXY, 0, true));
  }

  /** Gives the client the check's error, and fails its transaction where that error would have. */
  private List<Piece> reject(Frame error) {
    tap.stray().fail(Tap.OWN_SYNC, error);
    if (pipe.status() == 'T') {
      check.repeatRejection();
    }
    return List.of(Tap.OWN_SYNC);
  }
}
