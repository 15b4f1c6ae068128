package reprise.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a request returned, as text.
 *
 * @param sqlState the error's code, or null on success
 * @param message the error's message, or null on success and when values are left out
 * @param rowCount rows returned, or affected by a statement that returns none
 * @param rows some or all of them; null is SQL's NULL
 * @param mended how its writes differed from production's before they were replaced, or null if
 *     they did not. It is empty when values are left out.
 */
public record Result(
    @Nullable String sqlState,
    @Nullable String message,
    long rowCount,
    List<List<@Nullable String>> rows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String mended) {
  Result(
      @Nullable String sqlState,
      @Nullable String message,
      long rowCount,
      List<List<@Nullable String>> rows) {
    this(sqlState, message, rowCount, rows, null);
  }

  /** The row count or the error, in a few words. */
  public String summary() {
    if (sqlState == null) {
      return (rowCount == 0 ? "success, no rows" : Words.count(rowCount, "row", "rows"))
          + (mended == null ? "" : ", and a mended write");
    }
    return Words.visible("error " + sqlState + (message == null ? "" : ": " + message));
  }

  /** How the replay's result differs from this one of production, in words that hold no value. */
  String differenceFrom(Result actual) {
    if (!Objects.equals(sqlState, actual.sqlState) || rowCount != actual.rowCount) {
      return withoutValues().summary()
          + " in production, and "
          + actual.withoutValues().summary()
          + " in the replay";
    }
    if (actual.mended != null) {
      return "it wrote other values or rows than in production, and was mended";
    }
    for (int row = 0; row < Math.min(rows.size(), actual.rows.size()); row++) {
      int column = Arrays.mismatch(rows.get(row).toArray(), actual.rows.get(row).toArray());
      if (column >= 0) {
        return "row " + (row + 1) + " differs in column " + (column + 1);
      }
    }
    return "the difference is not in the rows that were kept";
  }

  Result withoutValues() {
    return new Result(sqlState, null, rowCount, List.of(), mended == null ? null : "");
  }

  /**
   * With at most that many rows. If there are more, it keeps those that the other result lacks, or
   * else those that are in another place there.
   */
  Result shortened(int limit, @Nullable Result other) {
    if (rows.size() <= limit) {
      return this;
    }
    var kept = new ArrayList<>(rows);
    if (other != null && !other.rows.containsAll(rows)) {
      kept.removeAll(other.rows);
    } else if (other != null && !other.rows.equals(rows)) {
      int alike = 0;
      while (alike < Math.min(rows.size() - 1, other.rows.size())
          && rows.get(alike).equals(other.rows.get(alike))) {
        alike++;
      }
      kept.subList(0, alike).clear();
    }
    return new Result(
        sqlState,
        message,
        rowCount,
        List.copyOf(kept.subList(0, Math.min(limit, kept.size()))),
        mended);
  }
}
