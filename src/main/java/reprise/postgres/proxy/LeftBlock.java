package reprise.postgres.proxy;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.server.Pipe;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Lexer;

/**
 * Ends the implicit block that a departed tap's probes have left open, at the Query or fast-path
 * call that would have ended the client's transaction.
 */
final class LeftBlock {
  private static final Set<String> NEED_PORTALS =
      Tokens.words("begin start fetch move close select");

  /** A COPY from the client would swallow a Sync behind it. */
  private static final Pattern MAY_COPY = Pattern.compile("(?i)\\bstd(in|out)\\b");

  private final Pipe pipe;
  private final Pipe.Listener client;
  private @Nullable Frame heldTag;

  LeftBlock(Pipe pipe, Pipe.Listener client) {
    this.pipe = pipe;
    this.client = client;
  }

  /** The Sync goes first, unless that would drop a portal which the request may use or keep. */
  void endWith(Frame request) {
    String text = SessionMemory.textOf(request);
    List<String> statements =
        Weight.isLarge(text) || MAY_COPY.matcher(text).find() ? List.of() : Lexer.statements(text);
    if (request.missingBytes() == 0
        && statements.stream().anyMatch(it -> Tokens.of(it).isAny(0, NEED_PORTALS))) {
      boolean single = statements.size() == 1;
      pipe.send(request, reply -> answered(reply, single));
      // Right behind a Query, a Sync would end the block and commit nothing.
      pipe.send(new Frontend.Parse("", "", List.of()), this::parsed);
      pipe.send(new Frontend.Close(false, ""), Pipe.UNHEARD);
      pipe.send(Frontend.Signal.SYNC, this::committed);
    } else {
      pipe.send(Frontend.Signal.SYNC, Pipe.muted(this::showIfError));
      pipe.send(request, client);
    }
  }

  /** A single statement's tag waits for the commit. The server commits several by itself. */
  private void answered(Frame reply, boolean single) {
    if (reply.type() == 'Z') {
      return;
    }
    showTag();
    if (reply.type() == 'C' && single) {
      heldTag = reply.copy();
    } else {
      client.reply(reply);
    }
  }

  /** A late cancel matters only if the Query has left work for it to undo. */
  private void parsed(Frame reply) {
    if (reply.type() == 'E' && pipe.status() == 'T') {
      committed(reply);
    }
  }

  private void committed(Frame reply) {
    if (reply.type() == 'E') {
      heldTag = null;
    }
    showTag();
    client.reply(reply);
  }

  private void showTag() {
    if (heldTag != null) {
      client.reply(heldTag);
      heldTag = null;
    }
  }

  private void showIfError(Frame reply) {
    if (reply.type() == 'E') {
      client.reply(reply);
    }
  }
}
