package reprise.postgres.rows;

import java.util.List;
import java.util.Optional;
import reprise.model.Codec;
import reprise.postgres.server.OffLoop;
import reprise.vault.Vault;

/**
 * What a capture's steps take from its row changes.
 *
 * @param strays how many transactions passed no gateway, and are applied as rows
 * @param tables the qualified names of those that they wrote to
 * @param first the ID and time of the first of them, in words
 * @param schemaChanged whether clients may have altered a table, which changes rows unrecorded
 */
public record RowUse(long strays, List<String> tables, String first, boolean schemaChanged) {
  private static final String KEY = "postgres/rows/use";
  private static final Codec<RowUse> CODEC = Codec.json(RowUse.class);
  private static final int NAMED_TABLES = 10;

  /** Empty if the capture has no row changes. */
  public static Optional<RowUse> read(OffLoop loop, Vault vault, String folder) {
    return loop.call(() -> vault.get(folder, KEY)).map(CODEC::decode);
  }

  public void save(OffLoop loop, Vault vault, String folder) {
    loop.put(vault, folder, KEY, CODEC.encode(this));
  }

  /** A sentence for a verdict, or none. */
  public List<String> note() {
    if (strays == 0) {
      return List.of();
    }
    return List.of(
        "Applied as rows, and so not tested: %d %s that wrote to %s%s without passing a gateway (%s%s)."
            .formatted(
                strays,
                strays == 1 ? "transaction" : "transactions",
                String.join(", ", tables.subList(0, Math.min(tables.size(), NAMED_TABLES))),
                tables.size() > NAMED_TABLES ? " and more" : "",
                strays == 1 ? "" : "first ",
                first));
  }
}
