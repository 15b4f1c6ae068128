package reprise.postgres.analysis.generated;

import java.util.OptionalLong;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.keys.KeyValues;
import reprise.postgres.analysis.keys.RowReach;
import reprise.postgres.raw.Exchange;
import reprise.postgres.sql.text.Tokens;
import reprise.sqltext.Token;

/**
 * Reads {@code SELECT setval(s, nextval(s) + 9)}, by which a client reserves keys. No probe can see
 * its draw, but its result is that draw plus a known number.
 */
record ReservedBlock(Effects effects, Exchange call) {
  /** That number, if the statement has this form. */
  OptionalLong offset() {
    Tokens item = effects.command.from(1);
    if (item.is(item.size() - 1, ";")) {
      item = item.slice(0, item.size() - 1);
    }
    if (item.is(item.size() - 2, "as")) {
      item = item.slice(0, item.size() - 2);
    }
    boolean oneDraw = item.list().stream().filter(it -> it.name().equals("nextval")).count() == 1;
    return effects.command.is(0, "select") && oneDraw && effects.code.routines.isEmpty()
        ? offset(item)
        : OptionalLong.empty();
  }

  /** Takes a call, and what is added to it or taken from it. */
  private OptionalLong offset(Tokens qualified) {
    Tokens sum = qualified.from(qualified.is(0, "pg_catalog", ".") ? 2 : 0);
    Tokens arguments = sum.inside(1);
    OptionalLong offset = OptionalLong.empty();
    if (sum.is(0, "nextval", "(")) {
      offset = OptionalLong.of(0);
    } else if (sum.is(0, "setval", "(") && arguments.split(",").size() > 1) {
      offset = offset(arguments.split(",").get(1));
    }
    for (int at = arguments.size() + 3; at < sum.size() && offset.isPresent(); at += 2) {
      long sign = sum.is(at, "+") ? 1 : sum.is(at, "-") ? -1 : 0;
      OptionalLong term = sign == 0 ? OptionalLong.empty() : number(sum, at + 1);
      offset =
          term.isEmpty() ? term : OptionalLong.of(offset.getAsLong() + sign * term.getAsLong());
    }
    return offset;
  }

  private OptionalLong number(Tokens sql, int at) {
    if (sql.is(at, Token.Kind.PARAMETER)) {
      RowReach.Parameter parameter =
          effects.parameter(Integer.parseInt(sql.get(at).text().substring(1)));
      return KeyValues.ofArgument(KeyValues.Family.INTEGER, call, parameter);
    }
    return sql.is(at, Token.Kind.NUMBER)
        ? KeyValues.ofLiteral(KeyValues.Family.INTEGER, sql.get(at).text())
        : OptionalLong.empty();
  }
}
