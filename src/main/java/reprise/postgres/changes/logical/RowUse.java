package reprise.postgres.changes.logical;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import reprise.model.Codec;
import reprise.model.Failure;
import reprise.postgres.connection.Database;
import reprise.postgres.connection.OffLoop;
import reprise.vault.Vault;

/**
 * What a capture's steps take from its row changes.
 *
 * @param strays how many transactions bypassed the gateways, and are applied as rows. Captures
 *     store it under that name.
 * @param tables the qualified names of those that they wrote to
 * @param first the ID and time of the first of them, in words
 * @param mends whether any statement may be mended
 * @param mended the tables that those write, which captures before format 8 lack
 * @param schemaChanged whether clients may have altered a table, which changes rows unrecorded
 * @param calls how many CALLs and DOs committed inside. Their commits are counted as bypassing.
 */
public record RowUse(
    long strays,
    List<String> tables,
    String first,
    boolean mends,
    List<String> mended,
    boolean schemaChanged,
    Long calls) {
  private static final String KEY = "postgres/rows/use";
  private static final Codec<RowUse> CODEC = Codec.json(RowUse.class);
  private static final int NAMED_TABLES = 10;

  public RowUse {
    calls = Objects.requireNonNullElse(calls, 0L);
    mended = Objects.requireNonNullElse(mended, List.of());
  }

  /** Those that a replay may write rows to. */
  public List<String> allTables() {
    return Stream.concat(tables.stream(), mended.stream()).distinct().toList();
  }

  /** Empty if the capture has no row changes. */
  public static CompletableFuture<Optional<RowUse>> read(Vault vault, String folder) {
    return vault.get(folder, KEY).thenApply(blob -> blob.map(CODEC::decode));
  }

  /** Whether a replay may write any of production's rows. */
  public boolean isApplied() {
    return strays > 0 || mends;
  }

  /** Whether a test server lets its user write rows with triggers and foreign keys off. */
  public static boolean isAllowedOn(Database server) {
    try {
      server.rows("SELECT set_config('session_replication_role', 'replica', true)");
      return true;
    } catch (Failure denied) {
      return false;
    }
  }

  public void requireAllowedOn(Database server) {
    if (isApplied()) {
      requireAllowed(server);
    }
  }

  public static void requireAllowed(Database server) {
    if (!isAllowedOn(server)) {
      throw Failure.refused(
          ("this capture needs production's rows to be applied with triggers off. On the test"
                  + " server, GRANT SET ON PARAMETER session_replication_role TO %s")
              .formatted(Database.quote(server.url().user())));
    }
  }

  public void save(OffLoop loop, Vault vault, String folder) {
    loop.put(vault, folder, KEY, CODEC.encode(this));
  }

  /** Sentences for a verdict, or none. */
  public List<String> note() {
    var notes = new ArrayList<>(noteOfBypasses());
    if (calls > 0) {
      notes.add(
          "Not run, and so not tested: %d %s that committed inside, which counts as passing no gateway."
              .formatted(calls, calls == 1 ? "call" : "calls"));
    }
    return notes;
  }

  private List<String> noteOfBypasses() {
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
