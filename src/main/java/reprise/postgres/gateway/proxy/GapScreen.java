package reprise.postgres.gateway.proxy;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Done;
import reprise.model.Failure;
import reprise.pgwire.Frame;
import reprise.postgres.gateway.record.Recording;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.statement.Skim;
import reprise.postgres.gateway.wire.ReportedSettings;
import reprise.postgres.sql.text.Sql;
import reprise.runtime.Futures;

/**
 * Looks at each message that a session sends unrecorded, since what it changes concerns all that
 * are probed, now or later. The message waits meanwhile.
 */
final class GapScreen {
  private static final String UNREAD =
      "a client's statement was too large to read, and may have changed the schema or rights";

  private final Worker worker;
  private final ReportedSettings reported;
  private final Runnable advance;

  /** That of the client's next message, or of its next part. */
  private @Nullable CompletableFuture<Done> announcement;

  /** Set amid a text that comes in parts, and is harmless so far. */
  private @Nullable Skim skim;

  private int unseen;

  GapScreen(Worker worker, ReportedSettings reported, Runnable advance) {
    this.worker = worker;
    this.reported = reported;
    this.advance = advance;
  }

  /** Whether the next message may go. If not, the session is advanced once it may. */
  boolean admits(Frame next, Recording recording) {
    return announcement == null ? await(announce(next, recording)) : announcement.isDone();
  }

  /** The same for a later part of a message. */
  boolean admitsPart(Frame next) {
    return announcement == null ? await(skimPart(next, next.offset())) : announcement.isDone();
  }

  /** The message or part has gone. */
  void taken() {
    announcement = null;
  }

  private boolean await(CompletableFuture<Done> work) {
    announcement = work;
    boolean done = work.isDone();
    if (!done) {
      Futures.detach(worker.env, work.thenRunAsync(advance, worker.env));
    }
    return done;
  }

  private CompletableFuture<Done> announce(Frame message, Recording recording) {
    if (message.missingBytes() > 0) {
      skim = message.type() == 'Q' || message.type() == 'P' ? new Skim() : null;
      unseen = message.missingBytes() + message.length();
      return skimPart(message, message.bodyOffset());
    }
    Sql sql = MessageScreen.textOf(message, null);
    if (sql == null) {
      return Futures.done();
    }
    if (!ParseCost.isLarge(sql.text())) {
      return new Preview(sql, false, recording, reported).announce(worker, recording);
    }
    return worker.env.offload(() -> announceLarge(sql, recording)).thenCompose(known -> known);
  }

  private CompletableFuture<Done> announceLarge(Sql sql, Recording recording) {
    var texts = new LargeTexts(worker.commons.budget());
    try {
      return texts
          .read(sql.text(), () -> new Preview(sql, false, recording, reported))
          .announce(worker, recording);
    } catch (Failure unreadable) {
      var whole = new Skim();
      sql.text().chars().forEach(whole::take);
      return whole.mayDefine() ? worker.commons.veto().announce(UNREAD) : Futures.done();
    } finally {
      texts.release();
    }
  }

  private CompletableFuture<Done> skimPart(Frame part, int from) {
    if (skim == null) {
      return Futures.done();
    }
    for (int at = from; at < part.offset() + part.length(); at++) {
      skim.take(part.bytes()[at]);
    }
    boolean defines = skim.mayDefine();
    unseen -= part.length();
    skim = defines || unseen == 0 ? null : skim;
    return defines ? worker.commons.veto().announce(UNREAD) : Futures.done();
  }
}
