package reprise.postgres.capture.production;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.changes.wal.ServingNotice;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.vault.Vault;

/**
 * What a start notes for its stop alone.
 *
 * @param processes the server's own, such as its checkpointer
 * @param parents as {@link SubclassFlags#parents} gives them
 * @param lookAlikes by table, as {@link WrittenRows} describes them
 * @param surroundings null before format 5
 * @param xids those of the start's own reads, which locked no row; null before format 8
 * @param trustsOwners as the start was told; null before format 11, when every start did
 * @param notices {@link ServingNotice#tally}; null before format 11
 */
public record StartNotes(
    List<String> processes,
    Map<Long, String> parents,
    Map<String, WrittenRows.Saved> lookAlikes,
    @Nullable Surroundings surroundings,
    @Nullable List<Integer> xids,
    @Nullable Boolean trustsOwners,
    @Nullable String notices) {
  private static final String KEY = "outset";
  private static final Codec<StartNotes> CODEC = Codec.json(StartNotes.class);

  /** Any user may see their IDs. */
  public static List<String> processes(Database database) {
    return database.column(
        "SELECT pid FROM pg_stat_activity WHERE datid IS NULL AND usesysid IS NULL");
  }

  /** Empty if an earlier release started the capture. */
  public static Optional<StartNotes> read(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(GatewayControl.rawFolder(folder), KEY)).map(CODEC::decode);
  }

  /** The captured database's name, once a start has saved it. */
  public static CompletableFuture<Optional<String>> databaseOf(Vault vault, String folder) {
    return vault
        .get(GatewayControl.rawFolder(folder), KEY)
        .thenApply(
            it -> it.map(CODEC::decode).map(StartNotes::surroundings).map(Surroundings::database));
  }

  public void save(OffLoop loop, Vault vault, String folder) {
    loop.put(vault, GatewayControl.rawFolder(folder), KEY, CODEC.encode(this));
  }

  /**
   * After one process has crashed, a server replaces them all and empties its unlogged tables. It
   * keeps its start time. Its checkpointer ends in no other way.
   */
  public boolean hasCrashedSince(Database database) {
    return Collections.disjoint(processes, processes(database));
  }
}
