package reprise.postgres.capture.lifecycle;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import reprise.model.Codec;
import reprise.postgres.changes.logical.Authors;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.postgres.raw.GatewayControl;
import reprise.postgres.state.cut.CutIndex;
import reprise.postgres.state.stored.SegmentFacts;
import reprise.vault.Agreement;
import reprise.vault.Vault;

/**
 * What a stop notes beside the raw streams, for a {@link Salvage}.
 *
 * @param keys those that the capture's folder had at the stop, besides the base and any order
 * @param servingSince null unless production was restarted or replaced
 */
record Remains(List<String> streams, List<String> keys, @Nullable Long servingSince) {
  private static final String KEY = "remains";
  private static final Codec<Remains> CODEC = Codec.json(Remains.class);

  /** What a planner stores while the capture records. A salvage makes its own. */
  private static final List<String> OF_AN_ORDER =
      List.of(Authors.PARTS, CutIndex.KEYS, SegmentFacts.KEYS);

  static void save(
      OffLoop loop,
      Vault vault,
      String folder,
      List<String> streams,
      Supplier<@Nullable Long> servingSince) {
    loop.once(
        vault,
        GatewayControl.rawFolder(folder),
        KEY,
        CODEC,
        () ->
            new Remains(
                streams,
                loop.call(() -> vault.keys(folder, "postgres/")).stream()
                    .filter(key -> !Agreement.isVote(key))
                    .filter(key -> OF_AN_ORDER.stream().noneMatch(key::startsWith))
                    .toList(),
                servingSince.get()));
  }

  static Optional<Remains> read(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> Agreement.chosen(vault, GatewayControl.rawFolder(folder), KEY))
        .map(CODEC::decode);
  }

  /**
   * When the server last began to take writes, as far as this user may see. The WAL writer starts
   * after a crash recovery or a promotion too. A recovery since {@code began} comes first: it
   * resets the statistics, whose time outlasts later restarts.
   */
  static long servingSince(Database database, long began) {
    return database.number(
        """
        SELECT (extract(epoch FROM least(greatest(pg_postmaster_start_time(), max(backend_start)),
          (SELECT stats_reset FROM pg_stat_archiver WHERE extract(epoch FROM stats_reset) * 1e6 > %s))) * 1e6)::bigint
        FROM pg_stat_activity WHERE backend_type = 'walwriter'
        """
            .formatted(began));
  }
}
