package reprise.postgres.changes.wal;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import reprise.model.Failure;
import reprise.pgtypes.Timestamps;
import reprise.postgres.changes.wal.WalTransaction.Mark;
import reprise.postgres.connection.Database;

/**
 * Sums up the WAL's records by transaction. It reads only which file a record changes, and never
 * the rows. The constants are those of PostgreSQL's xlogrecord.h, heapam_xlog.h, xact.h, message.h
 * and pg_control.h.
 */
final class WalDecoder {
  private static final int NEWEST_VERSION = 19;
  private static final int XID_AT = 4;
  private static final int OPERATION = 0x70;

  private static final int LOG_MANAGER = 0;
  private static final int SHUTDOWN_CHECKPOINT = 0x00;

  private static final int TRANSACTION_MANAGER = 1;
  private static final int COMMIT = 0x00;
  private static final int ABORT = 0x20;
  private static final int COMMIT_PREPARED = 0x30;
  private static final int ABORT_PREPARED = 0x40;
  private static final int HAS_INFO = 0x80;
  private static final int HAS_DATABASE = 1;
  private static final int HAS_CHILDREN = 1 << 1;
  private static final int HAS_FILES = 1 << 2;
  private static final int HAS_INVALIDATIONS = 1 << 3;
  private static final int HAS_PREPARED_XID = 1 << 4;
  private static final int HAS_EXCLUSIVE_LOCKS = 1 << 6;
  private static final int HAS_STATISTICS = 1 << 8;

  private static final int STORAGE_MANAGER = 2;
  private static final int CREATE_FORK = 0x10;
  private static final int FORK_BYTES = 16;
  private static final int INITIAL_FORK = 3;

  private static final int HEAP2_MANAGER = 9;
  private static final int MULTI_INSERT = 0x50;
  private static final int HEAP_MANAGER = 10;
  private static final int SEQUENCE_MANAGER = 15;
  private static final int SEQUENCE_ROW_BYTES = 17;
  private static final int INSERT = 0x00;
  private static final int DELETE = 0x10;
  private static final int UPDATE = 0x20;
  private static final int HOT_UPDATE = 0x40;

  private static final int MESSAGE_MANAGER = 21;
  private static final int MESSAGE_AT = 24;

  private static final int SHORT_DATA = 255;
  private static final int ORIGIN = 253;
  private static final int TOP_XID = 252;
  private static final int HAS_IMAGE = 0x10;
  private static final int IMAGE_HAS_HOLE = 1;

  private static final Set<String> STATISTICS =
      Set.of("pg_statistic", "pg_toast_2619", "pg_statistic_ext_data", "pg_toast_3429");
  private static final Set<String> OBJECTS = Set.of("pg_class", "pg_proc", "pg_type");
  private static final Pattern CLEANUP_DELETES =
      Pattern.compile(
          "pg_(class|attribute|attrdef|type|enum|range|cast|depend|index|constraint|trigger|rewrite"
              + "|policy|proc|aggregate|operator|sequence|inherits|partitioned_table|statistic_ext"
              + "|description|seclabel|toast_[0-9]+)");
  private static final Set<String> CLEANUP_UPDATES =
      Set.of("pg_class", "pg_attribute", "pg_partitioned_table", "pg_operator");
  private static final Pattern OF_TABLES =
      Pattern.compile(
          "pg_(class|attribute|attrdef|type|depend|index|constraint|trigger|sequence|inherits|partitioned_table|namespace|statistic_ext|description|toast_[0-9]+)");
  private static final Set<String> ACCESS =
      Set.of("pg_auth_members", "pg_db_role_setting", "pg_parameter_acl");

  private record Detail(int marks, int number) {}

  /** Those of the transaction that has just ended. */
  private final Set<Detail> details = new LinkedHashSet<>();

  private final Database database;
  private final int ours;
  private final int imageIsCompressed;
  private final int statisticsBytes;
  private final int checkpointTimeAt;
  private final Consumer<WalTransaction> commits;
  private final Int2ObjectMap<WalTransaction> open = new Int2ObjectOpenHashMap<>();

  /** The catalog table in each file, or empty for a file of the user's. */
  private final Int2ObjectMap<String> catalogs = new Int2ObjectOpenHashMap<>();

  final SequenceMoves sequences = new SequenceMoves();

  /** The transactions and subtransactions that wrote rows, and were rolled back. */
  final List<WalTransaction> undone = new ArrayList<>();

  /** The lives that have left a {@link ServingNotice}. */
  final Set<String> serving = new LinkedHashSet<>();

  /** By position, the time of each checkpoint that ended a shutdown or a recovery. */
  final Map<Long, Long> restarts = new HashMap<>();

  /** The server's clock at the end of the latest transaction. */
  long endedMicros;

  /** Whether anyone has made an unlogged relation in this database. */
  boolean madeUnlogged;

  WalDecoder(Database database, List<WalTransaction> open, Consumer<WalTransaction> commits) {
    this.database = database;
    this.commits = commits;
    open.forEach(writer -> this.open.put(writer.xid(), writer));
    ours = (int) database.number("SELECT oid FROM pg_database WHERE datname = current_database()");
    long version = database.number("SHOW server_version_num") / 10_000;
    if (version > NEWEST_VERSION) {
      throw Failure.failed("the layout of PostgreSQL " + version + "'s log is not known");
    }
    imageIsCompressed = version < 15 ? 0x02 : 0x1C;
    statisticsBytes = version < 18 ? 12 : 16;
    checkpointTimeAt = version < 19 ? 64 : 72;
    // Each file that is not known costs a query.
    database
        .column(
            "SELECT relfilenode FROM pg_class"
                + " WHERE oid >= 16384 AND relkind IN ('r', 't', 'm') AND relpersistence = 'p'")
        .forEach(file -> catalogs.put(Integer.parseUnsignedInt(file), ""));
    findCatalogs();
  }

  /** The transactions and subtransactions that have written and not ended. */
  List<WalTransaction> open() {
    return new ArrayList<>(open.values());
  }

  /** The further entries for the commit that it has just given. */
  List<WalTransaction> detailsOf(WalTransaction commit) {
    return details.stream().map(it -> commit.about(it.marks, it.number)).toList();
  }

  /** Fails if the record, which ends at that position, is not laid out as expected. */
  void take(ByteBuffer record, long position) {
    try {
      decode(record, position);
    } catch (BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException _) {
      throw Failure.failed("the log has a record of an unknown layout");
    }
  }

  private void decode(ByteBuffer record, long position) {
    int xid = record.getInt(XID_AT);
    int info = record.get(WalFiles.INFO_AT);
    int operation = info & OPERATION;
    record.position(WalFiles.RECORD_HEADER);
    switch (record.get(WalFiles.MANAGER_AT)) {
      case LOG_MANAGER -> {
        if ((info & 0xF0) == SHUTDOWN_CHECKPOINT) {
          restarts.put(position, skip(atData(record), checkpointTimeAt).getLong() * 1_000_000);
        }
      }
      case TRANSACTION_MANAGER -> {
        if (operation == COMMIT || operation == COMMIT_PREPARED) {
          commits.accept(end(xid, info, record));
        } else if (operation == ABORT || operation == ABORT_PREPARED) {
          WalTransaction writer = end(xid, info, record);
          if (writer.has(Mark.ROWS)) {
            undone.add(writer);
          }
        }
      }
      case STORAGE_MANAGER -> {
        if (operation == CREATE_FORK) {
          createFork(record);
        }
      }
      case HEAP_MANAGER -> {
        switch (operation) {
          case INSERT, DELETE, UPDATE, HOT_UPDATE -> write(xid, operation, record);
          default -> {}
        }
      }
      case SEQUENCE_MANAGER -> {
        if (atDatabase(record).getInt() == ours) {
          moveSequence(xid, record, position);
        }
      }
      case HEAP2_MANAGER -> {
        if (operation == MULTI_INSERT) {
          write(xid, INSERT, record);
        }
      }
      case MESSAGE_MANAGER -> {
        if (atData(record).getInt(record.position()) == ours) {
          ServingNotice.read(skip(record, MESSAGE_AT)).ifPresent(serving::add);
        }
      }
      default -> {}
    }
  }

  /** For a record that changes no block. */
  private static ByteBuffer atData(ByteBuffer record) {
    dataLength(record);
    return record;
  }

  /** Reads the headers that follow those of the blocks. */
  private static int dataLength(ByteBuffer record) {
    int header = Byte.toUnsignedInt(record.get());
    while (header == ORIGIN || header == TOP_XID) {
      header = Byte.toUnsignedInt(skip(record, header == ORIGIN ? 2 : 4).get());
    }
    return header == SHORT_DATA ? Byte.toUnsignedInt(record.get()) : record.getInt();
  }

  /** All blocks of such a record are in one file, which the first of them names. */
  private ByteBuffer atDatabase(ByteBuffer record) {
    int flags = skip(record, 1).get();
    skip(record, 2);
    if ((flags & HAS_IMAGE) != 0) {
      int image = skip(record, 4).get();
      skip(record, (image & IMAGE_HAS_HOLE) != 0 && (image & imageIsCompressed) != 0 ? 2 : 0);
    }
    return skip(record, 4);
  }

  private void moveSequence(int xid, ByteBuffer record, long position) {
    long value = record.getLong(record.limit() - SEQUENCE_ROW_BYTES);
    sequences.add(new SequenceMoves.Move(position, record.getInt(), xid, value));
    if (xid != 0) {
      open.merge(xid, new WalTransaction(xid, Mark.SEQUENCE.bit(), 0), WalTransaction::and);
    }
  }

  private void write(int xid, int operation, ByteBuffer record) {
    int owner = atDatabase(record).getInt();
    int file = record.getInt();
    int marks = marks(owner, file, operation);
    open.merge(
        xid,
        new WalTransaction(xid, marks, marks == Mark.ROWS.bit() ? file : 0),
        WalTransaction::and);
  }

  private int marks(int owner, int file, int operation) {
    if (owner != ours) {
      return owner == 0
          ? sharedMarks(catalog(file), operation)
          : Mark.HARMLESS.bit() | Mark.ELSEWHERE.bit();
    }
    String catalog = catalog(file);
    if (catalog.isEmpty()) {
      return Mark.ROWS.bit();
    }
    if (STATISTICS.contains(catalog)) {
      return Mark.HARMLESS.bit();
    }
    boolean cleansUp =
        operation == DELETE
            ? CLEANUP_DELETES.matcher(catalog).matches()
            : operation != INSERT && CLEANUP_UPDATES.contains(catalog);
    return Mark.CATALOG.bit()
        | (cleansUp ? 0 : Mark.LASTING.bit())
        | (cleansUp || OF_TABLES.matcher(catalog).matches() ? 0 : Mark.CODE.bit())
        | (catalog.equals("pg_inherits") ? inheritanceMarks(operation) : 0)
        | (operation == DELETE && OBJECTS.contains(catalog) ? Mark.DROPS_OBJECT.bit() : 0);
  }

  /** Only the first commit of a concurrent detach updates a row there. */
  private static int inheritanceMarks(int operation) {
    return switch (operation) {
      case INSERT -> 0;
      case DELETE -> Mark.DETACHES.bit();
      default -> Mark.UNREPEATABLE.bit();
    };
  }

  private static int sharedMarks(String catalog, int operation) {
    if (ACCESS.contains(catalog)) {
      return Mark.ACCESS.bit();
    }
    boolean role = catalog.equals("pg_authid");
    return Mark.HARMLESS.bit()
        | (role || catalog.equals("pg_database") ? Mark.ROLES.bit() : 0)
        | (role && operation != INSERT && operation != DELETE ? Mark.ALTERS_ROLE.bit() : 0);
  }

  /** Only an unlogged relation has an initial fork. */
  private void createFork(ByteBuffer record) {
    int owner = record.getInt(record.limit() - FORK_BYTES + Integer.BYTES);
    madeUnlogged |= owner == ours && record.getInt(record.limit() - Integer.BYTES) == INITIAL_FORK;
  }

  /** Joins a transaction with those of its subtransactions that were not rolled back. */
  private WalTransaction end(int xid, int info, ByteBuffer record) {
    endedMicros = atData(record).getLong() - Timestamps.fromUnixMicros(0);
    int parts = (info & HAS_INFO) == 0 ? 0 : record.getInt();
    skip(record, (parts & HAS_DATABASE) == 0 ? 0 : 8);
    details.clear();
    var children = new WalTransaction(0, 0, 0);
    for (int i = count(record, parts & HAS_CHILDREN); i > 0; i--) {
      WalTransaction child = close(record.getInt());
      children = children.and(child);
      if (child.has(Mark.LASTING)) {
        details.add(new Detail(Mark.OF_SUBTRANSACTION.bit(), child.xid()));
      }
    }
    int files = count(record, parts & HAS_FILES);
    skip(record, files * 12);
    skip(record, count(record, parts & HAS_STATISTICS) * statisticsBytes);
    int invalidated = count(record, parts & HAS_INVALIDATIONS) * Invalidations.BYTES;
    ByteBuffer invalidations = record.slice(record.position(), invalidated).order(record.order());
    skip(record, invalidated);
    WalTransaction writer =
        close((parts & HAS_PREPARED_XID) == 0 ? xid : record.getInt())
            .and(children)
            .and(new WalTransaction(0, files > 0 ? Mark.DROPS_FILE.bit() : 0, 0));
    if (files > 0 || writer.has(Mark.DETACHES)) {
      IntPredicate hasNewColumns = Invalidations.ofColumns(invalidations);
      Invalidations.relationsIn(invalidations)
          .forEach(
              oid ->
                  details.add(
                      new Detail(
                          Mark.OF_RELATION.bit()
                              | (hasNewColumns.test(oid) ? Mark.OF_COLUMNS.bit() : 0),
                          oid)));
    }
    // An ANALYZE takes an exclusive lock only to empty temporary tables as it commits.
    boolean mayLast =
        writer.mayBeAnalysis() ? (parts & HAS_EXCLUSIVE_LOCKS) != 0 : writer.dropsNoData();
    boolean lasting = mayLast && altersLastingRelation(invalidations);
    return lasting ? writer.and(new WalTransaction(0, Mark.LASTING.bit(), 0)) : writer;
  }

  private boolean altersLastingRelation(ByteBuffer invalidations) {
    var relations = new StringJoiner(",", "{", "}");
    Invalidations.relationsIn(invalidations)
        .forEach(oid -> relations.add(Integer.toUnsignedString(oid)));
    return !database
        .rows(
            "SELECT FROM pg_class WHERE oid = ANY (?::oid[]) AND relpersistence <> 't' AND oid >="
                + " 16384",
            relations.toString())
        .isEmpty();
  }

  private WalTransaction close(int xid) {
    WalTransaction writer = open.remove(xid);
    return writer == null ? new WalTransaction(xid, 0, 0) : writer;
  }

  /** A VACUUM FULL moves a catalog table to a new file. */
  private String catalog(int file) {
    if (!catalogs.containsKey(file)) {
      catalogs.put(file, "");
      findCatalogs();
    }
    return catalogs.get(file);
  }

  private void findCatalogs() {
    database
        .rows(
            "SELECT pg_relation_filenode(oid), relname FROM pg_class"
                + " WHERE oid < 16384 AND relkind IN ('r', 't')")
        .forEach(row -> catalogs.put(Integer.parseUnsignedInt(row.get(0)), row.get(1)));
  }

  private static int count(ByteBuffer record, int present) {
    return present == 0 ? 0 : record.getInt();
  }

  private static ByteBuffer skip(ByteBuffer record, int bytes) {
    return record.position(record.position() + bytes);
  }
}
