package reprise.postgres.state.describe;

import java.util.Map;
import java.util.Objects;
import reprise.model.Codec;
import reprise.postgres.connection.Database;

/**
 * What a stop notes of a capture with no copy of the rows. That is after the last snapshot, and
 * before the row changes end.
 *
 * @param signature a clone that has it is too late, or is production itself
 * @param rowForms as {@link #rowFormsOf} gives them
 * @param files as {@link RecoveryPoint#filesOf} gives them. Captures before format 9 have none.
 */
public record RecoveryLimit(
    XidSignature signature, Map<String, String> rowForms, Map<String, String> files) {
  public static final String KEY = "postgres/recovery-limit";
  public static final Codec<RecoveryLimit> CODEC = Codec.json(RecoveryLimit.class);

  private static final String ROW_FORMS =
      """
      SELECT coalesce(pg_partition_root(c.oid)::oid, c.oid), to_hex(hashtextextended(string_agg(concat_ws(' ', c.oid, c.oid::regclass,
          CASE relkind WHEN 'm' THEN relfilenode END,
          (SELECT oid FROM pg_constraint WHERE conrelid = c.oid AND contype = 'p'),
          ARRAY(SELECT xmin FROM pg_attribute
            WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped ORDER BY attnum),
          (SELECT ARRAY(SELECT concat(oid, enumlabel) FROM pg_enum
              UNION ALL SELECT concat(attrelid, ' ', atttypid) FROM pg_attribute JOIN pg_class t ON t.oid = attrelid
                WHERE t.relkind = 'c' AND NOT attisdropped ORDER BY 1)
            WHERE EXISTS (SELECT FROM pg_attribute WHERE attrelid = c.oid AND atttypid >= 16384))),
        ' ' ORDER BY c.oid) COLLATE "C", 0))
      FROM pg_class c WHERE c.oid >= 16384 AND relkind IN ('r', 'p', 'm') GROUP BY 1
      HAVING bool_and(relpersistence = 'p' AND relam IN (0, 2))
      """;

  public RecoveryLimit {
    files = Objects.requireNonNullElse(files, Map.of());
  }

  public static RecoveryLimit write(Database production) {
    return new RecoveryLimit(
        XidSignature.write(production), rowFormsOf(production), RecoveryPoint.filesOf(production));
  }

  /**
   * By the OID of each table whose changes are decoded, a hash of what else decides its digest: its
   * partitions, its key, its columns and their types.
   */
  public static Map<String, String> rowFormsOf(Database database) {
    return database.pairs(ROW_FORMS);
  }
}
