package reprise.postgres.replay.prepare;

import java.util.List;
import reprise.model.Failure;
import reprise.postgres.connection.Database;

/** An identity cannot be told what to give, so it becomes a default on a sequence like its own. */
final class Identities {
  private Identities() {}

  /** One whose sequence production lacks has nothing to give back, and stays as it is. */
  static void convert(Database database, ReplacedValues replaced) {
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
