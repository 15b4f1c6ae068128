package reprise.postgres.objects;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.raw.Hints;
import reprise.postgres.text.Repeatable;
import reprise.postgres.text.Tokens;
import reprise.sqltext.Token;

/** What PostgreSQL's own functions and keywords mean for a replay. */
final class Builtins {
  /** Volatile, but with results that a replay repeats. */
  private static final Set<String> HARMLESS =
      Tokens.words(
          "setval pg_get_serial_sequence pg_sleep pg_sleep_for pg_typeof pg_size_pretty pg_notify");

  private static final Set<String> SERVER_STATE =
      Tokens.words(
          "version current_database inet_client_addr inet_client_port inet_server_addr"
              + " inet_server_port txid_current txid_current_if_assigned txid_current_snapshot"
              + " to_regclass");
  private static final Set<String> SERVER_NAMES =
      Tokens.words(
          "information_schema current_catalog system_user xmin xmax cmin cmax ctid tableoid oid");
  private static final Set<String> USER =
      Tokens.words("user current_user session_user current_role");
  private static final Pattern ASKS_ABOUT_USER =
      Pattern.compile("has_.*_privilege|getpgusername|row_security_active");
  private static final Pattern RELATIVE_TIME =
      Pattern.compile("(?i)'?(now|today|tomorrow|yesterday)( [0-9:.+-]+| allballs)?'?");
  private static final Pattern TIMES_AND_IDS =
      Pattern.compile(
          ".*(timestamp|uuid|txid|xact_id|backend_pid).*|timeofday|age|inet_.*|current_query");
  private static final Pattern SUMS =
      Pattern.compile("sum|avg|corr|variance|(stddev|var_|covar_|regr_).*");
  static final Set<String> MAKE_FLOATS =
      Tokens.words("float float4 float8 real double sqrt cbrt exp ln log power pow date_part");
  private static final Set<String> SESSION_SETTINGS =
      Tokens.words("application_name search_path timezone");
  private static final Set<String> OBJECT_IDS = Tokens.words("regclass regtype regproc");
  private static final Set<String> RUNS_QUERIES =
      Tokens.words("query_to_xml table_to_xml schema_to_xml database_to_xml ts_stat");
  private static final Pattern EXTENSION_VALUES =
      Pattern.compile("uuid_generate_v.*|gen_random_.*|gen_salt|moddatetime|pgp_.*_encrypt.*");

  private final Effects effects;
  private final Schema schema;

  Builtins(Effects effects, Schema schema) {
    this.effects = effects;
    this.schema = schema;
  }

  /** Whether a string, cast to a time, means something else on another day. */
  static boolean isRelativeTime(String text) {
    return text.length() < 32 && RELATIVE_TIME.matcher(text).matches();
  }

  /** Whether an extension's function is known to make up values, and to touch no table. */
  boolean makesValues(String routine) {
    return EXTENSION_VALUES.matcher(routine).matches();
  }

  /** Whether an extension's function is known to depend on no table, though it is not immutable. */
  boolean isPure(String routine) {
    return routine.equals("unaccent");
  }

  void sessionCommand(Tokens sql) {
    effects.advisoryUnlocks |= sql.is(0, "discard", "all");
    if (sql.isAny(0, Set.of("fetch", "move"))) {
      effects.doubts.add(Doubt.CURSOR);
    } else if (sql.is(0, "show")) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
  }

  void token(Tokens sql, int index) {
    String name = sql.name(index);
    boolean call = sql.is(index + 1, "(");
    effects.readsClock |= Repeatable.readsClock(sql, index);
    effects.peeksAtSequences |= Hints.PEEKS.contains(name) || !schema.sequences(name).isEmpty();
    effects.changesSession |= name.equals("set_config");
    effects.readsSettings |= name.equals("current_setting");
    effects.readsUser |=
        call
            ? ASKS_ABOUT_USER.matcher(name).matches()
            : sql.isAny(index, USER) && !sql.is(index - 1, ".");
    // The database's own routine may only overload a built-in one.
    if (call && (schema.routines(name).isEmpty() || schema.volatileBuiltins.contains(name))) {
      call(sql, index, name);
    } else if (isServerName(name) || (index == 0 && sql.is(0, "explain"))) {
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (sql.is(index, "skip", "locked")) {
      effects.doubts.add(Doubt.SKIPS_LOCKED);
      effects.loose = true;
    } else if (sql.is(index, "overriding", "user", "value")) {
      // A replay's identity columns are plain defaults, which override nothing.
      effects.doubts.add(Doubt.GENERATED);
    } else if (sql.is(index, "tablesample") || isRelativeTime(sql.string(index))) {
      effects.doubts.add(Doubt.VOLATILE);
    } else if ((sql.isAny(index, OBJECT_IDS)
            && sql.is(index + 1, "::")
            && !sql.isAny(index + 2, Set.of("text", "name", "varchar")))
        || (sql.is(index, "tg_relid") && !sql.is(index + 1, "::", "regclass"))) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
  }

  /** A sum of floating-point numbers depends on the order of its rows. */
  void sums(Tokens sql, List<Mention> tables) {
    var labels = new Labels(sql, tables);
    for (int i = 0; i < sql.size(); i++) {
      if (sql.is(i + 1, "(") && SUMS.matcher(sql.name(i)).matches()) {
        effects.sums = true;
        Tokens summed = sql.inside(i + 1);
        if (sql.hasAny(MAKE_FLOATS)
            || tables.stream()
                .anyMatch(
                    m ->
                        ((m.columnsIn(sql) | labels.columnsBehind(summed, m)) & m.table.floatMask())
                            != 0)) {
          effects.doubts.add(Doubt.ARBITRARY);
        }
      }
    }
  }

  private boolean isServerName(String name) {
    return (SERVER_NAMES.contains(name) && !schema.hasColumn(name))
        || (name.startsWith("pg_")
            && !name.equals("pg_catalog")
            && !schema.hasTable(name)
            && schema.routines(name).isEmpty())
        || !schema.sequences(name).isEmpty();
  }

  private void call(Tokens sql, int index, String name) {
    Tokens arguments = sql.inside(index + 1);
    if (name.equals("nextval")) {
      effects.generated.add(new Effects.Generated(null, "", sequenceIn(arguments)));
    } else if (name.equals("currval") || name.equals("lastval")) {
      askFor(name.equals("lastval") ? CurrentValues.LAST : sequenceIn(arguments));
    } else if (name.startsWith("pg_advisory_unlock")) {
      effects.advisoryUnlocks = true;
    } else if (name.contains("advisory")) {
      effects.advisoryLocks = true;
      if (name.startsWith("pg_try")) {
        effects.loose = true;
        effects.doubts.add(Doubt.SKIPS_LOCKED);
      }
    } else if (HARMLESS.contains(name) || name.equals("set_config")) {
      effects.changesSession |= name.equals("setval");
    } else if (RUNS_QUERIES.contains(name) || name.startsWith("lo_")) {
      effects.opaque = true;
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (SERVER_STATE.contains(name)
        || name.startsWith("pg_")
        || isServerSetting(name, arguments)) {
      effects.erratic |= !TIMES_AND_IDS.matcher(name).matches();
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (schema.volatileBuiltins.contains(name)
        || name.equals("statement_timestamp")
        || (name.equals("age") && arguments.split(",").size() == 1)) {
      effects.erratic |= !TIMES_AND_IDS.matcher(name).matches();
      effects.doubts.add(Doubt.VOLATILE);
    }
  }

  /** The sequence that a function's argument names, or empty. */
  private String sequenceIn(Tokens argument) {
    int call = argument.is(1, ".") ? 2 : 0;
    if (!argument.is(call, "pg_get_serial_sequence", "(")) {
      return argument.sequenceAt(argument.is(0, "(") ? 1 : 0);
    }
    List<Tokens> names = argument.inside(call + 1).split(",");
    List<String> sequences =
        schema.table(argument.sequenceAt(call + 2)).all(Catalog.Relation::columns).stream()
            .filter(column -> names.size() == 2 && column.name().equals(names.get(1).string(0)))
            .map(column -> Writes.sequenceOf(column.fill()))
            .distinct()
            .toList();
    return sequences.size() == 1 ? sequences.getFirst() : "";
  }

  private void askFor(String sequence) {
    boolean drawn =
        effects.generated.stream()
            .map(Effects.Generated::sequence)
            .anyMatch(
                it -> sequence.equals(CurrentValues.LAST) ? !it.isEmpty() : it.equals(sequence));
    (drawn ? effects.asksAfterDrawing : effects.asksBeforeDrawing).add(sequence);
  }

  /** A setting's name may be an argument, and most built-in settings describe the server. */
  private static boolean isServerSetting(String function, Tokens arguments) {
    return function.equals("current_setting")
        && arguments.is(0, Token.Kind.STRING)
        && !arguments.string(0).contains(".")
        && !SESSION_SETTINGS.contains(arguments.string(0).toLowerCase(Locale.ROOT));
  }
}
