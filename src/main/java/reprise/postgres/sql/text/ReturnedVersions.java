package reprise.postgres.sql.text;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * From PostgreSQL 18 on, RETURNING may show a row as it was before the write. The server gives such
 * a column the same origin as the new value.
 */
public final class ReturnedVersions {
  private ReturnedVersions() {}

  /** A DELETE returns old rows anyway. */
  public static boolean mayBeOld(Tokens sql) {
    return !sql.is(0, "delete")
        && sql.has("returning")
        && (sql.has("returning", "with") || namesOld(sql));
  }

  /** The places in its result that surely do not. */
  public static IntStream newOnes(Tokens sql) {
    Tokens list = sql.from(sql.find(0, Set.of("returning")) + 1);
    if (list.is(0, "with") || list.has("*")) {
      return IntStream.empty();
    }
    List<Tokens> items = list.split(",");
    return IntStream.range(0, items.size()).filter(it -> !namesOld(items.get(it)));
  }

  private static boolean namesOld(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(i -> sql.name(i).equals("old") && sql.is(i + 1, "."));
  }
}
