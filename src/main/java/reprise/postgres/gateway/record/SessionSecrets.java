package reprise.postgres.gateway.record;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import reprise.model.Outcome;
import reprise.postgres.gateway.redact.PasswordExposures;
import reprise.postgres.gateway.statement.ParseCost;
import reprise.postgres.gateway.statement.ParsedStatement;
import reprise.postgres.gateway.statement.StatementShapes;
import reprise.postgres.raw.Exposure;
import reprise.postgres.sql.text.PasswordMask;
import reprise.postgres.sql.text.Spliced;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Tells which of a session's statements may hold a password, if only as arguments of EXECUTE, and
 * keeps those of the server out of results.
 */
final class SessionSecrets {
  private static final Set<String> RUN_EARLIER_CODE = Tokens.words("execute fetch");
  private static final Set<String> BEGIN_TEXT = Tokens.words("format concat concat_ws case");

  private final StatementShapes shapes;
  private final PasswordExposures exposures;
  private final SessionMemory memory;

  /** A name outlasts its statement, since an EXECUTE that fails has its arguments all the same. */
  private final Set<String> names = new HashSet<>();

  /** The text of each PREPARE that is not large, by its name. What it leads to may change. */
  private final Map<String, String> prepares = new HashMap<>();

  /** The worst of the session so far, which a cursor or a prepared statement may still have. */
  private Exposure lingering = Exposure.NONE;

  SessionSecrets(StatementShapes shapes, PasswordExposures exposures, SessionMemory memory) {
    this.shapes = shapes;
    this.exposures = exposures;
    this.memory = memory;
  }

  /** Takes a PREPARE from before the capture, and returns what may be recorded of it. */
  String earlier(String prepare) {
    StatementShapes.Shape shape = shapes.of(prepare);
    lingering = lingering.or(exposure(shape));
    boolean secret = holdsPassword(shape, _ -> null);
    notePrepare(shape.tokens(), secret, true);
    return secret ? PasswordMask.withoutStrings(shape.tokens()) : prepare;
  }

  /** Takes each statement as it ends. Returns whether it may hold a password. */
  boolean follow(
      StatementShapes.Shape shape, IntFunction<@Nullable String> values, Outcome outcome) {
    Tokens sql = shape.tokens();
    boolean secret = holdsPassword(shape, values);
    if (sql.is(0, "prepare")) {
      notePrepare(sql, secret, !outcome.failed());
    } else if ((sql.is(0, "deallocate") || sql.is(0, "discard", "all")) && !outcome.failed()) {
      forget(sql);
    }
    if (secret || shape.executes().isEmpty()) {
      return secret;
    }
    StatementShapes.Shape executed = executedBy(shape);
    return (executed != null && holdsPassword(executed, passedBy(sql, values)))
        || (names.contains(shape.executes()) && memory.statement(shape.executes()) == null)
        || (lingering.mayCompute() && Spliced.of(sql, values).givesPassword());
  }

  /** Takes each statement as it ends. Returns what may be recorded of its outcome. */
  Outcome censor(
      StatementShapes.Shape shape, IntFunction<@Nullable String> values, Outcome outcome) {
    Tokens sql = shape.tokens();
    Exposure exposure =
        exposure(shape, values, sql.isAny(0, RUN_EARLIER_CODE) ? lingering : Exposure.NONE);
    StatementShapes.Shape executed = executedBy(shape);
    if (executed != null) {
      exposure = exposure.or(exposure(executed, passedBy(sql, values), Exposure.NONE));
    }
    lingering = lingering.or(exposure);
    if (maySpellCommands(sql) && Spliced.of(sql, values).givesPassword()) {
      return Exposure.BARE.censor(outcome);
    }
    return exposure.or(exposures.ofValuesIn(outcome)).censor(outcome);
  }

  private void notePrepare(Tokens sql, boolean secret, boolean succeeded) {
    if (succeeded) {
      String text = sql.text();
      names.remove(sql.name(1));
      prepares.compute(sql.name(1), (_, _) -> ParseCost.isLarge(text) ? null : text);
    }
    if (secret) {
      names.add(sql.name(1));
    }
  }

  private void forget(Tokens deallocate) {
    int last = deallocate.find(0, Set.of(";")) - 1;
    if (deallocate.is(last, "all")) {
      prepares.clear();
    } else {
      prepares.remove(deallocate.name(last));
    }
  }

  private boolean holdsPassword(StatementShapes.Shape shape, IntFunction<@Nullable String> values) {
    return shape.secret()
        || ((exposure(shape).mayCompute() || maySpellCommands(shape.tokens()))
            && Spliced.of(shape.tokens(), values).givesPassword());
  }

  /**
   * Whether it is a query whose rows may be commands for its client to send, as by psql's \gexec.
   */
  private static boolean maySpellCommands(Tokens sql) {
    int first = 1 + (sql.is(0, "with") ? sql.find(0, Set.of("select")) : 0);
    return sql.is(first - 1, "select")
        && (sql.is(first, Token.Kind.STRING)
            || sql.is(first, Token.Kind.PARAMETER)
            || sql.isAny(first, BEGIN_TEXT));
  }

  private StatementShapes.@Nullable Shape executedBy(StatementShapes.Shape shape) {
    if (shape.executes().isEmpty()) {
      return null;
    }
    ParsedStatement parsed = memory.statement(shape.executes());
    String text = parsed == null ? prepares.get(shape.executes()) : parsed.shapeText();
    return text == null ? null : shapes.of(text);
  }

  /** The values that an EXECUTE gives to its statement's parameters. */
  private static IntFunction<@Nullable String> passedBy(
      Tokens sql, IntFunction<@Nullable String> values) {
    List<Tokens> given = sql.inside(sql.find(0, Set.of("execute")) + 2).split(",");
    return number ->
        number > 0 && number <= given.size()
            ? Spliced.of(given.get(number - 1), values).text()
            : null;
  }

  private Exposure exposure(
      StatementShapes.Shape shape, IntFunction<@Nullable String> values, Exposure least) {
    Exposure named = exposure(shape).or(least);
    return named.mayCompute()
        ? named.or(Exposure.of(Spliced.of(shape.tokens(), values).text()))
        : named;
  }

  private Exposure exposure(StatementShapes.Shape shape) {
    return shape.exposure().or(exposures.ofNames(shape.names()));
  }
}
