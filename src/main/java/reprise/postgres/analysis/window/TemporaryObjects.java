package reprise.postgres.analysis.window;

import java.util.Set;
import java.util.stream.IntStream;
import reprise.postgres.sql.text.Tokens;

/** Tells the definitions of temporary objects. */
public final class TemporaryObjects {
  private static final Set<String> TEMPORARY = Tokens.words("temp temporary");

  private static final Set<String> BEFORE_TEMPORARY =
      Tokens.words("create replace local global into");

  private TemporaryObjects() {}

  public static boolean areMadeBy(Tokens sql) {
    return IntStream.range(0, sql.size())
        .anyMatch(i -> sql.isAny(i, TEMPORARY) && sql.isAny(i - 1, BEFORE_TEMPORARY));
  }
}
