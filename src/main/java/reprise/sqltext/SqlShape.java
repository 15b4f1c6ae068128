package reprise.sqltext;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the executions of a statement share, apart from the comments that tracing puts around each.
 * {@code lead + text + tail}, with the literals spliced in, is exactly what the client sent.
 *
 * @param literals as a {@link Template}'s arguments
 * @param tail may hold the statement's semicolon
 */
public record SqlShape(String lead, String text, String tail, List<byte @Nullable []> literals) {
  /** For a simple query: its literals become parameters, as in a {@link Template}. */
  public static SqlShape ofQuery(String sql) {
    SqlShape bare = of(sql);
    Template template = Template.of(bare.text);
    return new SqlShape(bare.lead, template.statement().text(), bare.tail, template.arguments());
  }

  /** Takes off the comments at both ends. Literals stay, and so do comments between tokens. */
  public static SqlShape of(String sql) {
    if (!mayLoseComments(sql)) {
      return new SqlShape("", sql, "", List.of());
    }
    var ends = new Ends();
    Lexer.forEach(sql, ends);
    int start = Math.min(ends.start, ends.end);
    return new SqlShape(
        sql.substring(0, start),
        sql.substring(start, ends.end),
        sql.substring(ends.end),
        List.of());
  }

  /**
   * A text with the same tokens and no comment, which is a safe key for anything that is read from
   * tokens. It is the same string if there is nothing to take out.
   */
  public static String key(String sql) {
    if (!mayLoseComments(sql)) {
      return sql;
    }
    var copy = new Copy(sql);
    Lexer.forEach(sql, copy);
    return copy.finish();
  }

  /** After {@code \'}, a setting decides whether what follows is a comment or a string. */
  private static boolean mayLoseComments(String sql) {
    return (sql.contains("/*") || sql.contains("--")) && !sql.contains("\\'");
  }

  private static final class Ends implements Consumer<Token> {
    int start = Integer.MAX_VALUE;
    int end;

    @Override
    public void accept(Token token) {
      start = Math.min(start, token.start());
      end = token.is(";") ? end : token.end();
    }
  }

  /** Copies the runs of tokens between comments, with a space for each break. */
  private static final class Copy implements Consumer<Token> {
    private final String sql;
    private final StringBuilder earlier = new StringBuilder(0);
    private int start;
    private int end;

    Copy(String sql) {
      this.sql = sql;
    }

    @Override
    public void accept(Token token) {
      if (end == 0) {
        start = token.start();
      } else if (token.start() - end > 1 && !sql.substring(end, token.start()).isBlank()) {
        earlier.append(sql, start, end).append(' ');
        start = token.start();
      }
      end = token.end();
    }

    String finish() {
      String last = sql.substring(start, end);
      return earlier.isEmpty() ? last : earlier + last;
    }
  }
}
