package reprise.postgres.replay.prepare;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.function.Function;
import reprise.model.Failure;
import reprise.model.Json;
import reprise.postgres.connection.Database;
import reprise.postgres.state.describe.NameResolution;

/** An identity cannot be told what to give, so it becomes a default on a sequence like its own. */
final class Identities {
  private Identities() {}

  /** One whose sequence production lacks has nothing to give back, and stays as it is. */
  static void convert(Database database, ReplacedValues replaced, NameResolution resolution) {
    database.execute(defining(resolution));
    database.execute(Database.script(Identities.class, "identities.sql"));
    for (String sequence :
        database.column(
            """
            SELECT seqrelid::regclass FROM pg_depend JOIN pg_sequence ON seqrelid = objid
            WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype = 'i'
            """)) {
      if (replaced.hasValuesOf(sequence)) {
        requireFree(database, sequence);
        database.execute("CALL reprise.convert_identity(" + Database.literal(sequence) + ")");
      }
    }
  }

  /**
   * Makes the function that puts a resolution's commands around a definition. They may run in a
   * client's session, whose own search path must come back.
   */
  private static String defining(NameResolution resolution) {
    Function<List<String>, String> local =
        commands ->
            commands.stream()
                .map(it -> it.replaceFirst("(?s)^SET (.*)", "SET LOCAL $1, pg_temp") + ";")
                .collect(joining());
    String byOid =
        Json.MAPPER.writeValueAsString(
            resolution.definitions().stream()
                .collect(
                    toMap(
                        String::valueOf,
                        it ->
                            List.of(
                                local.apply(resolution.before(it)),
                                local.apply(resolution.after(it))))));
    return "CREATE OR REPLACE FUNCTION reprise.defining(id oid, commands text) RETURNS text"
        + " LANGUAGE sql SET search_path = pg_catalog, pg_temp AS "
        + Database.literal(
            "SELECT concat(it ->> 0, commands, it ->> 1) FROM jsonb_extract_path(%s::jsonb, id::text) AS it"
                .formatted(Database.literal(byOid)));
  }

  private static void requireFree(Database database, String sequence) {
    List<String> holders = database.column("SELECT reprise.holders(?::regclass)", sequence);
    if (!holders.isEmpty() && !database.isSuperuser()) {
      throw Failure.refused(
          ("the identity's sequence %s is used by %s, so only a superuser can give it production's"
                  + " values: name one in the test URL")
              .formatted(sequence, String.join(" and ", holders)));
    }
  }
}
