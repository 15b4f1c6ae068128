package reprise.store.sql;

import java.util.List;

/**
 * What a statement takes and returns.
 *
 * @param parameterTypes type OIDs, as declared or else as inferred
 * @param columns empty if it returns no rows
 */
public record Description(List<Integer> parameterTypes, List<ResultColumn> columns) {}
