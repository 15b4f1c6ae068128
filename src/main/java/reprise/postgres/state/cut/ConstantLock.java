package reprise.postgres.state.cut;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import reprise.model.ByteWriter;
import reprise.model.Outcome;
import reprise.model.OutcomeBuilder;
import reprise.model.Statement;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * A statement that only takes or frees one advisory lock, whose key needs no row and no user's
 * code. So a slice can take that lock again, on any connection.
 *
 * @param function its name, behind {@code pg_}
 * @param key the text of its arguments
 */
public record ConstantLock(
    Statement statement, List<byte @Nullable []> arguments, String function, String key) {
  private static final Pattern FUNCTION =
      Pattern.compile("pg_(try_)?advisory_(xact_)?(un)?lock(_shared)?");
  private static final Set<String> OF_A_KEY =
      Tokens.words("( ) , - :: hashtext bigint int integer int4 int8 text");
  private static final Set<Token.Kind> VALUES =
      Set.of(Token.Kind.NUMBER, Token.Kind.STRING, Token.Kind.PARAMETER);

  public static Optional<ConstantLock> of(Statement statement, List<byte @Nullable []> arguments) {
    Tokens sql = Tokens.of(statement.text());
    int name = sql.is(1, "pg_catalog", ".") ? 3 : 1;
    if (!sql.is(0, "select")
        || !sql.is(name + 1, "(")
        || !FUNCTION.matcher(sql.name(name)).matches()) {
      return Optional.empty();
    }
    Tokens key = sql.inside(name + 1);
    int next = name + key.size() + 3;
    next += sql.is(next, "as") ? 2 : 0;
    next += sql.is(next, ";") ? 1 : 0;
    boolean constant =
        next == sql.size()
            && statement.parameterTypes().stream()
                .allMatch(it -> it >= 0 && it < Catalog.FIRST_USER_OID)
            && IntStream.range(0, key.size())
                .allMatch(i -> key.isAny(i, OF_A_KEY) || VALUES.contains(key.get(i).kind()));
    return constant && key.size() > 0
        ? Optional.of(
            new ConstantLock(statement, arguments, sql.name(name).substring(3), key.text()))
        : Optional.empty();
  }

  public boolean frees() {
    return function.contains("unlock");
  }

  public boolean outlastsTransaction() {
    return !function.contains("xact");
  }

  private boolean isShared() {
    return function.endsWith("_shared");
  }

  /** Two with the same are of one lock, in one mode. */
  public String name() {
    return isShared()
        + key
        + statement.parameterFormats()
        + arguments.stream().map(Arrays::toString).toList();
  }

  /** Whether a shared lock of another session would give it the result that it had. */
  public boolean wasTurnedAway(Outcome outcome) {
    // A plan has only the digest of its one cell, which is false as text or in binary.
    return function.startsWith("try_")
        && !isShared()
        && !outcome.failed()
        && Stream.of((byte) 'f', (byte) 0).anyMatch(it -> digestOf(it) == outcome.digest());
  }

  private static long digestOf(byte cell) {
    byte[] row = new ByteWriter().int16(1).int32(1).int8(cell).toArray();
    var result = new OutcomeBuilder();
    result.row(row, 0, row.length);
    return result.succeeded(1, 0).digest();
  }

  /** Takes its lock for the session, and waits for it if need be. */
  public Statement again() {
    return calling(isShared() ? "advisory_lock_shared" : "advisory_lock");
  }

  /** Keeps it from getting its lock, until the transaction ends. */
  public Statement rival() {
    return calling("try_advisory_xact_lock_shared");
  }

  private Statement calling(String other) {
    return new Statement(
        "SELECT pg_catalog.pg_%s(%s)".formatted(other, key),
        statement.inline(),
        statement.parameterTypes(),
        statement.parameterFormats(),
        List.of(),
        List.of());
  }
}
