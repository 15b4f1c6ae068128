package reprise.store.cuts;

import java.util.TreeMap;
import reprise.model.TableDigests;
import reprise.replay.Cut;
import reprise.store.kv.Storage;

/** The two forms in which a store's digests, which include its catalog, are compared. */
public final class Digests {
  private Digests() {}

  /** For a capture's two ends: a test database's schema may differ on purpose. */
  public static TableDigests rowData(TableDigests all) {
    var tables = new TreeMap<>(all.tables());
    tables.remove(Storage.CATALOG);
    return new TableDigests(tables);
  }

  /** For a cut, which would otherwise erase a lost schema change. */
  public static TableDigests withSchema(TableDigests all) {
    var tables = new TreeMap<>(all.tables());
    TableDigests.Digest schema = tables.remove(Storage.CATALOG);
    if (schema != null) {
      tables.merge(Cut.SCHEMA, schema, TableDigests.Digest::plus);
    }
    return new TableDigests(tables);
  }
}
