package reprise.postgres.sql.text;

import java.util.Set;
import java.util.stream.IntStream;

/** The calls in a statement's own text that read the running clock or make up a UUID. */
public final class FreshCalls {
  public static final Set<String> CLOCKS = Tokens.words("clock_timestamp statement_timestamp");
  public static final Set<String> UUIDS =
      Tokens.words(
          "gen_random_uuid uuidv4 uuidv7 uuid_generate_v1 uuid_generate_v1mc uuid_generate_v4");

  private FreshCalls() {}

  public static boolean isOne(String function) {
    return CLOCKS.contains(function) || UUIDS.contains(function);
  }

  /** The indexes of their functions' names. */
  public static int[] in(Tokens sql) {
    return IntStream.range(0, sql.size())
        .filter(i -> isOne(sql.name(i)) && sql.is(i + 1, "(", ")"))
        .toArray();
  }

  /** Has each give the value that a replay hands out for it. It is still called. */
  public static String withStandIns(String text) {
    Tokens sql = Tokens.of(text);
    var out = new StringBuilder();
    int copied = 0;
    int number = 0;
    for (int name : in(sql)) {
      int first = name;
      while (sql.is(first - 1, ".")) {
        first -= 2;
      }
      int start = sql.get(first).start();
      out.append(text, copied, start).append(" reprise.stored(").append(++number).append(", ");
      copied = sql.get(name + 2).end();
      out.append(text, start, copied).append(')');
    }
    return out.append(text, copied, text.length()).toString();
  }
}
