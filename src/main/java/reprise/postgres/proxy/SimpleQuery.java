package reprise.postgres.proxy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import reprise.model.Hashes;
import reprise.pgwire.Frame;
import reprise.pgwire.Frontend;
import reprise.postgres.text.Sql;
import reprise.postgres.text.Tokens;
import reprise.postgres.text.Verb;
import reprise.sqltext.Lexer;
import reprise.sqltext.Template;

/**
 * Restates a simple Query as the extended messages that do the same, with the same text, so that
 * probes can go between its statements and between each one's Bind and Execute.
 */
final class SimpleQuery {
  private static final Frame BIND =
      Piece.frameOf(new Frontend.Bind("", "", List.of(), List.of(), List.of()));
  private static final Frame DESCRIBE = Piece.frameOf(new Frontend.Describe(true, ""));
  private static final Frame EXECUTE = Piece.frameOf(new Frontend.Execute("", 0));
  private static final Frame SYNC = Piece.frameOf(Frontend.Signal.SYNC);
  private static final Set<String> CONTROL =
      Tokens.words("begin start commit end rollback abort savepoint release");

  private final Sql query;
  private final List<String> parts = new ArrayList<>(1);

  /** Cuts the text where each statement begins, and loses none of it. */
  SimpleQuery(Sql query) {
    this.query = query;
    String text = query.text();
    int semicolon = text.indexOf(';');
    int from = 0;
    if (semicolon >= 0 && semicolon < text.stripTrailing().length() - 1) {
      Tokens tokens = Tokens.of(text);
      int next = 0;
      for (String statement : Lexer.statements(text)) {
        boolean first = next == 0;
        while (tokens.is(next, ";")) {
          next++;
        }
        if (!first) {
          parts.add(text.substring(from, tokens.get(next).start()));
          from = tokens.get(next).start();
        }
        next += Tokens.of(statement).size();
      }
    }
    parts.add(text.substring(from));
  }

  boolean isSingle() {
    return parts.size() == 1;
  }

  /** A hash of the text without its literals. */
  long form() {
    long hash = 0;
    for (String part : parts) {
      hash = Hashes.of(hash, Hashes.of(Template.of(part).statement().text()));
    }
    return hash;
  }

  /** {@code idle} tells that no transaction is open. */
  List<Piece> pieces(boolean idle) {
    var pieces = new ArrayList<Piece>();
    boolean block = idle && !isSingle() && needsBlock();
    if (block) {
      pieces.add(new Piece(new Frontend.Query("BEGIN"), Piece.Audience.PROXY));
    }
    int offset = 0;
    for (int i = 0; i < parts.size(); i++) {
      String part = parts.get(i);
      Frame parse = new Sql(part, query.foreign()).parse("", List.of());
      for (Frame frame : List.of(parse, BIND, DESCRIBE, EXECUTE)) {
        pieces.add(new Piece(frame, Piece.Audience.SIMPLE, offset, i == parts.size() - 1));
      }
      offset += part.codePointCount(0, part.length());
    }
    pieces.add(new Piece(SYNC, block ? Piece.Audience.PROXY : Piece.Audience.SIMPLE));
    if (block) {
      pieces.add(new Piece(new Frontend.Query("COMMIT"), Piece.Audience.PROXY_THEN_READY));
    }
    return pieces;
  }

  /**
   * A Query's statements share a transaction that counts as a block, and a pipeline's do not. Only
   * statements other than plain reads and writes can tell.
   */
  private boolean needsBlock() {
    List<Tokens> statements = parts.stream().map(Tokens::of).toList();
    return statements.stream().noneMatch(sql -> sql.isAny(0, CONTROL))
        && statements.stream()
            .anyMatch(sql -> !Verb.of(sql).isProbed() || sql.is(0, "declare") || sql.is(0, "call"));
  }
}
