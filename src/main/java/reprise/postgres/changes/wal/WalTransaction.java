package reprise.postgres.changes.wal;

import java.util.Optional;
import reprise.model.Codec;
import reprise.postgres.raw.Suspect;

/**
 * A transaction, and what the WAL shows of its writes. Index entries, row locks and the work of a
 * vacuum do not count, and unlogged and temporary tables do not show.
 *
 * @param xid the low 32 bits of its ID
 * @param marks a bit for each {@link Mark}
 * @param file the file number of a table whose rows it wrote, or 0
 */
public record WalTransaction(int xid, int marks, int file) {
  static final Codec<WalTransaction> CODEC =
      new Codec<>(
          (it, out) -> out.int32(it.xid).varint(it.marks).signed(it.file),
          in -> new WalTransaction(in.int32(), (int) in.varint(), (int) in.signed()));

  /** Before format 5. */
  static final Codec<WalTransaction> OLD_CODEC =
      new Codec<>(
          (it, out) -> out.int32(it.xid).int8(it.marks).signed(it.file),
          in -> new WalTransaction(in.int32(), in.int8(), (int) in.signed()));

  private static final int HARMLESS_MARKS =
      Mark.HARMLESS.bit()
          | Mark.ELSEWHERE.bit()
          | Mark.ROLES.bit()
          | Mark.ALTERS_ROLE.bit()
          | Mark.SEQUENCE.bit();

  private static final String CHANGED_CATALOG =
      "changed the catalog. If a client's VACUUM FULL, CLUSTER or index build did that, it is only"
          + " a doubt";

  /** A kind of write. */
  public enum Mark {
    /** To another database, to what all databases share, or to the planner's statistics. */
    HARMLESS,
    ROWS,
    /** To roles' memberships, or to default settings or the rights on them. */
    ACCESS,
    CATALOG,
    /** A change to the catalog that the drop of temporary objects does not make. */
    LASTING,
    DROPS_OBJECT,
    /** Those of temporary tables do not count. */
    DROPS_FILE,
    /** It was writing before the WAL was followed, and may not have committed. */
    EARLY,

    /** To another database. This and the next come with {@link #HARMLESS}, and say more. */
    ELSEWHERE,

    /** To the list of roles, or that of databases. */
    ROLES,
    ALTERS_ROLE,
    /** It set a sequence, or made one of the draws that are logged. */
    SEQUENCE,
    /** To a catalog that making, emptying and dropping tables leaves alone, as that of routines. */
    CODE,
    /**
     * With these two it is one more entry for a commit that changed the catalog. Its file is the
     * OID of a relation whose own it may have dropped, or which it may have detached.
     */
    OF_RELATION,
    /** Its file is the ID of a subtransaction that changed the catalog. */
    OF_SUBTRANSACTION,
    /** It took a table or an index from its parent, or dropped one that had a parent. */
    DETACHES,
    /** What it shows to other transactions depends on their age, as with a concurrent detach. */
    UNREPEATABLE,
    /**
     * With {@link #OF_RELATION}: it rewrote that one's columns, as detaching that very one does.
     */
    OF_COLUMNS;

    int bit() {
      return 1 << ordinal();
    }
  }

  public boolean has(Mark mark) {
    return (marks & mark.bit()) != 0;
  }

  /**
   * Whether all that it did to the catalog was to drop temporary tables, views, routines or types.
   */
  public boolean dropsNoData() {
    return has(Mark.DROPS_OBJECT) && !has(Mark.LASTING) && !has(Mark.DROPS_FILE);
  }

  /** Whether it wrote only to another database, or only statistics. */
  public boolean isHarmless() {
    return has(Mark.HARMLESS) && (marks & ~HARMLESS_MARKS) == 0;
  }

  /** Whether the WAL shows no write of its to any table. */
  public boolean isTraceless() {
    return (marks & ~Mark.SEQUENCE.bit()) == 0;
  }

  public boolean lockedNoRows() {
    return isHarmless() || mayBeAnalysis();
  }

  /** Whether it changed no more than a few rows of the catalog, under no exclusive lock. */
  public boolean mayBeAnalysis() {
    return (marks & ~HARMLESS_MARKS & ~Mark.DETACHES.bit()) == Mark.CATALOG.bit();
  }

  /** Whether it did more to the catalog than the end of a session with temporary tables does. */
  public boolean changesCatalog() {
    return has(Mark.CATALOG) && !dropsNoData();
  }

  /** Empty if it can be no gap by the WAL alone. */
  Optional<Suspect> suspect(long micros) {
    if (changesCatalog() && !mayBeAnalysis()) {
      return Optional.of(new Suspect(xid, micros, CHANGED_CATALOG, true));
    }
    return has(Mark.ROWS)
        ? Optional.of(new Suspect(xid, micros, "wrote rows", true))
        : Optional.empty();
  }

  WalTransaction about(int subject, int number) {
    return new WalTransaction(xid, marks | subject, number);
  }

  WalTransaction and(WalTransaction other) {
    return new WalTransaction(xid, marks | other.marks, file == 0 ? other.file : file);
  }
}
