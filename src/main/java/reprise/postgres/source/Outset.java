package reprise.postgres.source;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.proxy.Control;
import reprise.postgres.server.Database;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * What a start notes for its stop alone.
 *
 * @param processes the server's own, such as its checkpointer
 * @param parents as {@link HeirFlags#parents} gives them
 * @param lookAlikes by table, as {@link WrittenRows} describes them
 * @param surroundings null before format 5
 * @param xids those of the start's own reads, which locked no row; null before format 8
 */
record Outset(
    List<String> processes,
    Map<Long, String> parents,
    Map<String, WrittenRows.Saved> lookAlikes,
    @Nullable Surroundings surroundings,
    @Nullable List<Integer> xids) {
  private static final String KEY = "outset";
  private static final Codec<Outset> CODEC = Codec.json(Outset.class);

  /** Any user may see their IDs. */
  static List<String> processes(Database database) {
    return database.column(
        "SELECT pid FROM pg_stat_activity WHERE datid IS NULL AND usesysid IS NULL");
  }

  /** Empty if an earlier release started the capture. */
  static Optional<Outset> read(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(Control.rawFolder(folder), KEY)).map(CODEC::decode);
  }

  void save(OffLoop loop, Vault vault, String folder) {
    loop.put(vault, Control.rawFolder(folder), KEY, CODEC.encode(this));
  }

  /**
   * After one process has crashed, a server replaces them all and empties its unlogged tables. It
   * keeps its start time. Its checkpointer ends in no other way.
   */
  boolean hasCrashedSince(Database database) {
    return Collections.disjoint(processes, processes(database));
  }
}
