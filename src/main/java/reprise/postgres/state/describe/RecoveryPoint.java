package reprise.postgres.state.describe;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reprise.capture.Basis;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.state.scan.ContentDigests;

/**
 * Where to recover a clone of production to, for a capture with no copy of the rows. It lies after
 * the row changes began, and before the first snapshot. It is the start's only roughly, since
 * commits become visible in another order than the WAL has them.
 *
 * @param database production's name
 * @param time a whole second
 * @param signature from between the start of the row changes and that time
 * @param files as {@link #filesOf} gave them before the signature
 * @param rowForms see {@link RecoveryLimit#rowFormsOf}
 * @param omissions what may have changed up to the first snapshot with no row change, in words
 * @param access hashes of its owners, rights and rules, or null before format 12
 */
public record RecoveryPoint(
    String database,
    Instant time,
    String lsn,
    XidSignature signature,
    SchemaOutline outline,
    Map<String, String> files,
    Map<String, String> rowForms,
    List<String> omissions,
    @Nullable Map<String, String> access) {

  /** The file of each logged table, which a TRUNCATE replaces. */
  public static Map<String, String> filesOf(Database database) {
    return database.pairs(
        "SELECT format('%I.%I', nspname, relname), relfilenode FROM pg_class c JOIN pg_namespace n"
            + " ON n.oid = relnamespace WHERE relkind = 'r' AND relpersistence = 'p' AND "
            + ContentDigests.USERS_OWN);
  }

  public String printedTime() {
    return new Basis.Target(time, lsn).printedTime();
  }

  /** Says what is wrong with a clone, and what to do. */
  public Failure refuse(String why) {
    return Failure.refused(
        "%s. Recover a new clone of production to %s or to the LSN %s, and adopt it before anything else changes it"
            .formatted(why, printedTime(), lsn));
  }
}
