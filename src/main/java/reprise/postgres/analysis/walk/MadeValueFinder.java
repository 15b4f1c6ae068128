package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import reprise.postgres.analysis.effects.CallSites;
import reprise.postgres.analysis.effects.MadeValue;
import reprise.postgres.analysis.effects.MadeValue.Kind;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.FreshCalls;
import reprise.postgres.sql.text.Tokens;

/** Tells which expressions are {@link MadeValue}s, and which types hold them as they are. */
final class MadeValueFinder {
  private static final Set<Long> TIMES = Set.of(CallSites.TIMESTAMP, 1184L);

  /** Bigint, integer, text, oid, inet, varchar, uuid and xid8. */
  private static final Set<Long> IDENTIFIERS =
      Set.of(20L, 23L, 25L, 26L, 869L, 1043L, 2950L, 5069L);

  /** The casts and the variables' types that keep an identifier's text. */
  private static final Set<String> KEEP_TEXT =
      Tokens.words("bigint int8 integer int int4 text oid inet varchar uuid xid8");

  private static final Set<String> OF_STATEMENT =
      Tokens.words(
          "txid_current pg_current_xact_id pg_backend_pid inet_client_addr inet_client_port"
              + " inet_server_addr inet_server_port current_query current_database");
  private static final Set<String> RESHAPE = Tokens.words("coalesce host left substr substring");
  private static final Expr TABLE_ID = new Expr.Name(List.of("tg_relid"), false);

  private MadeValueFinder() {}

  static @Nullable MadeValue of(Schema schema, Expr value) {
    if (value instanceof Expr.Cast cast && cast.isPlain() && KEEP_TEXT.contains(cast.spelling())) {
      MadeValue inner = of(schema, cast.operand());
      return inner == null || inner.kind() == Kind.TIME ? null : inner;
    }
    if (value.equals(TABLE_ID)) {
      return new MadeValue(value, "tg_relid", Kind.OPAQUE);
    }
    if (!(value instanceof Expr.Call call)) {
      return null;
    }
    String name = call.name();
    if (!call.arguments().isEmpty()) {
      MadeValue inner = RESHAPE.contains(name) ? of(schema, call.arguments().getFirst()) : null;
      return inner != null
              && (inner.kind() == Kind.STEADY || inner.kind() == Kind.DERIVED)
              && schema.routines(name).isEmpty()
              && call.arguments().stream().skip(1).allMatch(Expr.Constant.class::isInstance)
          ? new MadeValue(inner.origin(), name + " of " + inner.source(), Kind.DERIVED)
          : null;
    }
    if (FreshCalls.UUIDS.contains(name)) {
      boolean compiled = schema.routines(name).stream().allMatch(it -> it.language().equals("c"));
      return compiled ? new MadeValue(call, name, Kind.OPAQUE) : null;
    }
    return isSource(name) && schema.routines(name).isEmpty()
        ? new MadeValue(call, name, FreshCalls.CLOCKS.contains(name) ? Kind.TIME : Kind.STEADY)
        : null;
  }

  static boolean isSource(String word) {
    return FreshCalls.isOne(word) || OF_STATEMENT.contains(word) || word.equals("tg_relid");
  }

  static boolean fitsColumn(MadeValue value, long type) {
    return (value.kind() == Kind.TIME ? TIMES : IDENTIFIERS).contains(type);
  }

  static boolean fitsVariable(MadeValue value, Tokens declared) {
    Tokens type = declared.from(declared.is(0, "constant") ? 1 : 0);
    return value.kind() == Kind.TIME
        ? (type.size() == 1 && type.is(0, "timestamptz"))
            || (type.size() == 4 && type.is(0, "timestamp", "with", "time", "zone"))
        : type.size() == 1 && KEEP_TEXT.contains(type.name(0));
  }
}
