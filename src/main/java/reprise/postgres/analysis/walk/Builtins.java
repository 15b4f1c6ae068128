package reprise.postgres.analysis.walk;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.analysis.catalog.ColumnFills;
import reprise.postgres.analysis.effects.Doubt;
import reprise.postgres.analysis.effects.Effects;
import reprise.postgres.analysis.effects.Generation;
import reprise.postgres.analysis.tables.ValueType;
import reprise.postgres.raw.Hints;
import reprise.postgres.sql.parse.Code;
import reprise.postgres.sql.parse.Expr;
import reprise.postgres.sql.text.Repeatable;
import reprise.postgres.sql.text.Tokens;

/** What PostgreSQL's own functions and keywords mean for a replay. */
public final class Builtins {
  /** Volatile, but with results that a replay repeats. */
  private static final Set<String> HARMLESS =
      Tokens.words(
          "set_config setval pg_get_serial_sequence pg_sleep pg_sleep_for pg_typeof pg_size_pretty"
              + " pg_notify");

  static final Set<String> SYSTEM_COLUMNS = Tokens.words("xmin xmax cmin cmax ctid tableoid");

  private static final Set<String> SERVER_STATE =
      Tokens.words(
          "version current_database inet_client_addr inet_client_port inet_server_addr"
              + " inet_server_port txid_current txid_current_if_assigned txid_current_snapshot"
              + " current_catalog system_user has_database_privilege mxid_age txid_status"
              + " format_type obj_description col_description shobj_description"
              // These work on OIDs.
              + " oid hashenum hashenumextended hashoid"
              + " hashoidextended hash_array hash_array_extended hash_record hash_record_extended"
              + " array_send record_send regclasssend regtypesend");

  private static final Set<String> NAME_SCHEMAS =
      Tokens.words("current_schema current_schemas pg_get_serial_sequence pg_typeof regclass");
  private static final Set<String> USER =
      Tokens.words("user current_user session_user current_role");
  private static final Pattern ASKS_ABOUT_USER =
      Pattern.compile("has_.*_privilege|getpgusername|row_security_active");
  private static final Pattern TIMES_AND_IDS =
      Pattern.compile(
          ".*(timestamp|uuid|txid|xact_id|backend_pid).*|timeofday|age|inet_.*|current_query");
  private static final Pattern RETURN_ROWS =
      Pattern.compile(
          "generate_s(erie|ubscript)s|unnest|regexp_matches|aclexplode|_pg_expandarray|(txid|pg)_snapshot_xip"
              + "|(regexp_split_to_|string_to_|pg_options_to_|json_|xml)table"
              + "|ts_(debug|parse|stat|token_type)"
              + "|jsonb?_(each|array_elements|object_keys|.*_recordset|path_query)(_text|_tz)?"
              + "|pg_(available_.*|config|cursor|event_trigger_d.*|extension_update_paths"
              + "|get_(aios|backend_memory_contexts|catalog_foreign_keys|keywords|loaded_modules"
              + "|multixact_members|publication_tables|replication_slots|shmem_allocations.*"
              + "|wait_events|wal_resource_managers)|hba_file_rules|ident_file_mappings"
              + "|listening_channels|lock_status|logical_slot_.*_changes|ls_.*|mcv_list_items"
              + "|partition_(ancestors|tree)|prepared_(statement|xact)|show_.*"
              + "|stat_get_(activity|backend_(idset|io)|io|progress_info|recovery_prefetch|slru"
              + "|subscription|wal_senders)|tablespace_databases|timezone_.*|wal_summary_contents)");
  private static final Set<String> CLOCKS =
      Tokens.words(
          "now transaction_timestamp current_timestamp localtimestamp current_date current_time"
              + " localtime");
  private static final Set<String> PICK_ONE =
      Tokens.words("coalesce nullif greatest least min max");
  private static final Set<String> MAKE_LOOSE = Tokens.words("to_number make_interval");
  private static final Pattern MAKE_TEXT =
      Pattern.compile("lower|upper|concat.*|to_char|format|md5|[blr]?trim|substr.*|left|right");
  private static final Set<String> MAKE_INTEGERS =
      Tokens.words(
          "count length rank dense_rank row_number cardinality array_length array_ndims"
              + " array_lower array_upper generate_subscripts npoints");
  private static final Set<String> FIX_SCALE = Tokens.words("round trunc floor ceil ceiling sign");
  private static final Set<String> SESSION_SETTINGS =
      Tokens.words("application_name search_path timezone");
  private static final Pattern RUNS_QUERIES =
      Pattern.compile("(query|cursor|table|schema|database)_to_xml.*|ts_(stat|rewrite)|lo_.*");
  private static final Pattern EXTENSION_VALUES =
      Pattern.compile("uuid_generate_v.*|gen_random_.*|gen_salt|moddatetime|pgp_.*_encrypt.*");

  private final Effects effects;
  private final Schema schema;

  Builtins(Effects effects, Schema schema) {
    this.effects = effects;
    this.schema = schema;
  }

  /** Whether an extension's function is known to make up values, and to touch no table. */
  public static boolean makesValues(String routine) {
    return EXTENSION_VALUES.matcher(routine).matches();
  }

  /** Whether an extension's function is known to depend on no table, though it is not immutable. */
  static boolean isPure(String routine) {
    return routine.equals("unaccent");
  }

  /** Whether it is one of the known extensions' functions that change their session. */
  static boolean setsSetting(String routine) {
    return routine.equals("set_limit") || routine.equals("isn_weak");
  }

  void sessionCommand(Tokens sql) {
    effects.advisory.releases |= sql.is(0, "discard", "all");
    if (sql.isAny(0, Set.of("fetch", "move"))) {
      effects.doubts.add(Doubt.CURSOR);
    } else if (sql.is(0, "show")) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
  }

  public static boolean isAdvisory(String function) {
    return function.startsWith("pg_") && function.contains("advisory");
  }

  static boolean returnsRows(String function) {
    return RETURN_ROWS.matcher(function).matches();
  }

  /** The type that a function gives, as far as that matters. */
  ValueType resultType(String name, List<Term> arguments, Scope scope) {
    ValueType type = Overloads.of(schema, name, arguments).held(typeOf(name, arguments));
    if (TextAsTime.declaresAny(name, arguments, Code.FLOAT_TYPES)) {
      type = type.with(ValueType.Trait.FLOAT);
    }
    return MAKE_INTEGERS.contains(name) || type.oid() == 25
        ? type
        : type.with(Scales.ofCall(name, arguments, scope));
  }

  private ValueType typeOf(String name, List<Term> arguments) {
    ValueType type = Term.typeFrom(arguments);
    if (PICK_ONE.contains(name)) {
      return ValueType.either(arguments.stream().map(Term::type).toList());
    } else if (MAKE_LOOSE.contains(name) && type.is(ValueType.Trait.VARIES)) {
      return type.with(ValueType.Trait.LOOSE);
    } else if (CLOCKS.contains(name)) {
      return type.as(name.equals("current_date") ? 1082 : name.startsWith("local") ? 1114 : 1184);
    } else if (name.startsWith("to_reg") || name.equals("pg_typeof") || name.equals("regclass")) {
      return type.as(0).with(ValueType.Trait.OBJECT_ID);
    }
    var overloads = Overloads.of(schema, name, arguments);
    if (MAKE_INTEGERS.contains(name)) {
      return overloads.result(type.as(ValueType.BIGINT));
    } else if (overloads.giveOnlyFloats()) {
      return type.as(701);
    }
    boolean exact =
        MAKE_TEXT.matcher(name).matches()
            ? arguments.stream().noneMatch(it -> it.is(ValueType.Trait.LOOSE))
            : FIX_SCALE.contains(name)
                && !type.is(ValueType.Trait.FLOAT)
                && !type.is(ValueType.Trait.UNTYPED);
    if (FIX_SCALE.contains(name)) {
      // Of an integer it makes a float, but a whole one.
      return exact ? type.as(ValueType.NUMERIC) : type;
    }
    return exact ? type.as(25) : overloads.result(type);
  }

  /** Takes the arguments of a {@code current_setting} whose name comes from rows. */
  void settingFromRows(List<Expr> arguments) {
    effects.session.joinsSettingName |= !hasDot(arguments.getFirst());
  }

  /** Takes the name of a row's field. */
  void field(String name) {
    if (SYSTEM_COLUMNS.contains(name)) {
      effects.doubts.add(Doubt.SERVER_STATE);
    }
  }

  void call(String name, List<Expr> arguments) {
    effects.times.readsClock |= CLOCKS.contains(name);
    effects.generation.peeksAtSequences |= Hints.PEEKS.contains(name);
    effects.session.changes |= name.equals("set_config") || name.equals("setval");
    effects.session.readsSettings |= name.equals("current_setting");
    effects.session.exportsSnapshot |= name.equals("pg_export_snapshot");
    effects.session.joinsSettingName |= name.equals("current_setting") && isJoined(arguments);
    effects.session.mayNameTemporarySchema |= NAME_SCHEMAS.contains(name);
    effects.session.listsSchemas |= name.equals("current_schemas");
    effects.session.readsUser |= USER.contains(name) || ASKS_ABOUT_USER.matcher(name).matches();
    if (!schema.routines(name).isEmpty() && Repeatable.REPLACED.contains(name)) {
      // The search path decides which is meant, and a replay always gives the server's.
      effects.doubts.add(Doubt.VOLATILE);
    }
    // The database's own routine may only overload a built-in one.
    if (!schema.routines(name).isEmpty() && !mayMeanBuiltin(name, arguments.size())) {
      return;
    }
    if (name.equals("nextval")) {
      effects.generation.values.add(new Effects.Generated(null, "", sequenceIn(arguments)));
    } else if (name.equals("currval") || name.equals("lastval")) {
      askFor(name.equals("lastval") ? Generation.LAST : sequenceIn(arguments));
    } else if (name.startsWith("pg_advisory_unlock")) {
      effects.advisory.releases = true;
      effects.advisory.keys.calls++;
    } else if (isAdvisory(name)) {
      effects.advisory.takes = true;
      effects.advisory.keys.calls++;
      effects.advisory.awaits |= !name.startsWith("pg_try");
      effects.advisory.keeps |= !name.contains("_xact_");
      if (name.startsWith("pg_try")) {
        effects.locking.mayWaitWithoutKeeping = true;
        effects.doubts.add(Doubt.SKIPS_LOCKED);
      }
    } else if (effects.largeObjects.call(name)) {
      effects.writing.indirect |= effects.largeObjects.writes;
      effects.code.manySnapshots |= effects.largeObjects.hasEffect();
    } else if (RUNS_QUERIES.matcher(name).matches()) {
      effects.code.opaque = true;
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (name.equals("set_config")
        && arguments.size() > 1
        && isKeyword(arguments.get(1), "null")) {
      // It resets the setting, and gives its default.
      call("current_setting", arguments);
    } else if (!HARMLESS.contains(name)) {
      unrepeatable(name, arguments);
    }
  }

  private boolean mayMeanBuiltin(String name, int arguments) {
    return schema.volatileBuiltins.contains(name)
        || name.equals("current_catalog")
        || schema.signatures.of(name, arguments).stream().anyMatch(it -> !it.own());
  }

  private void unrepeatable(String name, List<Expr> arguments) {
    if (SERVER_STATE.contains(name)
        || SYSTEM_COLUMNS.contains(name)
        || name.startsWith("pg_")
        || name.startsWith("to_reg")
        // It shows the session's temporary schema, which has the number of its slot in its name.
        || (name.equals("current_schemas")
            && !arguments.stream().allMatch(it -> isKeyword(it, "false")))
        || (name.equals("current_setting") && isServerSetting(string(arguments, 0)))) {
      effects.doubts.add(Doubt.SERVER_STATE);
    } else if (schema.volatileBuiltins.contains(name)
        || name.equals("statement_timestamp")
        || (name.equals("age") && arguments.size() == 1)) {
      effects.doubts.add(Doubt.VOLATILE);
    } else if (schema.signatures.isStableBuiltin(name) && !StableBuiltins.isExact(name)) {
      effects.doubts.add(Doubt.SERVER_STATE);
    } else {
      return;
    }
    effects.generation.erratic |= !TIMES_AND_IDS.matcher(name).matches();
  }

  /** The sequence that a function's first argument names, or empty. */
  private String sequenceIn(List<Expr> arguments) {
    if (arguments.isEmpty()
        || !(uncast(arguments.getFirst()) instanceof Expr.Call call)
        || !call.name().equals("pg_get_serial_sequence")) {
      return nameIn(string(arguments, 0));
    }
    List<String> sequences =
        schema.table(nameIn(string(call.arguments(), 0))).filled().stream()
            .filter(column -> column.name().equals(string(call.arguments(), 1)))
            .map(column -> ColumnFills.sequenceOf(column.fill()))
            .distinct()
            .toList();
    return sequences.size() == 1 ? sequences.getFirst() : "";
  }

  /** The name, without its schema. */
  private static String nameIn(String qualified) {
    Tokens name = Tokens.of(qualified);
    return name.name(name.size() - 1);
  }

  /** An argument's value if it is a string, and otherwise empty. */
  private static String string(List<Expr> arguments, int index) {
    return index < arguments.size() && uncast(arguments.get(index)) instanceof Expr.Constant it
        ? it.string()
        : "";
  }

  private static Expr uncast(Expr value) {
    return value instanceof Expr.Cast cast ? uncast(cast.operand()) : value;
  }

  private void askFor(String sequence) {
    boolean drawn =
        effects.generation.values.stream()
            .map(Effects.Generated::sequence)
            .anyMatch(it -> sequence.equals(Generation.LAST) ? !it.isEmpty() : it.equals(sequence));
    (drawn ? effects.generation.asksAfterDrawing : effects.generation.asksBeforeDrawing)
        .add(sequence);
  }

  private static boolean isKeyword(Expr value, String word) {
    return uncast(value) instanceof Expr.Constant(String source) && source.equalsIgnoreCase(word);
  }

  /** Most built-in settings describe the server, and only a custom one has a dot. */
  private static boolean isServerSetting(String name) {
    return !name.isEmpty()
        && !name.contains(".")
        && !SESSION_SETTINGS.contains(name.toLowerCase(Locale.ROOT));
  }

  /** Whether the first argument is computed, and no constant in it has a dot. */
  private static boolean isJoined(List<Expr> arguments) {
    return !arguments.isEmpty()
        && (uncast(arguments.getFirst()) instanceof Expr.Operator
            || uncast(arguments.getFirst()) instanceof Expr.Call)
        && !hasDot(arguments.getFirst());
  }

  private static boolean hasDot(Expr name) {
    return switch (uncast(name)) {
      case Expr.Constant constant -> constant.string().contains(".");
      case Expr.Operator operator -> operator.operands().stream().anyMatch(Builtins::hasDot);
      case Expr.Call call -> call.arguments().stream().anyMatch(Builtins::hasDot);
      default -> false;
    };
  }
}
