package reprise.postgres.proxy;

import org.jspecify.annotations.Nullable;
import reprise.postgres.text.OrderBy;
import reprise.postgres.text.Tokens;

/** A statement's {@link OrderBy}, which is worked out again only when its columns change. */
final class Sorting {
  private final Tokens tokens;
  private final boolean plainText;
  private @Nullable OrderBy orderBy;
  private long described;

  Sorting(Tokens tokens, boolean plainText) {
    this.tokens = tokens;
    this.plainText = plainText;
  }

  OrderBy of(Description result) {
    if (orderBy == null || described != result.hash()) {
      orderBy = OrderBy.of(tokens, result.columns(), plainText);
      described = result.hash();
    }
    return orderBy;
  }
}
