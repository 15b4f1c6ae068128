package reprise.store.sql.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Touch;
import reprise.pgtypes.SqlError;
import reprise.store.kv.RowSource;
import reprise.store.kv.Storage;
import reprise.store.kv.StoreSnapshot;
import reprise.store.kv.WriteSet;

/** The database as one transaction sees it: a snapshot, and the changes that it has buffered. */
public final class Workspace {
  /** Beyond this many rows of one table, a stamp names the whole table. */
  public static final int MAX_ROW_TOUCHES = 4096;

  private static final long MAX_BUFFERED_BYTES = 1L << 30;

  /** What a buffered change costs in memory besides its bytes. */
  private static final int CHANGE_OVERHEAD = 96;

  /** The bytes themselves, and the buffers that a commit grows and copies to send them. */
  private static final int COPIES = 5;

  private static final Comparator<WriteSet.TableWrites> BY_NAME =
      Comparator.comparing(WriteSet.TableWrites::table);

  public final Memory.Share memory;
  final RowSource storage;
  final StoreSnapshot snapshot;
  private final Map<String, TableView> views = HashMap.newHashMap(4);

  /** The views that have been written to. */
  final List<TableView> written = new ArrayList<>();

  private long bufferedBytes;
  private final LongSupplier position;
  final ReadQueue reads;

  /** Grows with each transaction that begins. */
  final long age;

  long waitedNanos;

  /** What it has read in pieces, while others waited for memory. */
  long bytesInPieces;

  /** {@code position} gives the place of its current request among those that wait for memory. */
  public Workspace(
      RowSource storage,
      StoreSnapshot snapshot,
      Memory pool,
      ReadQueue reads,
      LongSupplier position) {
    this.reads = reads;
    this.position = position;
    this.age = reads.nextAge();
    this.memory = pool.new Share();
    this.storage = storage;
    this.snapshot = snapshot;
  }

  /** How long its reads have waited for memory. */
  public long waitedNanos() {
    return waitedNanos;
  }

  long position() {
    return position.getAsLong();
  }

  public TableView view(String table) {
    TableView view = views.get(table);
    if (view == null) {
      view = new TableView(this, table);
      views.put(table, view);
    }
    return view;
  }

  /** Creates, replaces or drops a relation. It is left with no rows. */
  public StoreCatalog define(StoreCatalog catalog, String name, @Nullable Relation relation) {
    view(name).clear();
    return catalog.change(view(Storage.CATALOG), name, relation);
  }

  public boolean hasWrites() {
    for (TableView view : written) {
      if (view.isChanged()) {
        return true;
      }
    }
    return false;
  }

  public WriteSet writeSet() {
    var tables = new ArrayList<WriteSet.TableWrites>(written.size());
    for (TableView view : written) {
      if (view.isChanged()) {
        tables.add(view.writes());
      }
    }
    tables.sort(BY_NAME);
    return new WriteSet(tables);
  }

  /** A change to the catalog needs no touch of its own, since it clears the relation. */
  public List<Touch> writes(StoreCatalog catalog) {
    var touches = new ArrayList<Touch>();
    for (WriteSet.TableWrites writes : writeSet().tables()) {
      String name = writes.table();
      if (name.equals(Storage.CATALOG)) {
        continue;
      }
      if (writes.scope() != WriteSet.Scope.ROWS || writes.changes().size() > MAX_ROW_TOUCHES) {
        touches.add(Touch.wholeTable(Touch.Mode.WRITE, name));
        continue;
      }
      StoreTable table = catalog.require(name, StoreTable.class);
      for (WriteSet.Change change : writes.changes()) {
        touches.add(Touch.row(Touch.Mode.WRITE, name, Keys.position(table, change.key())));
      }
    }
    return touches;
  }

  /** Drops the changes. A statement that is still running fails if it needs memory. */
  public void close() {
    views.clear();
    written.clear();
    memory.close();
  }

  /** Notes a growth of the changes, or with negative numbers a shrinking. */
  void account(long changes, long bytes) {
    bufferedBytes += changes * CHANGE_OVERHEAD + bytes;
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      throw new SqlError(SqlError.LIMIT_EXCEEDED, "a transaction can change at most 1 GiB of rows");
    }
    long growth = changes * CHANGE_OVERHEAD + bytes * COPIES;
    if (growth > 0) {
      memory.take(growth);
    } else {
      memory.giveBack(-growth);
    }
  }

  void noteInPiece(int rowBytes) {
    bytesInPieces += CHANGE_OVERHEAD + rowBytes;
  }
}
