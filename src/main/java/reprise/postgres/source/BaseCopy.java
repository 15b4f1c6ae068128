package reprise.postgres.source;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import reprise.capture.Captures;
import reprise.postgres.base.Dump;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * Dumps production into a capture's base. One pg_dump locks every table until its end, so where
 * clients keep locking some, the base is made in pieces: their rows, the schema, the other rows.
 */
final class BaseCopy {
  private final OffLoop loop;
  private final Vault vault;
  private final String folder;
  private final SnapshotReader reader;
  private final List<Integer> rowDumps = new ArrayList<>();
  private List<String> dumpedFirst = List.of();
  private List<byte[]> schema = List.of();

  /** The first is kept for the {@code Beginning}. */
  private int parts = 1;

  BaseCopy(OffLoop loop, Vault vault, String folder, SnapshotReader reader) {
    this.loop = loop;
    this.vault = vault;
    this.folder = folder;
    this.reader = reader;
  }

  void dumpWhole() {
    reader.readOnce(database -> run(Dump.whole(), database, this::store));
    requireSameSchema();
  }

  void dumpRowsOf(Set<Long> tables) {
    dumpedFirst =
        reader.read(
            database ->
                database.column(
                    "SELECT format('%I.%I', nspname, relname) FROM pg_class c"
                        + " JOIN pg_namespace n ON n.oid = relnamespace"
                        + " WHERE c.oid = ANY (?::bigint[]::oid[]) AND relpersistence <> 't'",
                    tables.stream().mapToLong(Long::longValue).toArray()));
    if (!dumpedFirst.isEmpty()) {
      dumpRows(Dump.rowsOf(dumpedFirst));
    }
  }

  /** It is kept in memory, since the dump may have to give way and be repeated. */
  void dumpSchema() {
    schema =
        reader.read(
            database -> {
              var dumped = new ArrayList<byte[]>();
              run(Dump.schema(), database, dumped::add);
              return dumped;
            });
    requireSameSchema();
  }

  void dumpOtherRows() {
    dumpRows(Dump.rowsExcept(dumpedFirst));
    schema.forEach(this::store);
  }

  int parts() {
    return parts;
  }

  /** How many parts each dump of rows alone has. */
  List<Integer> rowDumps() {
    return rowDumps;
  }

  private void dumpRows(Dump dump) {
    rowDumps.add(reader.readOnce(database -> run(dump, database, this::store)));
  }

  /** pg_dump describes some objects as they are by now. {@link TableScans} checks the rows. */
  private void requireSameSchema() {
    reader.requireUnchanged(change -> !change.ofFile());
  }

  private int run(Dump dump, Database database, Consumer<byte[]> out) {
    return dump.run(database, reader.exported(), out);
  }

  private void store(byte[] part) {
    loop.put(vault, folder, Captures.baseKey(parts++), part);
  }
}
