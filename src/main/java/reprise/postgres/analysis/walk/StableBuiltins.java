package reprise.postgres.analysis.walk;

import java.util.Set;
import java.util.regex.Pattern;
import reprise.postgres.sql.text.Tokens;

/**
 * The server's stable functions that depend only on their arguments and on what a replay restores:
 * settings, types, text search configurations, users and their rights. Any other stable one counts
 * as reading the server's state.
 */
final class StableBuiltins {
  private static final Set<String> EXACT =
      Tokens.words(
          // Replaced by stand-ins, or judged by their arguments.
          "now transaction_timestamp age current_setting pg_get_serial_sequence pg_typeof"
              // The session's user and search path.
              + " current_user session_user getpgusername current_schema current_schemas regclass"
              + " row_security_active has_any_column_privilege has_column_privilege"
              + " has_foreign_data_wrapper_privilege has_function_privilege has_language_privilege"
              + " has_largeobject_privilege has_parameter_privilege has_schema_privilege"
              + " has_sequence_privilege has_server_privilege has_table_privilege"
              + " has_tablespace_privilege has_type_privilege"
              // The time zone and the formats.
              + " date date_add date_part date_subtract date_trunc extract generate_series in_range"
              + " make_timestamptz overlaps time timestamp timestamptz timetz timezone to_char"
              + " to_date to_number to_timestamp money numeric date_cmp_timestamptz"
              + " timestamp_cmp_timestamptz timestamptz_cmp_date timestamptz_cmp_timestamp"
              // The text forms of any types, and encodings.
              + " array_to_string concat concat_ws format quote_literal quote_nullable convert"
              + " convert_from convert_to length getdatabaseencoding xml xml_is_well_formed"
              + " enum_first enum_last enum_range bpcharsend enum_send multirange_send namesend"
              + " range_send textsend varcharsend xml_send"
              // JSON.
              + " array_to_json row_to_json to_json to_jsonb json_agg json_agg_strict jsonb_agg"
              + " jsonb_agg_strict json_object_agg json_object_agg_strict json_object_agg_unique"
              + " json_object_agg_unique_strict json_build_array json_build_object"
              + " jsonb_build_array jsonb_build_object json_populate_record json_populate_recordset"
              + " json_to_record json_to_recordset jsonb_populate_record"
              + " jsonb_populate_record_valid jsonb_populate_recordset jsonb_to_record"
              + " jsonb_to_recordset jsonb_path_exists_tz jsonb_path_match_tz"
              + " jsonb_path_query_array_tz jsonb_path_query_first_tz jsonb_path_query_tz"
              // Text search.
              + " get_current_ts_config json_to_tsvector jsonb_to_tsvector phraseto_tsquery"
              + " plainto_tsquery to_tsquery to_tsvector websearch_to_tsquery ts_debug ts_headline"
              + " ts_parse ts_token_type"
              // The functions of the stable operators.
              + " anytextcat textanycat ts_match_tq ts_match_tt interval_pl_timestamptz"
              + " timestamptz_pl_interval timestamptz_mi_interval");

  private static final Pattern COMPARES_TIMES =
      Pattern.compile("(date|timestamp(tz)?)_(eq|ne|lt|le|gt|ge)_(date|timestamp(tz)?)");

  private StableBuiltins() {}

  static boolean isExact(String name) {
    return EXACT.contains(name) || COMPARES_TIMES.matcher(name).matches();
  }
}
