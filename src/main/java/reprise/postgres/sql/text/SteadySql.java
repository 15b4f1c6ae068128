package reprise.postgres.sql.text;

import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;
import reprise.sqltext.Token;

/**
 * The SQL that computes the same on every supported version, apart from the values that it makes
 * up. Whatever is not listed here may differ after an upgrade.
 */
public final class SteadySql {
  /** What a bracket can follow, and is no call. */
  private static final Set<String> KEYWORDS =
      Tokens.words(
          "all and any array as between by case cast check conflict default distinct else elsif"
              + " except exists filter from group having if in intersect join key lateral like"
              + " limit materialized not offset on or over perform query return returning row"
              + " select set some table then union unique using values when where while");

  private static final Set<String> FUNCTIONS =
      Tokens.words(
          "abs array_length array_position array_to_string avg btrim cardinality ceil char_length"
              + " chr clock_timestamp coalesce concat concat_ws count currval date_trunc decode"
              + " encode floor gen_random_bytes generate_series get_byte greatest int4send int8send"
              + " least left length lower lpad ltrim max md5 min mod nextval now nullif overlay"
              + " pg_backend_pid pg_current_xact_id pg_get_serial_sequence position random repeat"
              + " replace right round rpad rtrim set_bit set_byte setval sha256 split_part"
              + " statement_timestamp string_agg substr substring sum timeofday timezone to_hex"
              + " transaction_timestamp translate trim trunc tstzrange txid_current unnest upper"
              + " uuid_send");

  private static final Set<String> TYPES =
      Tokens.words(
          "bigint bit bool boolean bpchar bytea char character date decimal double float float4"
              + " float8 int int2 int4 int8 integer json jsonb name numeric real regclass smallint"
              + " text time timestamp timestamptz uuid varchar varying");

  private static final Set<String> SYMBOLS =
      Tokens.words(
          "( ) [ ] , ; . .. : :: := => = <> != < <= > >= + - * / % || & | << >> -> ->> ~~ !~~");

  /** Dynamic SQL may run anything, and a handler turns any new or lost error into a value. */
  private static final Set<String> OPEN = Tokens.words("execute exception information_schema");

  private static final Set<String> EXTRACTS = Tokens.words("extract date_part");
  private static final Set<String> CHANGED_FIELDS = Tokens.words("quarter week");

  private SteadySql() {}

  /** {@code own} are the database's routines and types that the caller vouches for. */
  public static boolean is(Tokens sql, Set<String> own) {
    return IntStream.range(0, sql.size()).allMatch(i -> isAt(sql, i, own));
  }

  private static boolean isAt(Tokens sql, int index, Set<String> own) {
    String name = sql.name(index);
    if (name.isEmpty()) {
      return sql.is(index, Token.Kind.SYMBOL)
          ? sql.isAny(index, SYMBOLS)
          : !Repeatable.isBody(sql, index) || is(Tokens.of(sql.string(index)), own);
    }
    if (own.contains(name)
        || FUNCTIONS.contains(name)
        || TYPES.contains(name)
        || FreshCalls.isOne(name)
        || sql.is(index - 2, "reprise", ".")
        || sql.is(index - 1, "raise")) {
      return true;
    }
    if (sql.isAny(index, OPEN) || (name.startsWith("pg_") && !name.equals("pg_catalog"))) {
      return false;
    }
    int lead = sql.lead(index);
    if (sql.is(lead, "::")) {
      return sql.is(index + 1, ".") || sql.is(lead - 1, Token.Kind.STRING);
    }
    if (EXTRACTS.contains(name)) {
      String field = sql.name(index + 2) + sql.string(index + 2);
      return !CHANGED_FIELDS.contains(field.toLowerCase(Locale.ROOT));
    }
    return !sql.is(index + 1, "(")
        || sql.isAny(index, KEYWORDS)
        || sql.is(lead, "into")
        || sql.namesRelation(index);
  }
}
