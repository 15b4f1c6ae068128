package reprise.postgres.replay.prepare;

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
        database.execute("CALL reprise.convert_identity(" + Database.literal(sequence) + ")");
      }
    }
  }
}
