package reprise.postgres.gateway.record;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import reprise.model.Hashes;
import reprise.pgwire.Backend;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.connection.Pipe;
import reprise.postgres.gateway.statement.SimpleQuery;
import reprise.postgres.gateway.statement.SyntaxOutline;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.sql.text.Sql;

/**
 * Has the server check the syntax of a query of several statements before any of them runs, as it
 * would by itself. It parses the query's {@link SyntaxOutline}, and the query only if that is
 * rejected.
 */
final class SyntaxCheck {
  private static final String INTERRUPTED = "57";

  private final SessionRecorder recorder;
  private final Pipe pipe;
  private final Sql whole;
  private final ReportedSettings settings;
  private final List<String> due = new ArrayList<>();
  private @Nullable SyntaxOutline unseen;
  private @Nullable Frame rejection;
  private long form;

  SyntaxCheck(SessionRecorder recorder, SimpleQuery query, ReportedSettings settings) {
    this.recorder = recorder;
    this.settings = settings;
    pipe = recorder.pipe;
    whole = query.whole;
    SyntaxOutline outline = query.outline;
    if (outline == null) {
      return;
    }
    form = Hashes.of(settings.reading() + outline.text);
    unseen = recorder.recording.shapes.isWellFormed(form) ? null : outline;
    due.addAll(outline.strings);
    if (!query.isAscii() && !settings.takesAsIs(whole)) {
      // Even a comment must be in the client's encoding, and have one in the server's.
      due.add("--" + whole.text().replaceAll("[\r\n]", " "));
    }
  }

  boolean isDue() {
    return unseen != null || !due.isEmpty();
  }

  /** The error that the query gets, once all is answered. */
  @Nullable Frame rejection() {
    return rejection;
  }

  /** A savepoint keeps an error from failing the client's transaction. */
  void send() {
    boolean aborted = recorder.sessionLog.transaction.isAborted();
    boolean last = unseen == null && due.equals(List.of(whole.text()));
    if (unseen != null) {
      boolean quietly = settings.isAtLeast(14) && !aborted;
      due.addAll(quietly ? unseen.asSingleStatements() : List.of(unseen.text));
      unseen = null;
    }
    Pipe.Listener listener = Pipe.muted(reply -> judge(reply, last));
    boolean guarded = recorder.sessionLog.inBlock && !aborted;
    if (guarded) {
      pipe.send(new Frontend.Query("SAVEPOINT reprise_check"), listener);
    }
    due.forEach(text -> pipe.send(new Sql(text, whole.foreign()).parse("", List.of()), listener));
    due.clear();
    pipe.send(new Frontend.Close(false, ""), listener);
    pipe.send(
        Frontend.Signal.SYNC,
        _ -> {
          if (rejection == null && !isDue()) {
            recorder.recording.shapes.noteWellFormed(form);
          }
        });
    if (guarded) {
      pipe.send(new Frontend.Query("ROLLBACK TO reprise_check; RELEASE reprise_check"), listener);
    }
  }

  /** Fails the client's transaction, where the query's own rejection would have. */
  void repeatRejection() {
    pipe.send(whole.parse("", List.of()), Pipe.UNHEARD);
    pipe.send(Frontend.Signal.SYNC, Pipe.UNHEARD);
  }

  /** Parse checks the syntax of a whole text before it objects to there being several commands. */
  private void judge(Frame reply, boolean last) {
    if (rejection != null
        || !(Backend.parse(reply) instanceof Backend.Report error)
        || (error.sqlState().equals("42601")
            && "exec_parse_message".equals(error.fields().get('R')))) {
      return;
    }
    if (last || error.sqlState().startsWith(INTERRUPTED)) {
      rejection = reply.copy();
    } else if (due.isEmpty()) {
      due.add(whole.text());
    }
  }
}
