package reprise.postgres.raw;

import java.util.List;
import java.util.Map;

/**
 * What gateways must know of the catalog to probe well.
 *
 * @param sequences by the name of a table, routine or sequence, the OIDs of the sequences that a
 *     statement which names it may draw from
 * @param settings the custom settings that the database's own code reads
 */
public record Hints(Map<String, List<Long>> sequences, List<String> settings) {}
