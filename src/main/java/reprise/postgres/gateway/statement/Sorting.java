package reprise.postgres.gateway.statement;

import org.jspecify.annotations.Nullable;
import reprise.postgres.sql.text.OrderBy;
import reprise.postgres.sql.text.Tokens;

/** A statement's {@link OrderBy}, which is worked out again only when its columns change. */
public final class Sorting {
  private final Tokens tokens;
  private final boolean plainText;
  private @Nullable OrderBy orderBy;
  private long described;

  Sorting(Tokens tokens, boolean plainText) {
    this.tokens = tokens;
    this.plainText = plainText;
  }

  public OrderBy of(ResultDescription result) {
    if (orderBy == null || described != result.hash()) {
      orderBy = OrderBy.of(tokens, result.columns(), plainText);
      described = result.hash();
    }
    return orderBy;
  }
}
