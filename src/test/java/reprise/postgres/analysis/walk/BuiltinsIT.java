package reprise.postgres.analysis.walk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import reprise.host.PostgresServer;
import reprise.postgres.analysis.catalog.Catalog;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.ServerUrl;

/** Each version's own functions, operators, aggregates and types must all have been looked at. */
final class BuiltinsIT {
  /** The stable functions that are rightly in doubt, beside those that begin with pg_. */
  private static final String READ_THE_SERVER =
      "_pg_index_position|aclexplode|(any.*array|array|record|brin_.*)_send|.*_description"
          + "|current_database|(database|schema|table)_to_xml.*|fmgr_.*_validator|format_type"
          + "|has_database_privilege|inet_(client|server)_(addr|port)|mxid_age|oidvectortypes"
          + "|statement_timestamp|system_user|to_reg.*|txid_current.*|version";

  /** Those that are judged as no aggregates: by their windows, or as sorting all their rows. */
  private static final String RANK = "rank|dense_rank|percent_rank|cume_dist|percentile_cont";

  /** The types whose equal values look the same, or that have no equality to group by. */
  private static final String EXACT_TYPES =
      "aclitem|bit|bool|box|bytea|char|cid|cidr|circle|date|(date|int4|int8|ts|tstz)(multi)?range"
          + "|gtsvector|inet|int[248]|int2vector|json|jsonpath|line|lseg|macaddr8?|money|name|oid"
          + "|oidvector|path|pg_.*|point|polygon|refcursor|reg.*|text|tid|time(stamp)?(tz)?"
          + "|ts(query|vector)|txid_snapshot|uuid|varbit|varchar|xid8?|xml";

  private static final String LOOSE_TYPES =
      "bpchar|float[48]|interval|jsonb|numeric|num(multi)?range";

  @ParameterizedTest
  @MethodSource("reprise.postgres.MajorVersions#all")
  void allAreClassified(Path bin) {
    try (var server = PostgresServer.start(bin);
        var database = new Database(ServerUrl.parse(server.url()))) {
      List<String> types =
          database.column(
              "SELECT typname FROM pg_type WHERE typtype IN ('b', 'r', 'm') AND typname !~ '^_'"
                  + " AND typname !~ '^pg_'");
      database.execute(
          types.stream()
              .map(it -> "\"%1$s\" pg_catalog.\"%1$s\"".formatted(it))
              .collect(Collectors.joining(", ", "CREATE TABLE public.every (", ")")));
      Catalog catalog = Catalog.read(database);
      var schema = new Schema(catalog);

      assertThat(catalog.stableBuiltins())
          .isNotEmpty()
          .allMatch(it -> StableBuiltins.isExact(it) != it.matches(READ_THE_SERVER));
      assertThat(
              database.column(
                  "SELECT proname FROM pg_operator JOIN pg_proc p ON p.oid = oprcode"
                      + " WHERE provolatile <> 'i'"))
          .isNotEmpty()
          .allMatch(StableBuiltins::isExact);
      assertThat(database.column("SELECT proname FROM pg_proc WHERE prokind = 'a'"))
          .isNotEmpty()
          .allMatch(it -> Choices.isAggregate(it) || it.matches(RANK));
      assertThat(types).isNotEmpty().allMatch(it -> it.matches(EXACT_TYPES + "|" + LOOSE_TYPES));
      for (String type : types) {
        assertThat(
                schema
                    .effects("SELECT DISTINCT \"%s\" FROM every".formatted(type))
                    .doubts
                    .isEmpty())
            .as(type)
            .isEqualTo(type.matches(EXACT_TYPES));
      }
    }
  }
}
